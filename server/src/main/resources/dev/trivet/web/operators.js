// Renders a query's profile: one row for each operator, indented as the plan's tree.

import { createElement } from "./dom.js";

const HEADINGS = ["Operator", "Estimated", "Rows", "CPU", "Read", "Sent", "Spilled", "Memory", "Skew", "Busy time"];
const PREFIXES = ["", "k", "M", "G", "T", "P", "E"];
const INDENT_PIXELS = 7;
const MAX_INDENT_PIXELS = 140;

export function formatCount(count, separator = "") {
  const prefixIndex = Math.max(0, Math.floor(Math.log10(count / 0.9995) / 3));
  const scaled = count / 1000 ** prefixIndex;
  return `${scaled.toFixed(prefixIndex > 0 && scaled < 99.95 ? 1 : 0)}${separator}${PREFIXES[prefixIndex]}`;
}

export const formatBytes = (bytes) => (bytes ? `${formatCount(bytes, " ")}B` : "");
export const formatDuration = (seconds) => (seconds < 1 ? `${Math.round(1000 * seconds)} ms` : `${seconds.toFixed(1)} s`);

function renderOperator(operator, maxBusySeconds, indentPixels) {
  const description = operator.depth === 0
    ? `Fragment ${operator.fragment_id}: ${operator.description}` : operator.description;
  const name = createElement("td", { className: "name", title: description }, description);
  name.style.paddingLeft = `${4 + indentPixels * operator.depth}px`;
  const busyTime = createElement("td", { className: "busy" },
    `${operator.bottleneck} ${formatDuration(operator.busy_seconds)}`);
  busyTime.style.setProperty("--share", `${(100 * operator.busy_seconds) / (maxBusySeconds || 1)}%`);
  const values = [
    formatCount(operator.estimated_row_count), formatCount(operator.row_count), formatDuration(operator.cpu_seconds),
    ...[operator.read_bytes, operator.sent_bytes, operator.spilled_bytes, operator.peak_memory_bytes].map(formatBytes),
  ];
  const row = createElement("tr", {}, name,
    ...values.map((value) => createElement("td", {}, value)),
    createElement("td", { title: `most CPU time on ${operator.busiest_node_id}` },
      `${operator.row_skew.toFixed(1)}/${operator.cpu_skew.toFixed(1)}`),
    busyTime);
  row.classList.toggle("fragment", operator.depth === 0);
  row.classList.toggle("costliest", operator.is_costliest);
  return row;
}

/** `operators` is the array of that name in EXPLAIN's JSON, and must not be empty. */
export function renderOperators(operators) {
  const costliest = operators.find((operator) => operator.is_costliest);
  const maxDepth = operators.reduce((depth, operator) => Math.max(depth, operator.depth), 1);
  const indentPixels = Math.min(INDENT_PIXELS, MAX_INDENT_PIXELS / maxDepth);
  return createElement("div", { id: "operators" },
    createElement("h3", {}, `Costliest operator: ${costliest.description}`),
    createElement("table", {},
      createElement("tr", {}, ...HEADINGS.map((heading) => createElement("th", {}, heading))),
      ...operators.map((operator) => renderOperator(operator, costliest.busy_seconds, indentPixels))),
    createElement("small", {},
      "Memory and busy time are the largest of one worker. Skew is the largest over the mean, of rows/CPU time."));
}
