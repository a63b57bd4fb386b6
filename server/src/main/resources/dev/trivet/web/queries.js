// Renders the list of queries and the panel of the selected one.

import { createElement } from "./dom.js";
import { formatCount, renderOperators } from "./operators.js";

const RESOURCE_NAMES = { DISK: "disk", NETWORK: "network", CPU: "CPU" };

const formatSeconds = (seconds) => `${seconds.toFixed(2)} s`;
export const isActive = (query) => query.state === "running" || query.state === "queued";

/** A restarted coordinator reuses ids, so the start time is part of a query's identity. */
export const getQueryKey = (query) => `${query.id}-${query.startMicros}`;

function formatProgress(doneFraction) {
  return doneFraction === null ? "progress unknown" : `${Math.floor(100 * doneFraction)}% done`;
}

/** The bar is indeterminate while the progress is unknown. */
function renderProgress({ state, doneFraction }) {
  if (state !== "running") return null;
  return createElement("progress", doneFraction === null ? {} : { value: doneFraction });
}

export function renderQueryRow(query, selectedKey) {
  const key = getQueryKey(query);
  return createElement("tr", { id: `query-${key}`, className: key === selectedKey ? "selected" : "" },
    createElement("td", { className: "sql" }, createElement("a", { href: `#${key}` }, query.text)),
    createElement("td", { className: query.state }, query.state, renderProgress(query)),
    createElement("td", {}, formatSeconds(query.elapsedSeconds)),
    createElement("td", {}, `${formatCount(query.rowCount)} ${query.rowCount === 1 ? "row" : "rows"}`),
    createElement("td", { className: "muted", title: query.user }, query.user));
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
  const outcome = detail.status.state === "finished" ? "Finished." : "Not finished.";
  const measured = segment.is_committed
    ? `Measured: fragment ${segment.fragment_id} took ${formatSeconds(segment.fragment_seconds)}, attempt ${segment.attempt_count}.`
    : outcome;
  return createElement("li", {},
    createElement("div", { className: "segment" },
      heading,
      createElement("div", {}, `Predicted: ${predicted.join(", ")}. ${measured}`),
      createElement("ol", { className: "stages" }, ...segment.stages.map((stage) => createElement("li", {}, stage)))),
    createElement("ul", { className: "tree" },
      ...detail.segmentInputs[index].toSorted((a, b) => a - b).map((input) => renderSegment(detail, input, visited))));
}

function renderPhases(phaseSeconds) {
  const [planning, queued, running] = ["PLANNING", "QUEUED", "RUNNING"]
    .map((phase) => formatSeconds(phaseSeconds[phase] ?? 0));
  return createElement("p", {}, `Planning ${planning}, queued ${queued}, execution ${running}.`);
}

/** A resource that was busy with the query for less than a quarter of its time has not limited it. */
function describeBottleneck({ usages, phaseSeconds, otherCpuSeconds }) {
  const busiest = usages.reduce((a, b) => (b.busiestSeconds > a.busiestSeconds ? b : a));
  const runningSeconds = phaseSeconds.RUNNING ?? 0;
  if (busiest.busiestSeconds >= runningSeconds / 4) return `${RESOURCE_NAMES[busiest.resource]} on ${busiest.busiestNodeId}`;
  return otherCpuSeconds >= runningSeconds / 2 ? "a wait for CPU that other work has used" : "unknown, as it has mostly waited";
}

function renderUsages(detail) {
  const { status, usages } = detail;
  const createRow = (tag, ...cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("div", { id: "usages" },
    createElement("h3", {}, `Bottleneck: ${describeBottleneck(detail)} `,
      status.state === "finished" ? null : createElement("small", {}, isActive(status) ? "so far" : "until it ended")),
    createElement("table", {},
      createRow("th", "Measured busy time", "Median worker", "Busiest worker"),
      ...usages.map((usage) => createRow("td", RESOURCE_NAMES[usage.resource], formatSeconds(usage.medianSeconds),
        `${formatSeconds(usage.busiestSeconds)} on ${usage.busiestNodeId}`))));
}

/** Only `detail.status` is required, unless `detail.isHidden`. */
export function renderDetail(detail) {
  if (!detail) return [createElement("span", { className: "muted" }, "Select a query to see its plan or to cancel it.")];
  if (detail.isHidden) return [createElement("span", { className: "muted" }, "You may no longer see this query.")];
  const { status, plan } = detail;
  const key = getQueryKey(status);
  const predicted = plan ? `, predicted ${formatSeconds(plan.predicted_seconds)}` : "";
  const progress = status.state === "finished" ? "" : `, ${formatProgress(status.doneFraction)}`;
  const error = isActive(status) ? detail.cancelError : status.error;
  return [
    isActive(status) && createElement("button", { id: `cancel-${key}`, value: key }, `Cancel query ${status.id}`),
    createElement("h2", {}, `Query ${status.id} `, createElement("small", {},
      `of ${status.user} on ${status.coordinatorId}, ${status.state}, ${formatSeconds(status.elapsedSeconds)}${predicted}${progress}`)),
    createElement("pre", { id: "query-text" }, status.text),
    error && createElement("p", { className: "error" }, error),
    plan && renderPhases(detail.phaseSeconds),
    detail.usages?.length && renderUsages(detail),
    plan?.operators?.length && renderOperators(plan.operators),
    plan?.segments.length && createElement("ul", { id: "plan", className: "tree" },
      renderSegment(detail, plan.segments.length - 1, new Set())),
  ].filter(Boolean);
}
