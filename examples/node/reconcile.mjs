// Pays, follows the stream, verifies a receipt and reconciles the day's statement with the stream.
// It needs Node.js 18 or later and no package. Running it again pays nothing twice.
//
//   viewsync local --dir cluster
//   export VIEWSYNC_TOKEN=$(viewsync tokens create --dir cluster/replica-0 --scopes pay,read-own example)
//   node examples/node/reconcile.mjs cluster/cluster.toml http://127.0.0.1:7103
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { formatAmount, readCluster, verifyReceipt } from "./receipt.mjs";

const MAX_ATTEMPTS = 10, RETRY_DELAY_MS = 1000;
const [clusterPath, gatewayUrl] = process.argv.slice(2);
assert(gatewayUrl && process.env.VIEWSYNC_TOKEN, "usage: VIEWSYNC_TOKEN=TOKEN reconcile.mjs CLUSTER_FILE GATEWAY_URL");
const cluster = readCluster(clusterPath);

// A gateway repeats its status in a header. Any other response is from a proxy, which may have passed the request on.
// A v0.4.0 gateway lacks the header, so a success also counts if it has a gateway's content type.
function isFromGateway({ headers, ok, status }) {
  const gatewayStatus = headers.get("Viewsync-Gateway-Status");
  return gatewayStatus ? gatewayStatus === String(status) : ok && /json|csv/.test(headers.get("Content-Type"));
}

// A refused payment has the status 409, and its outcome as the body.
async function isResultOf(response, payment) {
  if (!payment) return response.ok;
  const outcome = await response.clone().json().catch(() => null);
  return outcome?.id === payment.id && ["settled", "rejected", "unknown"].includes(outcome.status);
}

// Resends a GET, or the POST of a payment, until a gateway has responded. That is safe, because a payment ID executes once.
async function callGateway(path, payment) {
  const request = { method: payment ? "POST" : "GET", body: JSON.stringify(payment), headers: { Authorization: `Bearer ${process.env.VIEWSYNC_TOKEN}` } };
  for (let attempt = 1; ; attempt++) {
    const response = await fetch(gatewayUrl + path, request).catch((error) => new Response(String(error.cause), { status: 503 }));
    if (isFromGateway(response) && await isResultOf(response, payment)) return response;
    const failure = `${path} failed with status ${response.status}: ${await response.text().catch(String)}`;
    const isRefusal = isFromGateway(response) && response.status >= 400 && response.status < 500 && response.status !== 429;
    assert(!isRefusal, failure);
    assert(attempt < MAX_ATTEMPTS, `the outcome is unknown, and running the program again is safe; ${failure}`);
    await sleep(RETRY_DELAY_MS);
  }
}

// A truncated response throws.
async function* readLines(path) {
  let rest = "";
  for await (const text of (await callGateway(path)).body.pipeThrough(new TextDecoderStream())) {
    const lines = (rest + text).split("\n");
    rest = lines.pop();
    yield* lines;
  }
}

// A real program stores the payments and the cursor in one transaction.
const payments = new Map();
let cursor;
const formatPosition = ({ sequence, index }) => `${sequence}-${index}`;

async function readStream(isFollowing, isLastEvent) {
  for await (const line of readLines(`/v1/stream?follow=${isFollowing}${cursor ? `&cursor=${cursor}` : ""}`)) {
    const event = JSON.parse(line);
    assert.notEqual(event.type, "error", event.message);
    if (event.status === "settled") payments.set(formatPosition(event), event);
    cursor = event.cursor;
    if (isLastEvent(event)) return event;
  }
  throw new Error(`the stream ended early; resume it from cursor ${cursor}`);
}

// No field holds a line break. Text that a spreadsheet would read as a formula has an extra apostrophe.
function parseRow(line) {
  return [...`${line},`.matchAll(/(?:"((?:[^"]|"")*)"|([^,]*)),/g)]
    .map(([, quoted, plain]) => (plain ?? quoted.replaceAll('""', '"')).replace(/(^|;)'(?=[ "']*[=+\-@])/g, "$1"));
}

const parseAmount = (text) => BigInt(text.replace(".", ""));

async function reconcileStatement(member) {
  const rows = [];
  let columns;
  for await (const line of readLines("/v1/statements/current")) {
    if (columns) rows.push(Object.fromEntries(parseRow(line).map((field, index) => [columns[index], field])));
    columns ??= parseRow(line);
  }
  await readStream(false, (event) => event.type === "end");
  const opening = rows.shift(), closing = rows.pop();
  assert.match(closing.entry, /closing_balance$/);
  const balance = rows.reduce((sum, row) => sum + parseAmount(row.amount) * (row.entry === "credit" ? 1n : -1n), parseAmount(opening.balance));
  assert.equal(formatAmount(cluster, balance), closing.balance);

  const transfers = rows.filter((row) => row.purpose !== "reassignment");
  for (const row of transfers) {
    for (const field of ["id", "amount", "debtor", "creditor", "reference", "time"]) {
      assert.equal(row[field], payments.get(formatPosition(row))?.[field], `${field} at ${formatPosition(row)} differs from the stream`);
    }
  }
  const positions = new Set(transfers.map(formatPosition));
  for (const [position, payment] of payments) {
    const isInRange = payment.sequence >= Number(transfers.at(0)?.sequence) && payment.sequence < Number(transfers.at(-1)?.sequence);
    // A settlement agent's stream also has what it funded and defunded for others.
    const isOwn = payment.creditor_member === member || (payment.debtor && payment.creditor);
    assert(!isInRange || !isOwn || positions.has(position), `the statement lacks the payment at ${position}`);
  }
  console.log(`Reconciled ${rows.length} entries of ${closing.date}, from ${opening.balance} to ${closing.balance} ${closing.currency}.`);
}

// These are generated accounts of members 0 and 1.
const outcome = await (await callGateway("/v1/payments", {
  id: "node-1", debtor: "ZZ66000000000000000000", creditor: "ZZ39000000000000000001", amount: "12.50",
  reference: '=Invoice 7, "Müller"', uetr: "8a562c67-ca16-48ba-b074-65581be6f011", end_to_end_id: "node-1",
})).json();
assert.equal(outcome.status, "settled", outcome.reason);
const position = formatPosition(outcome);
console.log(`Paid ${outcome.id} at position ${position}, ${outcome.time}.`);

const event = await readStream(true, (next) => formatPosition(next) === position);
console.log(`The stream delivered ${event.id}.`);

const proved = verifyReceipt(cluster, await (await callGateway(`/v1/receipts/${position}`)).text());
assert.equal(formatPosition(proved), position);
console.log(`The receipt proves ${proved.id}: ${proved.amount} ${proved.currency} ${proved.status}.`);

await reconcileStatement(proved.member);
