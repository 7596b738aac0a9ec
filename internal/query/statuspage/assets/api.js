// The client of /v1/ and the types of its replies.

/**
 * @typedef {{first: number, last: number}} LedgerRange
 * @typedef {LedgerRange & {state: string}} RangeStatus
 * @typedef {{kind: string, range: LedgerRange, loading: boolean, replayed: number}} Lease
 * @typedef {{name: string, version: string, leases: Lease[]}} WorkerStatus
 * @typedef {{url: string, requests: number, bytes_fetched: number, bytes_per_second: number, transient_errors: number,
 *   rejected_count: number, rejected_files: {path: string, reason: string}[] | null, last_error?: string,
 *   max_concurrency?: number, max_mbit_s?: number, failing_since?: string}} MirrorStatus
 * @typedef {{name: string, address: string, version: string, waiting?: boolean, connected: boolean, draining: boolean, disk_full: boolean, disk_blocked?: boolean, segments: number,
 *   unindexed_segments?: number, stored_bytes: number, free_bytes: number}} StoreStatus
 * @typedef {{path: string, range: LedgerRange, mirrors: {url: string, kind: string, reason: string}[] | null}} FileFailure
 * @typedef {{cause: string, message: string, boundary: number, settled: boolean, file?: FileFailure}} Halt
 * @typedef {{party: string, source?: string, message: string, range?: LedgerRange, time: string}} Problem
 * @typedef {{worker: string, kind: string, range: LedgerRange, time: string}} LostLease
 * @typedef {{fraction: number, ledgers_committed: number, ledgers_anchored: number, ledgers_per_second: number, seconds_left: number,
 *   limit?: string, transactions: number, leases_lost: number, segments_redone: number, segments_under_replicated: number}} Progress
 * @typedef {{state: string, watermark: number, target: number, tip_age_seconds: number, unavailable_ranges: LedgerRange[],
 *   header_hash: string, state_hash: string, content_digest: string, errors: Problem[], mirrors: MirrorStatus[],
 *   workers: WorkerStatus[], stores: StoreStatus[], identity: {engine: string, network_passphrase: string, segment_ledgers: number},
 *   replicas: number, leader: string, epoch: number, following: boolean, progress: Progress, ranges: RangeStatus[], halt?: Halt,
 *   lag_ledgers: number | null, tip_evidence_age_seconds: number | null, lost_leases: LostLease[] | null,
 *   coordinators: {name: string, version: string, connected: boolean}[] | null, synced_ledger: number | null, voters: string[],
 *   zones: {name: string, survives_loss: boolean, risks: string[]}[] | null,
 *   clone?: {sources: string[], source_ledger: number, source_syncing: boolean, bytes_per_second: number},
 *   provenance: {range: LedgerRange, method: string, cloned_from?: string, meta_proven_by?: string, pending_merges_proven_by?: string}[] | null}} NodeStatus
 * @typedef {{time: string, watermark: number, target: number, ledgers_committed: number, ledgers_per_second: number}} Sample
 */

// The token lasts as long as the browser tab.
const tokenKey = "ledgersync.token";
/** Whether a request has had status 403 since the token was entered. */
let isTokenInsufficient = false;
/** The time of the last turn that waitForTurn has given out. */
let lastTurnTime = 0;

/**
 * The node may search 20 s for a page of a statement, after a wait for memory and before a last read of 10 s each.
 * @param {string} path
 */
function getTimeoutMs(path) {
  return /\/statement(\?|$)/.test(path) ? 45_000 : 15_000;
}

/** @type {Record<string, string>} What the page calls the parameters with which the node starts its messages. */
const parameterLabels = { from: "From", from_time: "From", to: "To", to_time: "To", at: "The time", ledger: "The ledger", asset: "Asset", memo: "Memo" };

/** A reply with a status other than 200. */
class ReplyError extends Error {
  /**
   * @param {number} statusCode
   * @param {string} message
   */
  constructor(statusCode, message) {
    super(message.replace(/^\w+(?= is ")/, (name) => parameterLabels[name] ?? name));
    this.statusCode = statusCode;
  }
}

/**
 * Resolves intervalMs after the previous caller's turn.
 * @param {number} intervalMs
 */
function waitForTurn(intervalMs) {
  lastTurnTime = Math.max(lastTurnTime, Date.now()) + intervalMs;
  return new Promise((resolve) => setTimeout(resolve, lastTurnTime - Date.now()));
}

/**
 * Repeats a request while it exceeds the limits of the token. All requests then take turns, so that the polls cannot starve a lookup.
 * @param {string} path relative to the page, so that a proxy may add a prefix
 * @param {AbortSignal} [signal]
 * @returns {Promise<Response>} with status 429 only if the limits outlast the timeout
 */
async function fetchWithinLimits(path, signal) {
  if (lastTurnTime > Date.now()) await waitForTurn(1000);
  for (;;) {
    const token = sessionStorage.getItem(tokenKey);
    // The base leaves out credentials of the page's URL, which fetch refuses.
    const response = await fetch(new URL(path, location.origin + location.pathname), { headers: token ? { Authorization: `Bearer ${token}` } : {}, signal });
    if (response.status !== 429) return response;
    const refusal = new Response(await response.blob(), response);
    const delayMs = 1000 * (Number(response.headers.get("Retry-After")) || 1);
    if (delayMs >= getTimeoutMs(path)) return refusal;
    await waitForTurn(delayMs);
    if (signal?.aborted) return refusal;
  }
}

/**
 * Reads the reply to a request. A failure of the browser's own gets a message for the reader.
 * @template Result
 * @param {string} path
 * @param {(response: Response) => Promise<Result>} readBody
 * @param {AbortSignal} [signal]
 */
async function sendRequest(path, readBody, signal) {
  try {
    const response = await fetchWithinLimits(path, signal);
    if (response.ok) return await readBody(response);
    isTokenInsufficient ||= response.status === 403;
    const body = await response.json().catch(() => ({}));
    throw new ReplyError(response.status, body.message ?? `The server answered with HTTP status ${response.status}.`);
  } catch (error) {
    if (error instanceof ReplyError) throw error;
    throw new Error(signal?.aborted ? `The node did not answer within ${getTimeoutMs(path) / 1000} s.`
      : error instanceof SyntaxError ? "The reply is not from the node; a proxy may have replaced it." : "The connection to the node failed.");
  }
}

/**
 * @param {string} path
 * @param {AbortSignal} [signal] ends a request whose reply is no longer needed
 */
function fetchJSON(path, signal) {
  return sendRequest(path, (response) => response.json(), AbortSignal.any([AbortSignal.timeout(getTimeoutMs(path)), ...(signal ? [signal] : [])]));
}

/**
 * Calls request with parameters and, if the node has no ledger meta, again without those that ask for movements.
 * @template Result
 * @param {Lookup} parameters
 * @param {(parameters: Lookup) => Promise<Result>} request
 */
function requestOptionalMovements(parameters, request) {
  return request(parameters).catch((error) => {
    if (!(error instanceof ReplyError && error.message.includes("needs ledger meta"))) throw error;
    return request({ ...parameters, movements: "", account: "" });
  });
}

/** @param {BeforeUnloadEvent} event */
function confirmUnload(event) {
  if (getElement("downloads").querySelector(".running")) event.preventDefault();
}

/**
 * Saves a reply under the server's file name once all of it has arrived. A plain link could not send the token.
 * The progress, and a failure until it is dismissed, stay in view whatever else the page shows.
 * @param {string} description
 * @param {() => Promise<{path: string, notes: Content[], nameSuffix?: string}>} prepareRequest its notes are shown after a success
 * @param {string} [defaultName] for a reply without a file name
 */
async function downloadFile(description, prepareRequest, defaultName = "") {
  const notice = getElement("downloads").appendChild(createElement("div", "card running", `${description} is downloading…`));
  /** @type {(className: string, outcome: string, details: Content[]) => void} */
  const showOutcome = (className, outcome, details) => {
    const dismissal = createElement("button", "", "Dismiss");
    dismissal.addEventListener("click", () => dismissal.parentElement?.remove());
    notice.replaceWith(createElement("div", `card ${className}`, createElement("p", "", `${description} ${outcome}.`), ...details, dismissal));
  };
  try {
    const { path, notes, nameSuffix = "" } = await prepareRequest();
    const [content, disposition] = await sendRequest(path,
      async (response) => /** @type {const} */ ([await response.blob(), response.headers.get("Content-Disposition") ?? ""]));
    const href = URL.createObjectURL(content);
    const name = /filename="([^"]+)"/.exec(disposition)?.[1] ?? defaultName;
    Object.assign(document.createElement("a"), { href, download: name.replace(/(?=\.\w+$)/, nameSuffix) }).click();
    URL.revokeObjectURL(href);
    if (notes.length > 0) showOutcome("warning", "was downloaded", notes);
    else notice.remove();
  } catch (error) {
    showOutcome("failure", "was not downloaded", [createFailure(error)]);
  }
}
