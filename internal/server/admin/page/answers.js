// Answers the operator's three questions from a status, each as [severity, answer, explanation].
const unknownAnswer = (explanation) => ["", "Unknown", explanation];

const listGatewayProblems = (status) => status.problems.filter(({ name }) => name.startsWith("gateway_"));
const isCritical = ({ severity }) => severity === "critical";
// A restarted replica votes only once it reaches a quorum, so below that it is the unreachable ones that are missing.
const isQuorumReachable = (status) => status.reachable_count >= status.quorum;

function describeCounts(status) {
  const [count, adjective] = isQuorumReachable(status) ? [status.available_count, "available"] : [status.reachable_count, "reachable"];
  return `${count} of ${status.voter_count} replicas are ${adjective}; a quorum is ${status.quorum}.`;
}

export const describeCondition = (replica) => replica.condition.replace("_", " ") + (replica.equivocated ? ", equivocated" : "");

export function describeGateway(status) {
  if (!status.gateway_embedded) return "unknown: not in this process";
  const problems = listGatewayProblems(status);
  if (problems.some(isCritical) || status.settlement === "halted") return "cannot pay";
  if (status.settlement === "unknown") return "unknown";
  return problems.length > 0 ? "needs attention" : "ready";
}

const describeShortfall = (status) => (isQuorumReachable(status) ? "" : ` At least ${status.quorum - status.reachable_count} more must connect.`);

function describeHalt(status) {
  if (status.quorum_margin < 0) return `Only ${describeCounts(status)}${describeShortfall(status)}`;
  return status.state === "view_change" ? "The cluster is waiting for a new leader." : "No replica gets its requests ordered.";
}

function describeUncertainty(status) {
  if (status.protocol_version === 0) return `This replica is starting: ${status.reason}.`;
  if (status.quorum_margin >= 0) return "This replica hears a quorum, but its requests are not being ordered.";
  return `This replica hears too few of the others: ${describeCounts(status)}${describeShortfall(status)} It may be cut off, or they may be down.`;
}

function answerSettlement(status) {
  if (status.settlement === "halted") return ["critical", "No: settlement has halted", describeHalt(status)];
  if (status.settlement === "unknown") return unknownAnswer(describeUncertainty(status));
  if (listGatewayProblems(status).some(isCritical)) return ["critical", "Not ours", "The cluster has a quorum, but this member's gateway cannot pay."];
  if (status.quorum_margin < 0) return ["warning", "Yes, through other replicas", `From this replica, only ${describeCounts(status)}`];
  if (status.quorum_margin === 0) return ["warning", "Yes, with no margin", `${describeCounts(status)} One more failure may halt settlement.`];
  return ["good", "Yes", describeCounts(status)];
}

function answerRestart(status) {
  if (status.settlement === "unknown" || (status.settlement === "running" && status.quorum_margin < 0)) return unknownAnswer("Wait until this replica works with a quorum.");
  if (status.can_restart) return ["good", "Yes", "The others are a quorum, by their own claims."];
  return ["warning", "No", status.settlement === "halted" ? "The other available replicas are not a quorum." : "A restart would halt settlement for every member."];
}

function answerContact(status) {
  const hasOwnProblem = status.problems.some((problem) => isCritical(problem) && !["quorum_unavailable", "settlement_halted"].includes(problem.name));
  if (status.settlement === "unknown" && status.state === "starting" && !hasOwnProblem) return unknownAnswer("Wait until this replica has started.");
  const isOwnFault = status.settlement === "running" ? hasOwnProblem || status.quorum_margin < 0 : status.settlement === "unknown" && status.reachable_count <= 1;
  const isMissing = ({ role, condition }) => role === "voter" && (isQuorumReachable(status) ? condition !== "available" : condition === "unreachable");
  const members = status.replicas.filter((replica) => replica.equivocated || isMissing(replica));
  const others = members.filter(({ id }) => id !== status.id);
  const lines = others.map((replica) => `${replica.name}: ${describeCondition(replica)}`);
  const severity = status.settlement === "halted" ? "critical" : "warning";
  if (status.quorum_forming && members.length > 0 && !members.some(({ equivocated }) => equivocated)) return unknownAnswer("The replicas have just connected. Wait a moment.");
  if (isOwnFault || others.length < members.length) return [severity, "Your own operators", ["Check this replica's network and problems first.", ...lines].join("\n")];
  if (others.length > 0) return [severity, others.length === 1 ? "1 member" : `${others.length} members`, lines.join("\n")];
  if (status.settlement === "running") return ["good", "Nobody", "Every voting member is available."];
  return unknownAnswer("Every voting member is available from here. Ask the others whom they cannot reach.");
}

export function getAnswers(status) {
  return { settlement: answerSettlement(status), restart: answerRestart(status), contact: answerContact(status) };
}

export function getUnknownAnswers(explanation) {
  return { settlement: unknownAnswer(explanation), restart: unknownAnswer(explanation), contact: unknownAnswer(explanation) };
}
