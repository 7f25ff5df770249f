// Answers the operator's three questions from a status, each as [severity, answer, explanation].
const unknownAnswer = (explanation) => ["", "Unknown", explanation];

const listGatewayProblems = (status) => status.problems.filter(({ name }) => name.startsWith("gateway_"));
const isCritical = ({ severity }) => severity === "critical";
const describeCounts = (status) => `${status.available_count} of ${status.voter_count} replicas are available; a quorum is ${status.quorum}.`;

export const describeCondition = (replica) => replica.condition.replace("_", " ") + (replica.equivocated ? ", equivocated" : "");

export function describeGateway(status) {
  if (!status.gateway_embedded) return "unknown: not in this process";
  const problems = listGatewayProblems(status);
  if (problems.some(isCritical) || status.settlement === "halted") return "cannot pay";
  if (status.settlement === "unknown") return "unknown";
  return problems.length > 0 ? "needs attention" : "ready";
}

function answerSettlement(status) {
  if (status.settlement === "halted") {
    return ["critical", "No: settlement has halted", status.quorum_margin < 0 ? `Only ${describeCounts(status)}` : "The cluster is waiting for a new leader."];
  }
  if (status.settlement === "unknown") {
    return unknownAnswer(status.state === "starting" ? `This replica is starting: ${status.reason}.` : "This replica hears too few of the others. It may be cut off, or they may be down.");
  }
  if (listGatewayProblems(status).some(isCritical)) return ["critical", "Not ours", "The cluster has a quorum, but this member's gateway cannot pay."];
  return ["good", "Yes", describeCounts(status)];
}

function answerRestart(status) {
  if (status.settlement === "unknown") return unknownAnswer("Wait until this replica hears the others.");
  if (status.can_restart) return ["good", "Yes", "The others are a quorum, by their own claims."];
  return ["warning", "No", status.settlement === "halted" ? "The other available replicas are not a quorum." : "A restart would halt settlement for every member."];
}

function answerContact(status) {
  const hasOwnProblem = status.problems.some((problem) => isCritical(problem) && problem.name !== "quorum_unavailable");
  if (status.settlement === "unknown" && status.state === "starting" && !hasOwnProblem) return unknownAnswer("Wait until this replica has started.");
  const isOwnFault = status.settlement === "unknown" || (hasOwnProblem && status.settlement === "running");
  const members = status.replicas.filter((replica) => replica.equivocated || (replica.role === "voter" && replica.condition !== "available"));
  const others = members.filter(({ id }) => id !== status.id);
  const lines = others.map((replica) => `${replica.name}: ${describeCondition(replica)}`);
  const severity = status.settlement === "halted" ? "critical" : "warning";
  if (isOwnFault || others.length < members.length) return [severity, "Your own operators", ["Check this replica's network and problems first.", ...lines].join("\n")];
  if (others.length === 0) return ["good", "Nobody", "Every voting member is available."];
  return [severity, others.length === 1 ? "1 member" : `${others.length} members`, lines.join("\n")];
}

export function getAnswers(status) {
  return { settlement: answerSettlement(status), restart: answerRestart(status), contact: answerContact(status) };
}

export function getUnknownAnswers(explanation) {
  return { settlement: unknownAnswer(explanation), restart: unknownAnswer(explanation), contact: unknownAnswer(explanation) };
}
