// The client of /v1/ and the types of its replies.

/**
 * @typedef {{first: number, last: number}} LedgerRange
 * @typedef {LedgerRange & {state: string}} RangeStatus
 * @typedef {{kind: string, range: LedgerRange, loading: boolean, replayed: number}} Lease
 * @typedef {{name: string, leases: Lease[]}} WorkerStatus
 * @typedef {{url: string, requests: number, bytes_fetched: number, bytes_per_second: number, transient_errors: number,
 *   rejected_count: number, rejected_files: {path: string, reason: string}[] | null, last_error?: string}} MirrorStatus
 * @typedef {{name: string, address: string, connected: boolean, draining: boolean, disk_full: boolean, segments: number,
 *   stored_bytes: number, free_bytes: number}} StoreStatus
 * @typedef {{path: string, range: LedgerRange, mirrors: {url: string, kind: string, reason: string}[] | null}} FileFailure
 * @typedef {{cause: string, message: string, boundary: number, settled: boolean, file?: FileFailure}} Halt
 * @typedef {{party: string, source?: string, message: string, range?: LedgerRange, time: string}} Problem
 * @typedef {{fraction: number, ledgers_committed: number, ledgers_anchored: number, ledgers_per_second: number, seconds_left: number,
 *   transactions: number, leases_lost: number, segments_redone: number, segments_under_replicated: number}} Progress
 * @typedef {{state: string, watermark: number, target: number, tip_age_seconds: number, unavailable_ranges: LedgerRange[],
 *   header_hash: string, state_hash: string, content_digest: string, errors: Problem[], mirrors: MirrorStatus[],
 *   workers: WorkerStatus[], stores: StoreStatus[], identity: {engine: string, network_passphrase: string, segment_ledgers: number},
 *   replicas: number, leader: string, epoch: number, following: boolean, progress: Progress, ranges: RangeStatus[], halt?: Halt}} NodeStatus
 * @typedef {{time: string, watermark: number, target: number, ledgers_committed: number, ledgers_per_second: number}} Sample
 */

// The token lasts as long as the browser tab.
const tokenKey = "ledgersync.token";
const requestTimeoutMs = 15_000;

/** A reply with a status other than 200. */
class ReplyError extends Error {
  /**
   * @param {number} statusCode
   * @param {string} message
   */
  constructor(statusCode, message) {
    super(message);
    this.statusCode = statusCode;
  }
}

/**
 * @param {string} path relative to the page, so that a proxy may add a prefix
 * @param {AbortSignal} [signal]
 */
async function sendRequest(path, signal) {
  const token = sessionStorage.getItem(tokenKey);
  // The base leaves out credentials of the page's URL, which fetch refuses.
  const response = await fetch(new URL(path, location.origin + location.pathname), { headers: token ? { Authorization: `Bearer ${token}` } : {}, signal });
  if (!response.ok) {
    const body = await response.json().catch(() => ({}));
    throw new ReplyError(response.status, body.message ?? `HTTP status ${response.status}`);
  }
  return response;
}

/** @param {string} path */
async function fetchJSON(path) {
  return (await sendRequest(path, AbortSignal.timeout(requestTimeoutMs))).json();
}
