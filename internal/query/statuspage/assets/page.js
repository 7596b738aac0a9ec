// Polls the node, and connects the page's controls.

const pollIntervalMs = 1000;
// The status is marked as stale once the last reply is this old.
const staleAgeMs = 3500;

/** The time of the last reply, or of the page's start before the first. */
let statusTime = Date.now();
/** @type {{time: number, error: unknown} | null} The failure since the last reply. */
let statusFailure = null;

/** Marks a status that is old or could not be read. It runs on a timer, since a paused node leaves requests open. */
function renderConnection() {
  const ageMs = Date.now() - statusTime;
  const isLocked = !getElement("token-form").hidden;
  const isStale = isLocked || statusFailure !== null || ageMs > staleAgeMs;
  getElement("node").classList.toggle("stale", isStale);
  getElement("connection").hidden = !isStale || isLocked;
  if (!isStale) return;
  renderState(isLocked ? "locked" : statusFailure ? "unavailable" : "stale");
  setContent("connection", statusFailure ? `The status is unavailable since ${formatClockTime(statusFailure.time)}; retrying. ${formatError(statusFailure.error)}`
    : "The node does not answer.", getElement("node").hidden ? "" : ` The data below is ${formatDuration(ageMs / 1000)} old, from ${formatClockTime(statusTime)}.`);
}

/** Reads and renders the status. After a failure the previous one stays. */
async function refreshPage() {
  try {
    const [[node, replyTime], timeline] = await Promise.all([fetchJSON("v1/status").then((reply) => [reply, Date.now()]), fetchJSON("v1/timeline")]);
    [statusTime, statusFailure] = [replyTime, null];
    getElement("token-form").hidden = true;
    getElement("node").hidden = false;
    renderNode(node, timeline.samples);
  } catch (error) {
    statusFailure = { time: statusFailure?.time ?? Date.now(), error };
    getElement("token-form").hidden = !(error instanceof ReplyError && error.statusCode === 401);
    setContent("token-label", sessionStorage.getItem(tokenKey) ? "The node refused this bearer token." : "This node requires its bearer token.");
  }
  renderConnection();
}

async function pollStatus() {
  if (getElement("token-form").hidden) await refreshPage();
  setTimeout(pollStatus, pollIntervalMs);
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
  return Promise.all([refreshPage(), showLookup()]);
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
pollStatus();
