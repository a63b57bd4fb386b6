// Shows one page of system.query_history. The URL's query string holds the whole search.

import { createElement, getElement } from "./dom.js";
import { formatBytes, formatCount, formatDuration } from "./operators.js";

/** The server sends one more row if there is a next page. */
const PAGE_ROW_COUNT = 100;

const SLOW_SEARCH_MILLIS = 3000;

/** Exceeds the server's timeout of a search. */
const REQUEST_TIMEOUT_MILLIS = 70000;

const createNumberColumn = (name, heading, format) => ({
  name, heading, className: "number", format: (text) => (text === undefined ? "" : format(Number(text))),
});
const COLUMNS = [
  { name: "start_time", heading: "Start (UTC)", className: "time", format: (text) => text.slice(0, 19) },
  { name: "user_name", heading: "User", className: "user", format: String, firstOrder: "asc" },
  { name: "state", heading: "State", className: "state", format: String, firstOrder: "asc" },
  createNumberColumn("elapsed_seconds", "Elapsed", formatDuration),
  createNumberColumn("queued_seconds", "Queued", formatDuration),
  createNumberColumn("cpu_seconds", "CPU", formatDuration),
  createNumberColumn("disk_bytes", "Disk", formatBytes),
  createNumberColumn("sent_bytes", "Sent", formatBytes),
  createNumberColumn("peak_memory_bytes", "Memory", formatBytes),
  createNumberColumn("row_count", "Rows", formatCount),
];

const search = new URLSearchParams(location.search);
const sortColumn = search.get("sort") || "start_time";
const sortOrder = search.get("order") || "desc";
const pageIndex = Number(search.get("page"));

function createLink(changedParameters, text) {
  return createElement("a", { href: `?${new URLSearchParams({ ...Object.fromEntries(search), ...changedParameters })}` }, text);
}

/** Replaces the content of `element` by what `render` returns for the rows, or by the error. */
async function showRows(element, parameters, render) {
  const controller = new AbortController();
  const timers = [
    setTimeout(() => element.replaceChildren(createElement("p", { className: "muted" },
      "The search has no answer yet. It may be queued behind your other queries, or the coordinator may be down.")),
    SLOW_SEARCH_MILLIS),
    setTimeout(() => controller.abort(), REQUEST_TIMEOUT_MILLIS),
  ];
  try {
    // fetch refuses a relative URL if the page's own URL has credentials.
    const response = await fetch(`${location.origin}/api/history?${parameters}`, { signal: controller.signal });
    if (!response.ok) throw new Error(await response.text());
    element.replaceChildren(...render(await response.json()).filter(Boolean));
  } catch (error) {
    const cause = error instanceof Error ? error.message : error;
    const message = controller.signal.aborted ? "the coordinator does not answer" : cause;
    element.replaceChildren(createElement("p", { className: "error" }, `The search failed: ${message}`));
  } finally {
    timers.forEach((timer) => clearTimeout(timer));
  }
}

function renderHeading({ name, heading, className, firstOrder = "desc" }) {
  const isSorted = name === sortColumn;
  const [ariaSort, oppositeOrder] = sortOrder === "asc" ? ["ascending", "desc"] : ["descending", "asc"];
  return createElement("th", { className, ariaSort: isSorted ? ariaSort : null },
    createLink({ sort: name, order: isSorted ? oppositeOrder : firstOrder, page: "" }, heading));
}

function renderDetail([row]) {
  if (!row) return ["This statement is no longer in the history."];
  const origin = [
    `Query ${row.query_id} on ${row.coordinator_id}`,
    row.client_address && `from ${row.client_address}`,
    row.application_name && `application ${row.application_name}`,
    row.role_name && `role ${row.role_name}`,
  ];
  return [
    createElement("p", { className: "muted" }, origin.filter(Boolean).join(", ")),
    row.query && createElement("pre", {}, row.query),
    row.error && createElement("p", { className: "error" }, row.error),
    row.plan && createElement("pre", { className: "plan" }, row.plan),
  ];
}

/** Returns the statement's row, and a hidden one for its full text and plan. */
function renderStatement(row) {
  const detailCell = createElement("td", { colSpan: COLUMNS.length + 1 }, "Loading…");
  const detailRow = createElement("tr", { className: "detail", hidden: true }, detailCell);
  const toggle = createElement("button", { ariaExpanded: "false" },
    createElement("span", {}, row.query || `${row.command_tag}: ${row.error}`));
  toggle.addEventListener("click", () => {
    detailRow.hidden = !detailRow.hidden;
    toggle.ariaExpanded = String(!detailRow.hidden);
    if (!detailRow.hidden) showRows(detailCell, `id=${row.query_id}`, renderDetail);
  });
  const cells = COLUMNS.map(({ name, className, format }) =>
    createElement("td", { className: name === "state" ? row.state : className, title: row[name] ?? "" }, format(row[name])));
  return [createElement("tr", {}, ...cells, createElement("td", { className: "sql" }, toggle)), detailRow];
}

function renderPage(rows) {
  if (rows.length === 0) return ["No statement matches."];
  const shownRows = rows.slice(0, PAGE_ROW_COUNT);
  const offset = pageIndex * PAGE_ROW_COUNT;
  return [
    createElement("table", {},
      createElement("thead", {}, createElement("tr", {}, ...COLUMNS.map(renderHeading), createElement("th", {}, "Statement"))),
      createElement("tbody", {}, ...shownRows.flatMap(renderStatement))),
    createElement("nav", {}, `Statements ${offset + 1} to ${offset + shownRows.length}`,
      pageIndex > 0 ? createLink({ page: pageIndex - 1 }, "Previous") : null,
      rows.length > PAGE_ROW_COUNT ? createLink({ page: pageIndex + 1 }, "Next") : null),
  ];
}

for (const field of getElement("search").querySelectorAll("[name]")) {
  Object.assign(field, { value: search.get(field.getAttribute("name") ?? "") ?? "" });
}
showRows(getElement("history"), search, renderPage);
