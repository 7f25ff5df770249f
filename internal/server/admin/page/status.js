// Polls /v1/status and renders it. Text from the status is only ever assigned to textContent.
import { drawLagPlot, drawViewPlot, plotDuration } from "./plots.js";

const pollInterval = 500;
const requestTimeout = 3000;
const samples = [];

const getElement = (id) => document.getElementById(id);
const formatNumber = (number) => number.toLocaleString("en");

function createElement(tag, text, className = "") {
  return Object.assign(document.createElement(tag), { textContent: text, className });
}

function renderVerdict(status) {
  const counts = `${status.available_count} of ${status.replicas.length} replicas are available; a quorum is ${status.quorum}.`;
  let verdict = "Do not restart: the other available replicas are not a quorum.";
  if (status.can_restart) {
    verdict = "Safe to restart this replica, by its peers' claims.";
  } else if (status.quorum_margin < 0) {
    verdict = "No quorum is available, as seen from this replica.";
  }
  Object.assign(getElement("verdict"), { textContent: `${verdict} ${counts}`, className: status.can_restart ? "safe" : "unsafe" });
}

function renderSummary(status) {
  const items = [
    ["State", status.state.replace("_", " ") + (status.reason ? `: ${status.reason}` : "")],
    ["Voting", status.voting ? "yes" : "no"],
    ["View", formatNumber(status.view)],
    ["Leader", status.view > 0 ? status.leader : "none"],
    ["Quorum margin", status.quorum_margin],
    ["Last executed", formatNumber(status.last_executed)],
    ["Instructions", formatNumber(status.executed_instructions)],
    ["History", status.history_complete ? "complete" : "incomplete"],
    ["Transfers", status.state_transfers],
  ];
  if (status.transfer) {
    items.push(["Transfer in progress", `${formatNumber(status.transfer.fetched_bytes)} of ${formatNumber(status.transfer.total_bytes)} bytes`]);
  }
  getElement("summary").replaceChildren(...items.map(([name, value]) => {
    const item = document.createElement("div");
    item.append(createElement("dt", name), createElement("dd", value));
    return item;
  }));
}

function createRow(status, replica) {
  const isSelf = replica.id === status.id;
  const { claim } = replica;
  const row = createElement("tr", "", isSelf ? "self" : "");
  const roles = (status.view > 0 && replica.id === status.leader ? " (leader)" : "") + (isSelf ? " (this replica)" : "");
  const condition = replica.condition.replace("_", " ") + (replica.equivocated ? ", equivocated" : "");
  const values = claim ? [claim.view, claim.last_committed, claim.last_executed, replica.lag_blocks].map(formatNumber) : ["", "", "", ""];
  const heard = claim ? `${(claim.age_ms / 1000).toFixed(1)} s ago` : "never";
  row.append(
    createElement("td", replica.id),
    createElement("td", replica.name + roles, "text"),
    createElement("td", condition, `text ${replica.equivocated ? "equivocated" : replica.condition}`),
    ...values.map((value) => createElement("td", value, isSelf ? "" : "claim")),
    createElement("td", isSelf ? "" : heard),
  );
  return row;
}

function renderStatus(status) {
  document.title = getElement("title").textContent = `Replica ${status.id} of ${status.cluster_name}`;
  getElement("fingerprint").textContent = status.fingerprint;
  renderVerdict(status);
  renderSummary(status);
  getElement("replicas").replaceChildren(...status.replicas.map((replica) => createRow(status, replica)));

  const now = performance.now();
  samples.push({ time: now, status });
  while (samples[0].time < now - plotDuration) samples.shift();
  drawViewPlot(getElement("view-plot"), samples);
  drawLagPlot(getElement("lag-plot"), samples);
}

async function pollStatus() {
  try {
    const response = await fetch("v1/status", { signal: AbortSignal.timeout(requestTimeout) });
    if (!response.ok) throw new Error(`HTTP status ${response.status}`);
    renderStatus(await response.json());
    getElement("error").hidden = true;
  } catch (error) {
    Object.assign(getElement("error"), { textContent: `The replica does not answer (${error.message}). The values below are outdated.`, hidden: false });
  }
  setTimeout(pollStatus, pollInterval);
}

pollStatus();
