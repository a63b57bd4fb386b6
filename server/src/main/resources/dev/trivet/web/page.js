// Polls the coordinator, and handles the selection and cancellation of a query.

import { getElement, updateContent } from "./dom.js";
import { getQueryKey, isActive, renderDetail, renderQueryRow } from "./queries.js";
import { showWorkers } from "./workers.js";

const POLL_INTERVAL_MILLIS = 1000;
const STALE_AGE_SECONDS = 5;

/** Exceeds the time in which a coordinator reports a lost quorum. */
const REQUEST_TIMEOUT_MILLIS = 30000;

let queries = [];
let silentCoordinatorIds = [];
let selectedDetail = null;
let summary = "Connecting…";
let pollError = null;
let updateTimeMillis = Date.now();

class HttpError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

const getHttpStatus = (error) => (error instanceof HttpError ? error.status : null);
const describeError = (error) => (error instanceof HttpError ? error.message : "this page's coordinator does not answer");

/** Only the user changes the selection, so the Cancel button never changes its query by itself. */
const getSelectedKey = () => /^#(\d+-\d+)$/.exec(location.hash)?.[1];

async function fetchResponse(path, method = "GET") {
  const controller = new AbortController();
  setTimeout(() => controller.abort(), REQUEST_TIMEOUT_MILLIS);
  // fetch refuses a relative URL if the page's own URL has credentials.
  const response = await fetch(location.origin + path, { method, signal: controller.signal });
  if (!response.ok) throw new HttpError(response.status, (await response.text()).trim());
  return response;
}

const fetchJson = async (path, method = "GET") => (await fetchResponse(path, method)).json();

/** Also runs on a timer, because a request to a frozen coordinator neither succeeds nor fails. */
function showStatus() {
  const ageSeconds = Math.round((Date.now() - updateTimeMillis) / 1000);
  const isStale = pollError !== null || ageSeconds >= STALE_AGE_SECONDS;
  document.body.classList.toggle("stale", isStale);
  document.body.classList.toggle("incomplete", silentCoordinatorIds.length > 0);
  updateContent("cluster-status",
    [new Text(isStale ? `The figures are ${ageSeconds} s old: ${describeError(pollError)}` : summary)]);
}

function showQueries() {
  updateContent("queries", queries.map((query) => renderQueryRow(query, getSelectedKey())));
  updateContent("detail", renderDetail(selectedDetail));
}

/** A silent coordinator may still run a statement, and a commit may outlive one that has failed. */
function markUnknown(detail, isUnreachable) {
  if (!detail?.status || !(isActive(detail.status) || detail.status.state === "unknown")) return detail;
  const { coordinatorId } = detail.status;
  const cause = isUnreachable
    ? `${coordinatorId} is down or unreachable, and the statement may still be running.`
    : `The statement has ended, and ${coordinatorId} has no record of it, as after a restart.`;
  const error = `${cause} If it writes, it may be committed: see system.loads before you repeat it.`;
  return { ...detail, status: { ...detail.status, state: "unknown", error } };
}

async function refreshDetail() {
  const key = getSelectedKey();
  if (!key) return;
  const detail = await fetchJson(`/api/queries/${key}`).catch((error) => {
    const status = getHttpStatus(error);
    if (status === 403) return { isHidden: true };
    if (status !== 404 && status !== 502) throw error;
    return markUnknown(selectedDetail, status === 502);
  });
  if (key !== getSelectedKey()) return;
  selectedDetail = detail && { ...detail, cancelError: selectedDetail?.cancelError };
  showQueries();
}

async function refreshQueries() {
  const response = await fetchResponse("/api/queries");
  const confirmed = await response.json();
  silentCoordinatorIds = response.headers.get("Trivet-Silent-Coordinators")?.match(/\S+/g) ?? [];
  const unconfirmed = queries
    .filter((query) => silentCoordinatorIds.includes(query.coordinatorId))
    .map((query) => (isActive(query) ? { ...query, state: "unknown" } : query));
  queries = [...confirmed, ...unconfirmed]
    .sort((a, b) => Number(isActive(b)) - Number(isActive(a)) || b.startMicros - a.startMicros);
  showQueries();
  const warning = silentCoordinatorIds.length ? `; no reply from ${silentCoordinatorIds.join(", ")}` : "";
  return `${queries.filter(isActive).length} active queries${warning}`;
}

function reportError(error) {
  pollError = error;
  showStatus();
}

async function pollCoordinator() {
  try {
    const [workerSummary, querySummary] =
      await Promise.all([fetchJson("/api/nodes").then(showWorkers), refreshQueries(), refreshDetail()]);
    summary = `${workerSummary}, ${querySummary}`;
    updateTimeMillis = Date.now();
    pollError = null;
    showStatus();
  } catch (error) {
    if (getHttpStatus(error) === 401) {
      // Further polls would count as failed logins.
      reportError(new HttpError(401, "the login is no longer valid; reload the page"));
      return;
    }
    reportError(error);
  }
  setTimeout(pollCoordinator, POLL_INTERVAL_MILLIS);
}

function handleSelection() {
  const status = queries.find((query) => getQueryKey(query) === getSelectedKey());
  selectedDetail = status && { status };
  showQueries();
  getElement("detail").scrollTop = 0;
  refreshDetail().catch(reportError);
}

async function handleCancelClick(event) {
  const key = event.target.closest("button")?.value;
  // After the first click of a double click on a row, the panel can lie under the pointer.
  if (!key || event.detail > 1) return;
  try {
    await fetchJson(`/api/queries/${key}`, "DELETE");
  } catch (error) {
    if (key !== getSelectedKey()) return;
    selectedDetail = { ...selectedDetail, cancelError: `The cancel request failed: ${describeError(error)}` };
    showQueries();
  }
}

/** Selects on the press, because a new query can move the row before the release. */
function handleRowPress(event) {
  const link = event.target.closest("tr")?.querySelector("a");
  if (link && event.button === 0) location.hash = link.hash;
}

/** Without these keys, every later row would lie between a row and its Cancel button. */
function handleArrowKey(event) {
  const selector = { ArrowRight: "#detail button", ArrowLeft: "tr.selected a" }[event.key];
  if (selector && event.target.closest("tr.selected, #detail button")) document.querySelector(selector)?.focus();
}

addEventListener("hashchange", handleSelection);
addEventListener("keydown", handleArrowKey);
getElement("queries").addEventListener("mousedown", handleRowPress);
getElement("detail").addEventListener("click", handleCancelClick);
setInterval(showStatus, POLL_INTERVAL_MILLIS);
pollCoordinator();
