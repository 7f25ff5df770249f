// Polls /v1/status and renders it.
import { describeCondition, describeGateway, getAnswers, getUnknownAnswers } from "./answers.js";
import { setChildren, setText } from "./elements.js";
import { drawLagPlot, drawViewPlot, plotDuration } from "./plots.js";

const pollInterval = 500;
const requestTimeout = 3000;
// The page stops vouching for its values once a request has taken staleDelay.
const staleDelay = 1000;
const samples = [];
let answeredAt = null;

const getElement = (id) => document.getElementById(id);
const formatNumber = (number) => number.toLocaleString("en");
const formatBoolean = (value) => (value ? "yes" : "no");

function renderAnswers(answers) {
  for (const [id, [severity, answer, explanation]] of Object.entries(answers)) {
    getElement(id).className = severity;
    setText(getElement(id).querySelector("strong"), answer);
    setText(getElement(id).querySelector("p"), explanation);
  }
}

function listSummaryItems(status) {
  const items = [["State", status.state.replace("_", " ") + (status.reason ? `: ${status.reason}` : "")], ["Gateway", describeGateway(status)]];
  if (status.protocol_version === 0) return items; // The data directory has not been read.
  const { history, sync } = status;
  const isKnown = status.settlement !== "unknown";
  items.push(
    ["Epoch", formatNumber(status.epoch)],
    ["Protocol version", status.protocol_version],
    ["View", formatNumber(status.view)],
    ["Leader", status.view > 0 ? status.replicas[status.leader].name : "none"],
    ["Last executed block", formatNumber(status.last_executed)],
    ["Instructions", formatNumber(status.executed_instructions)],
    ["Own history", status.history_complete ? "complete" : "incomplete"],
    ["Fewest copies of history", isKnown ? `${history.claimed_copies} claimed, ${history.assured_copies} assured` : "unknown"],
    ["May replace the disk", isKnown ? formatBoolean(status.can_replace_disk) : "unknown"],
  );
  if (sync.remaining_bytes > 0) {
    const timeLeft = sync.seconds_left === null ? "unknown time" : `${Math.ceil(sync.seconds_left)} s`;
    items.push(["Catching up", `${(sync.bytes_per_second / 1e6).toFixed(1)} MB/s, ${timeLeft} left`]);
  }
  if (status.transfer) {
    items.push(["Transfer in progress", `${formatNumber(status.transfer.fetched_bytes)} of ${formatNumber(status.transfer.total_bytes)} bytes`]);
  }
  return items;
}

function describeRow(status, replica) {
  const isSelf = replica.id === status.id;
  const { claim } = replica;
  const roles = [status.view > 0 && replica.id === status.leader && "leader", replica.role !== "voter" && replica.role, isSelf && "this replica"].filter(Boolean);
  const isUnknown = status.state === "starting" && !claim && !replica.connection_error;
  const claimClass = isSelf ? "" : "claim";
  const describeClaim = (value) => ["td", claim ? formatNumber(value) : "", claimClass];
  const heard = claim ? `${Math.floor(claim.age_ms / 1000)} s ago` : "never";
  return ["tr", [
    ["td", replica.id],
    ["td", replica.name + (roles.length > 0 ? ` (${roles.join(", ")})` : ""), "name"],
    isUnknown ? ["td", "unknown", "text"] : ["td", describeCondition(replica), `text ${replica.equivocated ? "equivocated" : replica.condition}`],
    describeClaim(replica.lag_blocks),
    ["td", isSelf ? "" : heard],
    ...[claim?.epoch, claim?.view, claim?.last_executed].map(describeClaim),
    ["td", replica.software?.build ?? "unknown", `text ${claimClass}`],
  ], isSelf ? "self" : ""];
}

function renderStatus(status) {
  getElement("error").hidden = true;
  getElement("details").hidden = false;
  getElement("details").className = "";
  document.title = `${status.replicas[status.id].name}: replica ${status.id} of ${status.cluster_name}`;
  setText(getElement("title"), document.title);
  setText(getElement("fingerprint"), status.fingerprint);
  renderAnswers(getAnswers(status));
  setChildren(getElement("problems"), status.problems.map(({ name, severity, cause }) => ["li", [["b", `${name} (${severity})`, severity], ["span", cause]]]));
  setChildren(getElement("summary"), listSummaryItems(status).map(([name, value]) => ["div", [["dt", name], ["dd", value]]]));
  setChildren(getElement("replicas"), status.replicas.map((replica) => describeRow(status, replica)));
  const headers = document.querySelectorAll("thead th");
  for (const cell of getElement("replicas").querySelectorAll("td")) cell.dataset.label = headers[cell.cellIndex].textContent;

  const now = performance.now();
  samples.push({ time: now, status });
  while (samples[0].time < now - plotDuration || samples[0].status.replicas.length !== status.replicas.length) samples.shift();
  drawViewPlot(getElement("view-plot"), samples);
  drawLagPlot(getElement("lag-plot"), samples);
}

// renderError greys out every earlier value. Removing them would lose the scroll position.
function renderError(message, explanation) {
  setText(getElement("error"), message);
  getElement("error").hidden = false;
  getElement("details").className = "outdated";
  renderAnswers(getUnknownAnswers(explanation));
}

function renderNoAnswer(cause) {
  const since = answeredAt ? ` Its last answer was at ${answeredAt.toLocaleString()}.` : "";
  renderError(`The replica does not answer (${cause}).${since}`, "This replica or the network to it is down. The cluster may be running without it.");
}

async function fetchStatus() {
  const staleTimer = setTimeout(renderNoAnswer, staleDelay, "still waiting");
  try {
    const response = await fetch("v1/status", { signal: AbortSignal.timeout(requestTimeout) });
    if (!response.ok) throw new Error(`HTTP status ${response.status}`);
    const status = await response.json();
    answeredAt = new Date();
    return status;
  } catch (error) {
    renderNoAnswer(error.message);
    return null;
  } finally {
    clearTimeout(staleTimer);
  }
}

async function pollStatus() {
  const status = await fetchStatus();
  try {
    if (status) renderStatus(status);
  } catch (error) {
    renderError(`The replica answers, but this page cannot show its status (${error.message}).`, "Reload the page, or run viewsync status.");
  }
  setTimeout(pollStatus, pollInterval);
}

pollStatus();
