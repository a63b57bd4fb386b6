// Polls the coordinator and redraws the page. Server data enters the DOM only as text nodes.

const POLL_INTERVAL_MILLIS = 1000;
const MAX_LISTED_FAULT_COUNT = 5;

/** Each resource's busy seconds in a worker's sample, one element for each device. */
const BUSY_SECONDS = {
  Disk: ({ counters }) => counters.disks.map((disk) => disk.busySeconds),
  Network: ({ counters }) => [counters.sent.busySeconds, counters.received.busySeconds],
  CPU: ({ counters, coreCount }) => [counters.cpuSeconds / coreCount],
};

let previousSamples = new Map();

function getElement(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no element with id ${id}`);
  return element;
}

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.filter((child) => child != null));
  return element;
}

/** Keeps unchanged content, so that a text selection or a click survives the poll. */
function replaceContent(id, children) {
  const container = getElement(id);
  children.forEach((child, index) => {
    const previous = container.children[index];
    if (!previous) container.append(child);
    else if (!previous.isEqualNode(child)) previous.replaceWith(child);
  });
  while (container.children.length > children.length) container.children[children.length].remove();
}

async function fetchJson(path, method = "GET") {
  // fetch refuses a relative URL if the page's own URL has credentials.
  const response = await fetch(location.origin + path, { method });
  if (response.status === 404) return null;
  if (!response.ok) throw new Error(`${path} returned status ${response.status}`);
  return response.json();
}

const formatSeconds = (seconds) => `${seconds.toFixed(2)} s`;
const formatPercent = (fraction) => `${Math.round(fraction * 100)}%`;
const isActive = (query) => query.state === "running" || query.state === "queued";

/** Returns the busiest device's share of the time since the previous sample. */
function getUtilization(sample, getBusySeconds) {
  const previous = previousSamples.get(sample.nodeId);
  if (!sample.counters || !previous?.counters) return 0;
  const before = getBusySeconds(previous);
  const busySeconds = Math.max(0, ...getBusySeconds(sample).map((now, i) => now - before[i]));
  return Math.min(1, (busySeconds * 1000) / (sample.timeMillis - previous.timeMillis));
}

/** While the rest wait for a straggler they are nearly idle, and it is busy only part of the time. */
const isOutlier = (load, median) => load > median + 0.4 || load > 4 * median + 0.15;

/** A stalled worker can still send heartbeats, and must not look idle. */
function describeFault(sample) {
  if (!sample.up) return "down";
  return sample.counters ? null : "no reply";
}

function renderHeatMap(resource, samples) {
  const loads = samples.map((sample) => getUtilization(sample, BUSY_SECONDS[resource]));
  const median = loads.toSorted((a, b) => a - b)[Math.floor(loads.length / 2)] ?? 0;
  const cells = samples.map((sample, i) => {
    const title = `${sample.nodeId}: ${describeFault(sample) ?? formatPercent(loads[i])}`;
    const cell = createElement("div", { className: "cell", title });
    cell.style.setProperty("--load", formatPercent(loads[i]));
    cell.classList.toggle("outlier", isOutlier(loads[i], median));
    cell.classList.toggle("down", describeFault(sample) !== null);
    return cell;
  });
  const busiest = cells[loads.indexOf(Math.max(...loads))]?.title ?? "none";
  return createElement("div", {},
    createElement("h3", {}, resource),
    createElement("div", { className: "cells" }, ...cells),
    createElement("div", { className: "muted" }, `median ${formatPercent(median)}, busiest ${busiest}`));
}

/** Progress is the elapsed share of the predicted time, and indeterminate beyond it. */
function renderProgress(query) {
  if (query.state !== "running") return null;
  const fraction = query.elapsedSeconds / query.predictedSeconds;
  return createElement("progress", fraction < 1 ? { value: fraction } : {});
}

function renderQueryRow(query, selectedId) {
  return createElement("tr", { className: query.id === selectedId ? "selected" : "" },
    createElement("td", {}, createElement("a", { href: `#${query.id}` }, query.id)),
    createElement("td", {}, query.user),
    createElement("td", { className: query.state }, query.state, renderProgress(query)),
    createElement("td", {}, formatSeconds(query.elapsedSeconds)),
    createElement("td", {}, query.rowCount.toLocaleString()),
    createElement("td", { className: "sql" }, query.text));
}

/** A segment that several others read is expanded only at its first use. */
function renderSegment(detail, index, visited) {
  const segment = detail.plan.segments[index];
  const heading = createElement("h3", {}, `Segment ${index + 1}`,
    createElement("span", { className: `boundary ${segment.output}` }, segment.output));
  if (visited.has(index)) return createElement("li", { className: "segment" }, heading, "See above.");
  visited.add(index);
  const predicted = ["disk", "network", "cpu"]
    .map((resource) => `${resource} ${formatSeconds(segment[`predicted_${resource}_seconds`])}`);
  const measured = segment.attempt_count
    ? `Measured: fragment ${segment.fragment_id} took ${formatSeconds(segment.fragment_seconds)}, attempt ${segment.attempt_count}.`
    : "Not finished.";
  return createElement("li", {},
    createElement("div", { className: "segment" },
      heading,
      createElement("div", {}, `Predicted: ${predicted.join(", ")}. ${measured}`),
      createElement("ol", { className: "stages" }, ...segment.stages.map((stage) => createElement("li", {}, stage)))),
    createElement("ul", { className: "tree" },
      ...detail.segmentInputs[index].toSorted((a, b) => a - b).map((input) => renderSegment(detail, input, visited))));
}

function renderDetail(detail) {
  if (!detail) return [createElement("span", { className: "muted" }, "No query to show.")];
  const { status, plan } = detail;
  const predicted = plan ? `, predicted ${formatSeconds(plan.predicted_seconds)}` : "";
  const cancel = createElement("button", { id: `cancel-${status.id}` }, "Cancel");
  cancel.onclick = () => fetchJson(`/api/queries/${status.id}`, "DELETE");
  return [
    isActive(status) && cancel,
    createElement("h2", {}, `Query ${status.id} `,
      createElement("small", {}, `on ${status.coordinatorId}, ${status.state}, ${formatSeconds(status.elapsedSeconds)}${predicted}`)),
    createElement("pre", {}, status.text),
    status.error && createElement("p", { className: "error" }, status.error),
    plan?.segments.length && createElement("ul", { className: "tree" },
      renderSegment(detail, plan.segments.length - 1, new Set())),
  ].filter(Boolean);
}

async function refreshWorkers() {
  const samples = await fetchJson("/api/nodes");
  replaceContent("heat-maps", Object.keys(BUSY_SECONDS).map((name) => renderHeatMap(name, samples)));
  previousSamples = new Map(samples.map((sample) => [sample.nodeId, sample]));
  const faults = samples.filter(describeFault).map((sample) => `${sample.nodeId}: ${describeFault(sample)}`);
  const listed = faults.slice(0, MAX_LISTED_FAULT_COUNT).join(", ") + (faults.length > MAX_LISTED_FAULT_COUNT ? ", …" : "");
  return `${samples.filter((sample) => sample.up).length} of ${samples.length} workers up${listed && ` (${listed})`}`;
}

async function refreshQueries() {
  const queries = (await fetchJson("/api/queries")).toSorted((a, b) => Number(isActive(b)) - Number(isActive(a)));
  const selectedId = Number(location.hash.slice(1)) || queries[0]?.id;
  replaceContent("queries", queries.map((query) => renderQueryRow(query, selectedId)));
  replaceContent("detail", renderDetail(selectedId && (await fetchJson(`/api/queries/${selectedId}`))));
  return `${queries.filter(isActive).length} active queries`;
}

async function pollCoordinator() {
  const status = getElement("cluster-status");
  try {
    status.textContent = (await Promise.all([refreshWorkers(), refreshQueries()])).join(", ");
  } catch (error) {
    status.textContent = `The coordinator does not answer: ${error instanceof Error ? error.message : error}`;
  }
  setTimeout(pollCoordinator, POLL_INTERVAL_MILLIS);
}

addEventListener("hashchange", refreshQueries);
pollCoordinator();
