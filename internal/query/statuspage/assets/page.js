// Polls the node and renders each section.

const pollIntervalMs = 1000;
// Above this count a worker is a meter without a name.
const maxNamedWorkers = 35;
const nameCollator = new Intl.Collator("en", { numeric: true });

/**
 * @param {string} id
 * @param {Record<string, number>} counts by class name
 */
function renderLegend(id, counts) {
  setContent(id, ...Object.entries(counts).map(([name, count]) => createElement("span", name, `${name} ${formatCount(count)}`)));
}

/** @param {NodeStatus} node */
function renderFigures(node) {
  const { progress } = node;
  const isSynced = node.state === "synced";
  const mirrorRate = node.mirrors.reduce((sum, mirror) => sum + mirror.bytes_per_second, 0);
  const anchored = progress.ledgers_anchored + 64 < node.target ? `${formatCount(progress.ledgers_anchored)} anchored` : "";
  const hasEstimate = progress.seconds_left > 0 && !isSynced;
  /** @type {[string, string, string][]} */
  const figures = [
    ["Watermark", formatCount(node.watermark), `of ${formatCount(node.target)} ledgers`],
    ["Work done", `${(isSynced ? 100 : Math.floor(1000 * progress.fraction) / 10).toFixed(1)}%`, anchored || `${formatCount(progress.ledgers_committed)} committed`],
    ["Ledgers a second", compactFormat.format(Math.round(10 * progress.ledgers_per_second) / 10), `${formatBytes(mirrorRate)}/s from mirrors`],
    ["Time left", hasEstimate ? formatDuration(progress.seconds_left) : isSynced ? "none" : "unknown",
      hasEstimate ? `until about ${formatClockTime(Date.now() + 1000 * progress.seconds_left).slice(0, 5)}` : node.state],
    [node.following ? "Behind the tip" : "Behind the target", formatCount(node.target - node.watermark),
      node.following && isSynced ? `ledgers; tip age ${formatDuration(node.tip_age_seconds)}` : "ledgers"],
    ["Leases lost", formatCount(progress.leases_lost), `segments redone: ${formatCount(progress.segments_redone)}`],
  ];
  setContent("figures", ...figures.map(([name, value, detail]) =>
    createElement("div", "card", createElement("p", "muted", name), createElement("strong", "", value), createElement("p", "muted", detail))));
}

/**
 * @param {Halt} halt
 * @returns {Content[][]} the steps that end the halt
 */
function listRemedies(halt) {
  if (halt.cause === "unsupported") {
    return [["The replay engine cannot execute this ledger. Upgrade ledgersync, or sync a new node with ", createCode("--engine none"), "."]];
  }
  if (halt.cause === "diverged") {
    return [
      ["Replay of proven input gave another hash than the network's, which another mirror cannot fix."],
      ["Report the ledger with the audit report. A new node with ", createCode("--engine none"), " stores this history without replay."],
    ];
  }
  return [
    ["Find another archive of this network, or one good copy of the file. Put a single file under its archive path in a directory that every worker can read."],
    ["Run ", createCode("ledgersync mirror add --config FILE URL_OR_DIRECTORY"), ", with ", createCode("--data DIR"), " in place of ", createCode("--config FILE"), " for sync."],
    ["The sync resumes by itself, also when a mirror is repaired. Ledgers up to the watermark stay available."],
  ];
}

/** @param {NodeStatus} node */
function renderAlerts({ halt, unavailable_ranges: unavailable }) {
  getElement("halt").hidden = !halt;
  if (halt) {
    const { file } = halt;
    setContent("halt", createElement("h2", "", `The watermark cannot pass ledger ${formatCount(halt.boundary)}`),
      ...(file ? [
        createElement("p", "", "No mirror has a good copy of ", createCode(file.path), file.range.first > 0 ? ` (ledgers ${formatRange(file.range)}).` : "."),
        createElement("div", "scroll", createTable(["Mirror", "Answer", "Reason"], (file.mirrors ?? []).map(({ url, kind, reason }) => [url, kind, reason]))),
      ] : [createElement("p", "", halt.message)]),
      createElement("h3", "", "What to do"), createElement("ol", "", ...listRemedies(halt).map((step) => createElement("li", "", ...step))));
  }
  getElement("repair").hidden = unavailable.length === 0;
  const listed = unavailable.slice(0, 5).map(formatRange).join("; ") + (unavailable.length > 5 ? ` and ${formatCount(unavailable.length - 5)} more ranges` : "");
  setContent("repair", createElement("h2", "", "Stitched ledgers are unavailable"), createElement("p", "",
    `No connected store holds ledgers ${listed}. Restart the disconnected stores, or keep workers running so that these ranges are replayed.`));
}

/** @param {NodeStatus} node */
function renderMirrors({ mirrors }) {
  const highestRate = Math.max(1, ...mirrors.map((mirror) => mirror.bytes_per_second));
  setContent("mirrors", createTable(["URL", ">Speed", "", ">Fetched", ">Requests", ">Transient errors", ">Rejected files"], mirrors.map((mirror) => [
    createElement("div", "", mirror.url, ...(mirror.last_error ? [createElement("p", "muted", `last error: ${mirror.last_error}`)] : [])),
    `${formatBytes(mirror.bytes_per_second)}/s`, createMeter("committed", mirror.bytes_per_second / highestRate), formatBytes(mirror.bytes_fetched),
    formatCount(mirror.requests), formatCount(mirror.transient_errors),
    createElement("span", mirror.rejected_count > 0 ? "colored failure" : "", formatCount(mirror.rejected_count)),
  ])));
  const rejected = mirrors.flatMap((mirror) => (mirror.rejected_files ?? []).toReversed().map((file) => [mirror.url, createCode(file.path), file.reason]));
  getElement("rejected-details").hidden = rejected.length === 0;
  setContent("rejected", createTable(["Mirror", "File", "Reason"], rejected));
}

/** @param {Lease} lease */
function describeLease(lease) {
  return [lease.kind, formatRange(lease.range), lease.loading ? "loading the snapshot" : formatCount(lease.replayed)];
}

/** @param {NodeStatus} node */
function renderWorkers({ workers }) {
  workers.sort((a, b) => nameCollator.compare(a.name, b.name));
  const counts = { running: 0, loading: 0, following: 0, idle: 0 };
  getElement("worker-grid").classList.toggle("dense", workers.length > maxNamedWorkers);
  setContent("worker-grid", ...workers.map(({ name, leases }) => {
    const chunk = leases.find((lease) => lease.kind !== "follow");
    const activity = chunk ? (chunk.loading ? "loading" : "running") : leases.length > 0 ? "following" : "idle";
    counts[activity]++;
    const fraction = chunk && !chunk.loading ? (chunk.replayed - chunk.range.first + 1) / (chunk.range.last - chunk.range.first + 1) : 1;
    const cell = createElement("div", "", createElement("span", "name", name), createMeter(activity, fraction));
    cell.title = [sanitizeText(name), ...leases.map((lease) => describeLease(lease).join(", "))].join("\n");
    return cell;
  }));
  renderLegend("worker-legend", counts);
  setContent("leases", createTable(["Worker", "Lease", "Ledgers", ">Position"], workers.flatMap(({ name, leases }) =>
    (leases.length === 0 ? [[name, "idle", "", ""]] : leases.map((lease) => [name, ...describeLease(lease)])))));
}

/** @param {NodeStatus} node */
function renderStores({ stores, replicas, progress }) {
  const count = progress.segments_under_replicated;
  setContent("replicas", `${replicas} ${replicas === 1 ? "replica" : "replicas"} of each segment`,
    createElement("span", count > 0 ? "colored warning" : "colored ok", count > 0 ? `${formatCount(count)} under-replicated` : "all replicated"));
  setContent("stores", createTable(["Name", "Condition", ">Segments", ">Stored", ">Free"], stores.map((store) => {
    const [className, condition] = !store.connected ? ["failure", "disconnected"] : store.draining ? ["draining", "draining"]
      : store.disk_full ? ["failure", "disk full"] : ["ok", "ok"];
    return [store.name, createElement("span", `colored ${className}`, condition), formatCount(store.segments), formatBytes(store.stored_bytes), formatBytes(store.free_bytes)];
  })));
}

/**
 * @param {NodeStatus} node
 * @param {Sample[]} samples
 */
function renderHistory(node, samples) {
  /** @type {Record<string, number>} */
  const ledgerCounts = { stitched: 0, committed: 0, running: 0, waiting: 0 };
  for (const range of [...node.ranges, ...node.unavailable_ranges.map((lost) => ({ ...lost, state: "unavailable" }))]) {
    ledgerCounts[range.state] = (ledgerCounts[range.state] ?? 0) + range.last - range.first + 1;
  }
  renderLegend("map-legend", ledgerCounts);
  drawMap(node);
  drawChart("watermark-chart", samples, {
    tip: (sample) => sample.target, committed: (sample) => sample.ledgers_committed, stitched: (sample) => sample.watermark,
  });
  drawChart("throughput-chart", samples, { committed: (sample) => sample.ledgers_per_second });
}

/** @param {string} state */
function renderState(state) {
  document.title = `${state} · ledgersync`;
  getElement("state").className = `badge ${state}`;
  setContent("state", state);
}

/**
 * @param {NodeStatus} node
 * @param {Sample[]} samples
 */
function renderNode(node, samples) {
  renderState(node.state);
  setContent("identity", `${node.identity.network_passphrase} · engine ${node.identity.engine} · leader ${node.leader}, epoch ${node.epoch}`);
  renderAlerts(node);
  renderFigures(node);
  renderHistory(node, samples);
  renderMirrors(node);
  renderWorkers(node);
  renderStores(node);
  const problems = node.errors.filter((problem) => problem.message !== node.halt?.message);
  getElement("errors-card").hidden = problems.length === 0;
  setContent("errors", createTable(["Time", "Party", "Process", "Message"], problems.map((problem) => [
    formatClockTime(problem.time), problem.party, problem.source ?? "", problem.message + (problem.range ? ` (ledgers ${formatRange(problem.range)})` : ""),
  ])));
  setContent("hashes", createFieldList([
    ["Header hash", createCode(node.header_hash)], ["State hash", createCode(node.state_hash)], ["Content digest", createCode(node.content_digest)],
  ]));
}

/** Reads and renders the status. After a failure the previous one stays, marked as stale. */
async function refreshPage() {
  try {
    const [node, timeline] = await Promise.all([fetchJSON("v1/status"), fetchJSON("v1/timeline")]);
    getElement("token-form").hidden = getElement("connection").hidden = true;
    getElement("node").hidden = false;
    getElement("node").classList.remove("stale");
    renderNode(node, timeline.samples);
  } catch (error) {
    const needsToken = error instanceof ReplyError && error.statusCode === 401;
    getElement("node").classList.add("stale");
    getElement("token-form").hidden = !needsToken;
    getElement("connection").hidden = needsToken;
    renderState(needsToken ? "locked" : "unavailable");
    if (needsToken && sessionStorage.getItem(tokenKey)) setContent("token-label", "The node refused this bearer token.");
    setContent("connection", `The status is unavailable; retrying. ${formatError(error)}`);
  }
}

async function pollStatus() {
  if (getElement("token-form").hidden) await refreshPage();
  setTimeout(pollStatus, pollIntervalMs);
}

async function downloadAuditReport() {
  try {
    const link = document.createElement("a");
    link.href = URL.createObjectURL(await (await sendRequest("v1/audit")).blob());
    link.download = "ledgersync-audit.json";
    link.click();
    URL.revokeObjectURL(link.href);
    setContent("audit-button", "Download the audit report");
  } catch (error) {
    setContent("audit-button", `Retry the download: ${formatError(error)}`);
  }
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

handleSubmit("lookup", showLookup);
handleSubmit("token", (token) => {
  // A header cannot hold other characters, and a stored token that fetch rejects would hide the form.
  sessionStorage.setItem(tokenKey, token.replace(/[^\x20-\x7e]/g, "?"));
  return refreshPage();
});
getElement("audit-button").addEventListener("click", downloadAuditReport);
for (const eventType of ["pointermove", "pointerdown"]) {
  getElement("map").addEventListener(eventType, ({ target }) => {
    if (target instanceof SVGElement && target.dataset.description) setContent("map-readout", target.dataset.description);
  });
}
pollStatus();
