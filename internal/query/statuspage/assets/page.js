// Polls the node, and connects the page's controls.

const [pollIntervalMs, detailIntervalMs] = [1000, 2000];
// The status is marked as stale once the last reply is this old.
const staleAgeMs = 3500;

/** The time of the last reply, or of the page's start before the first. */
let statusTime = Date.now();
/** @type {{time: number, error: unknown} | null} The failure since the last reply. */
let statusFailure = null;
/** @type {{node?: NodeStatus, samples: Sample[], warning: string | null}} The last replies. warning is that of the watermark of a synced node. */
const polled = { samples: [], warning: null };

/** Reports whether the node refuses the status for lack of a valid token. */
function isLocked() {
  return statusFailure?.error instanceof ReplyError && statusFailure.error.statusCode === 401;
}

function renderTokenForm() {
  getElement("token-form").hidden = !isLocked() && !isTokenInsufficient;
  setContent("token-label", !isLocked() ? "This bearer token lacks the scope of a request. Enter another."
    : sessionStorage.getItem(tokenKey) ? "The node refused this bearer token." : "This node requires its bearer token.");
}

/** Marks a status that is old or could not be read. It runs on a timer, since a paused node leaves requests open. */
function renderConnection() {
  renderTokenForm();
  const ageMs = Date.now() - statusTime;
  const isStale = statusFailure !== null || ageMs > staleAgeMs;
  getElement("node").classList.toggle("stale", isStale);
  getElement("connection").hidden = !isStale || isLocked();
  if (!isStale) return;
  renderState(isLocked() ? "locked" : statusFailure ? "unavailable" : "stale");
  setContent("connection", statusFailure ? `The status is unavailable since ${formatClockTime(statusFailure.time)}; retrying. ${formatError(statusFailure.error)}`
    : lastTurnTime > statusTime ? "Requests are waiting for the rate limit of the bearer token." : "The node does not answer.",
  getElement("node").hidden ? "" : ` The data below is ${formatDuration(ageMs / 1000)} old, from ${formatClockTime(statusTime)}.`);
}

function renderPolled() {
  if (polled.node) {
    if (polled.node.state !== "synced") polled.warning = null;
    getElement("node").hidden = false;
    renderNode(polled.node, polled.samples, polled.warning);
  }
  renderConnection();
}

/** After a failure the previous status stays. */
async function refreshStatus() {
  try {
    polled.node = await fetchJSON("v1/status");
    [statusTime, statusFailure] = [Date.now(), null];
  } catch (error) {
    statusFailure = { time: statusFailure?.time ?? Date.now(), error };
  }
  renderPolled();
}

/** Reads the timeline, and whether a synced node is behind: its state tolerates a lag. refreshStatus reports the failures. */
async function refreshDetails() {
  polled.samples = await fetchJSON("v1/timeline").then((timeline) => timeline.samples, () => polled.samples);
  const coverage = polled.node?.state === "synced" ? await fetchCoverage() : null;
  if (!(coverage instanceof Error)) polled.warning = coverage?.warning ?? null;
  renderPolled();
}

/**
 * @param {() => Promise<void>} refresh
 * @param {number} intervalMs
 */
async function pollNode(refresh, intervalMs) {
  if (!isLocked()) await refresh();
  setTimeout(pollNode, intervalMs, refresh, intervalMs);
}

/**
 * @param {string} name the prefix of the IDs of a form and its input
 * @param {(value: string) => unknown} handleValue
 */
function handleSubmit(name, handleValue) {
  getElement(`${name}-form`).addEventListener("submit", (event) => {
    event.preventDefault();
    handleValue(/** @type {HTMLInputElement} */ (getElement(`${name}-input`)).value.trim());
  });
}

handleSubmit("lookup", (key) => openLookup({ q: key }));
handleSubmit("token", (token) => {
  // A header holds bytes without control characters, and a stored token that fetch rejects would hide the form.
  sessionStorage.setItem(tokenKey, String.fromCharCode(...new TextEncoder().encode(token)).replace(/[^\x20-\x7e\x80-\xff]/g, "?"));
  isTokenInsufficient = false;
  return Promise.all([refreshStatus(), showLookup()]);
});
getElement("audit-button").addEventListener("click", () => downloadFile("The audit report", async () => ({ path: "v1/audit", notes: [] }), "ledgersync-audit.json"));
getElement("lookup").addEventListener("click", savePosition);
// A double click presses a button once.
addEventListener("click", (event) => {
  if (event.detail < 2 || !(event.target instanceof HTMLButtonElement)) return;
  event.preventDefault();
  event.stopPropagation();
}, { capture: true });
for (const eventType of ["pointermove", "pointerdown"]) {
  getElement("map").addEventListener(eventType, ({ target }) => {
    if (target instanceof SVGElement && target.dataset.description) setContent("map-readout", target.dataset.description);
  });
}
addEventListener("hashchange", () => showLookup());
addEventListener("beforeunload", confirmUnload);
setInterval(renderConnection, pollIntervalMs / 4);
showLookup();
pollNode(refreshStatus, pollIntervalMs);
pollNode(refreshDetails, detailIntervalMs);
