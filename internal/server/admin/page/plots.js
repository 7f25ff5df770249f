// Draws the two plots from samples of {time, status}, oldest first.
export const plotDuration = 120_000;

// The time axis grows in these steps until it covers plotDuration.
const durationStep = 20_000;
// Samples further apart than this are not joined: the replica did not answer in between.
const maxSampleGap = 2000;
const margin = { left: 52, right: 28, top: 8, bottom: 22 };
const viewColors = ["#8ab4e8", "#f2b880", "#93d0a0", "#d9a3dc", "#e8dc7a", "#84d3d6", "#eda0a0"];
// viewColors are light in both themes, so their labels are dark.
const viewLabelColor = "#1c2430";

const getColor = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);

function drawLine(context, color, width, points) {
  Object.assign(context, { strokeStyle: color, lineWidth: width });
  context.beginPath();
  points.forEach(([x, y]) => context.lineTo(x, y));
  context.stroke();
}

function drawText(context, text, x, y, textAlign, fillStyle = getColor("muted")) {
  Object.assign(context, { textAlign, fillStyle });
  context.fillText(text, x, y);
}

// beginPlot clears canvas, draws the time axis and returns the geometry of the plot area.
function beginPlot(canvas, samples) {
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = canvas.clientHeight * devicePixelRatio;
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);
  Object.assign(context, { font: "11px system-ui, sans-serif", textBaseline: "middle" });
  const width = canvas.clientWidth - margin.left - margin.right;
  const height = canvas.clientHeight - margin.top - margin.bottom;
  const now = samples.at(-1).time;
  const duration = Math.min(plotDuration, durationStep * (1 + Math.floor((now - samples[0].time) / durationStep)));
  const getX = (time) => margin.left + width * (1 - (now - time) / duration);
  for (let age = 0; age <= duration; age += duration / 4) {
    const x = getX(now - age);
    drawLine(context, getColor("grid"), 1, [[x, margin.top], [x, margin.top + height]]);
    drawText(context, age === 0 ? "now" : `−${age / 1000} s`, x, margin.top + height + 12, "center");
  }
  return { context, width, height, getX };
}

// listRuns groups consecutive samples of one replica by getKey. It skips samples whose key is null.
function listRuns(samples, id, getKey) {
  const runs = [];
  let previous = null;
  for (const { time, status } of samples) {
    const replica = status.replicas[id];
    const point = { time, replica, key: getKey(replica) };
    if (point.key !== null) {
      const isJoined = previous !== null && previous.key !== null && time - previous.time <= maxSampleGap;
      if (!isJoined || previous.key !== point.key) runs.push({ key: point.key, points: isJoined ? [previous] : [] });
      runs.at(-1).points.push(point);
    }
    previous = point;
  }
  return runs;
}

export function drawViewPlot(canvas, samples) {
  const { context, height, getX } = beginPlot(canvas, samples);
  const { replicas } = samples.at(-1).status;
  const rowHeight = height / replicas.length;
  const labelStep = Math.ceil(12 / rowHeight);
  const labels = [];
  for (const { id } of replicas) {
    const y = margin.top + id * rowHeight;
    const isLabeled = id % labelStep === 0;
    if (isLabeled) drawText(context, id, margin.left - 8, y + rowHeight / 2, "right");
    for (const { key: view, points } of listRuns(samples, id, (replica) => (["unreachable", "retired"].includes(replica.condition) ? null : replica.claim.view))) {
      const x = getX(points[0].time);
      const width = Math.max(2, getX(points.at(-1).time) - x);
      context.fillStyle = viewColors[view % viewColors.length];
      context.fillRect(x, y, width, rowHeight * 0.9);
      if (isLabeled && context.measureText(view).width + 8 < width) labels.push([view, x + 4, y + rowHeight / 2]);
    }
  }
  labels.forEach(([view, x, y]) => drawText(context, view, x, y, "left", viewLabelColor));
}

export function drawLagPlot(canvas, samples) {
  const { context, width, height, getX } = beginPlot(canvas, samples);
  const { id: selfID, replicas } = samples.at(-1).status;
  const maxLag = Math.max(...samples.map(({ status }) => Math.max(...status.replicas.map((replica) => replica.lag_blocks))));
  const decadeCount = Math.max(2, Math.ceil(Math.log10(maxLag + 1)));
  const getY = (lag) => margin.top + height * (1 - Math.log10(lag + 1) / Math.log10(10 ** decadeCount + 1));
  for (let decade = 0; decade <= decadeCount; decade++) {
    const lag = decade === 0 ? 0 : 10 ** decade;
    drawLine(context, getColor("grid"), 1, [[margin.left, getY(lag)], [margin.left + width, getY(lag)]]);
    drawText(context, lag.toLocaleString("en", { notation: "compact" }), margin.left - 8, getY(lag), "right");
  }

  const getStyle = (replica) => {
    if (!replica.claim || replica.role === "retired") return null;
    if (replica.id === selfID) return "self";
    return ["available", "observing"].includes(replica.condition) ? "peer" : "unavailable";
  };
  const runs = replicas.flatMap(({ id }) => listRuns(samples, id, getStyle));
  const labels = [];
  for (const style of ["peer", "unavailable", "self"]) {
    for (const { points } of runs.filter(({ key }) => key === style)) {
      const coordinates = points.map(({ time, replica }) => [getX(time), getY(replica.lag_blocks)]);
      drawLine(context, getColor(style), style === "peer" ? 1 : 2, coordinates);
      if (style !== "unavailable") continue;
      // Replicas whose lines end together share one label.
      const [x, y] = coordinates.at(-1);
      const { id } = points.at(-1).replica;
      const nearby = labels.find((label) => Math.abs(label.x - x) < 40 && Math.abs(label.y - y) < 12);
      if (nearby) nearby.ids.add(id);
      else labels.push({ x, y, ids: new Set([id]) });
    }
  }
  for (const { x, y, ids } of labels) {
    const text = [...ids].join(", ");
    const textY = Math.max(6, y - 9);
    const textWidth = context.measureText(text).width;
    context.clearRect(x - textWidth - 2, textY - 6, textWidth + 4, 12);
    drawText(context, text, x, textY, "right", getColor("unavailable"));
  }
}
