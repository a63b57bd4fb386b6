// Renders the list of queries and the panel of the selected one.

import { createElement } from "./dom.js";

const RESOURCE_NAMES = { DISK: "disk", NETWORK: "network", CPU: "CPU" };

const formatSeconds = (seconds) => `${seconds.toFixed(2)} s`;
export const isActive = (query) => query.state === "running" || query.state === "queued";

/** A restarted coordinator reuses ids, so the start time is part of a query's identity. */
export const getQueryKey = (query) => `${query.id}-${query.startMicros}`;

/** Progress is the elapsed share of the predicted time, and indeterminate beyond it. */
function renderProgress(query) {
  if (query.state !== "running") return null;
  const fraction = query.elapsedSeconds / query.predictedSeconds;
  return createElement("progress", fraction < 1 ? { value: fraction } : {});
}

export function renderQueryRow(query, selectedKey) {
  const key = getQueryKey(query);
  return createElement("tr", { id: `query-${key}`, className: key === selectedKey ? "selected" : "" },
    createElement("td", {}, createElement("a", { href: `#${key}` }, query.id)),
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
  const outcome = detail.status.state === "finished" ? "Finished." : "Not finished.";
  const measured = segment.attempt_count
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

function renderUsages({ status, usages }) {
  const bottleneck = usages.reduce((a, b) => (b.busiestSeconds > a.busiestSeconds ? b : a));
  const createRow = (tag, ...cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("div", { id: "usages" },
    createElement("h3", {}, `Bottleneck: ${RESOURCE_NAMES[bottleneck.resource]} on ${bottleneck.busiestNodeId} `,
      status.state === "finished" ? null : createElement("small", {}, "in the fragments that have finished")),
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
  const error = isActive(status) ? detail.cancelError : status.error;
  return [
    isActive(status) && createElement("button", { id: `cancel-${key}`, value: key }, `Cancel query ${status.id}`),
    createElement("h2", {}, `Query ${status.id} `, createElement("small", {},
      `of ${status.user} on ${status.coordinatorId}, ${status.state}, ${formatSeconds(status.elapsedSeconds)}${predicted}`)),
    createElement("pre", { id: "query-text" }, status.text),
    error && createElement("p", { className: "error" }, error),
    plan && renderPhases(detail.phaseSeconds),
    detail.usages?.length && renderUsages(detail),
    plan?.segments.length && createElement("ul", { id: "plan", className: "tree" },
      renderSegment(detail, plan.segments.length - 1, new Set())),
  ].filter(Boolean);
}
