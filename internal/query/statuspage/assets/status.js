// Renders each section of the status.

// Above this count a worker is a meter without a name.
const maxNamedWorkers = 35;
/** @type {Record<string, string>} */
const limitNames = { mirrors: "the mirrors", clone_source: "the clone source", workers: "the workers", store_network: "the stores' network", store_disk: "the stores' disks" };
const nameCollator = new Intl.Collator("en", { numeric: true });

/**
 * @param {string} id
 * @param {Record<string, number>} counts by class name
 */
function renderLegend(id, counts) {
  setContent(id, ...Object.entries(counts).map(([name, count]) => createElement("span", name, `${name} ${formatCount(count)}`)));
}

/**
 * Returns a local time of day, with its date unless that is today.
 * @param {number} secondsLeft
 */
function formatEndTime(secondsLeft) {
  const end = new Date(Date.now() + 1000 * secondsLeft);
  const date = end.toDateString() === new Date().toDateString() ? "" : ` on ${end.toLocaleDateString("en-GB", { dateStyle: "medium" })}`;
  return formatClockTime(end.getTime()).slice(0, 5) + date;
}

/**
 * Returns why the time left is unknown.
 * @param {NodeStatus} node
 */
function explainMissingEstimate({ halt, state, workers, mirrors, clone, lag_ledgers: lag }) {
  const leases = workers.flatMap((worker) => worker.leases);
  if (halt) return "the sync cannot finish";
  if (state !== "syncing" && state !== "synced") return state;
  if (workers.length === 0) return "no worker is connected";
  if (lag === null) return "the tip of the network is unknown";
  if (state === "synced") return "the node is not keeping up with the network";
  if (!clone && mirrors.length > 0 && mirrors.every((mirror) => mirror.failing_since)) return "every mirror is failing";
  if (leases.length > 0 && leases.every((lease) => lease.loading)) return "the workers are loading their snapshots";
  return "an estimate needs more measured progress";
}

/**
 * @param {NodeStatus} node
 * @param {boolean} isCurrent whether it is synced, and known to be at the tip
 */
function renderFigures(node, isCurrent) {
  const { progress } = node;
  const isSynced = node.state === "synced";
  const mirrorRate = node.mirrors.reduce((sum, mirror) => sum + mirror.bytes_per_second, 0);
  const inflow = node.clone
    ? `${formatBytes(node.clone.bytes_per_second)}/s from ${node.clone.sources.join(" and ")}${node.clone.source_syncing ? ", which is still syncing" : ""}`
    : `${formatBytes(mirrorRate)}/s from mirrors`;
  const anchored = progress.ledgers_anchored + 64 < node.target ? `${formatCount(progress.ledgers_anchored)} anchored` : "";
  const hasEstimate = progress.seconds_left > 0 && !isSynced && !node.halt;
  const hasRate = progress.ledgers_per_second > 0 || isSynced;
  const lastLost = node.lost_leases?.at(-1);
  const evidence = node.tip_evidence_age_seconds === null ? "the network has not answered" : `the network last answered ${formatDuration(node.tip_evidence_age_seconds)} ago`;
  /** @type {[string, string, string][]} */
  const figures = [
    ["Watermark", formatCount(node.watermark), `of ${formatCount(node.target)} ledgers`],
    ["Work done", `${(isSynced ? 100 : Math.floor(1000 * progress.fraction) / 10).toFixed(1)}%`, anchored || `${formatCount(progress.ledgers_committed)} committed`],
    ["Ledgers a second", hasRate ? compactFormat.format(Math.round(10 * progress.ledgers_per_second) / 10) : "unknown",
      `${inflow}${progress.limit ? `; limited by ${limitNames[progress.limit] ?? progress.limit}` : ""}`],
    ["Time left", hasEstimate ? formatDuration(progress.seconds_left) : isCurrent ? "none" : "unknown",
      hasEstimate ? `until about ${formatEndTime(progress.seconds_left)}` : isCurrent ? node.state : explainMissingEstimate(node)],
    [node.following ? "Behind the tip" : "Behind the target", node.lag_ledgers === null ? "unknown" : formatCount(node.lag_ledgers),
      node.lag_ledgers === null ? evidence : node.following && isSynced ? `ledgers; tip age ${formatDuration(node.tip_age_seconds)}` : "ledgers"],
    ["Leases lost", formatCount(progress.leases_lost),
      `${lastLost ? `last: ${lastLost.worker} at ${formatClockTime(lastLost.time)}; ` : ""}segments redone: ${formatCount(progress.segments_redone)}`],
  ];
  setContent("figures", ...figures.map(([name, value, detail]) =>
    createElement("div", "card", createElement("p", "muted", name), createElement("strong", "", value), createElement("p", "muted", detail))));
}

/**
 * @param {Halt} halt
 * @returns {Content[][]} the steps that end the halt
 */
function listRemedies(halt) {
  const addMeta = ["Give ", createCode("--meta-source"), " with a data lake or a Stellar RPC endpoint. The node then proves this ledger's meta and goes on."];
  if (halt.cause === "unsupported") return [addMeta, ["If the message asks for it, upgrade ledgersync. A new node with ", createCode("--engine none"), " needs no meta."]];
  if (halt.cause === "other_digest") return [["Restart with the watermark and content digest of an audit report, or without ", createCode("--content-digest"), "."]];
  if (halt.cause === "diverged") {
    return [["Replay of proven input gave another hash than the network's, which another mirror cannot fix. Report it with the message above."], addMeta];
  }
  if (halt.file?.mirrors?.every(({ kind }) => kind === "transient")) {
    return [["No mirror has answered, so the file may well be intact. Check the mirrors and the network path to them. The sync resumes by itself."]];
  }
  return [
    ["Find another archive of this network, or one good copy of the file. Put a single file under its archive path in a directory that every worker can read."],
    ["Run ", createCode("ledgersync mirror add --config FILE URL_OR_DIRECTORY"), ", with ", createCode("--data DIR"), " in place of ", createCode("--config FILE"), " for sync."],
    ["The sync resumes by itself, also when a mirror is repaired. Ledgers up to the watermark stay available."],
  ];
}

/** @param {NodeStatus} node */
function renderAlerts({ halt, unavailable_ranges: unavailable, errors }) {
  // An error without a process concerns the whole node, such as mirrors, a network or a coordinator that do not answer.
  const alerts = errors.filter(({ party, source, range, message }) => ["mirror", "clone_source", "trust_source", "cluster"].includes(party) && !source && !range && message !== halt?.message);
  getElement("alerts").hidden = alerts.length === 0;
  setContent("alerts", ...alerts.map(({ time, message }) => createElement("p", "", createElement("strong", "", `Since ${formatClockTime(time)}: `), message)));
  getElement("halt").hidden = !halt;
  if (halt) {
    const { file } = halt;
    setContent("halt", createElement("h2", "", `The watermark cannot pass ledger ${formatCount(halt.boundary)}`),
      ...(file ? [
        createElement("p", "", "No mirror has a good copy of ", createCode(file.path), file.range.first > 0 ? ` (ledgers ${formatRange(file.range)}).` : "."),
        createTable(["Mirror", "Answer", "Reason"], (file.mirrors ?? []).map(({ url, kind, reason }) => [url, kind, reason])),
      ] : [createElement("p", "", halt.message)]),
      createElement("h3", "", "What to do"), createElement("ol", "", ...listRemedies(halt).map((step) => createElement("li", "", ...step))));
  }
  getElement("repair").hidden = unavailable.length === 0;
  const listed = unavailable.slice(0, 5).map(formatRange).join("; ") + (unavailable.length > 5 ? ` and ${formatCount(unavailable.length - 5)} more ranges` : "");
  setContent("repair", createElement("h2", "", "Stitched ledgers are unavailable"), createElement("p", "",
    `No connected store holds ledgers ${listed}. Restart the disconnected stores, or keep workers running so that these ranges are replayed.`));
}

/** @param {MirrorStatus} mirror */
function createMirrorCondition(mirror) {
  if (mirror.failing_since) return createElement("span", "colored failure", `failing since ${formatClockTime(mirror.failing_since)}`);
  return mirror.rejected_count > 0 ? createElement("span", "colored warning", "bad or missing files") : createElement("span", "colored ok", "ok");
}

/** @param {MirrorStatus} mirror */
function formatMirrorCaps({ max_mbit_s: megabits, max_concurrency: concurrency }) {
  return [...(megabits ? [`${megabits} Mbit/s`] : []), ...(concurrency ? [`${concurrency} requests`] : [])].join(", ") || "none";
}

/** @param {NodeStatus} node */
function renderMirrors({ mirrors }) {
  const highestRate = Math.max(1, ...mirrors.map((mirror) => mirror.bytes_per_second));
  setContent("mirrors", createTable(["URL", "Condition", "Cap", ">Speed", "", ">Fetched", ">Requests", ">Transient errors", ">Rejected files"], mirrors.map((mirror) => [
    createElement("div", "", mirror.url, ...(mirror.failing_since && mirror.last_error ? [createElement("p", "muted", mirror.last_error)] : [])),
    createMirrorCondition(mirror), formatMirrorCaps(mirror),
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
function renderWorkers({ workers, lost_leases: lost }) {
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
  getElement("lost-details").hidden = !lost?.length;
  setContent("lost", createTable(["Time", "Worker", "Lease", "Ledgers"], (lost ?? []).toReversed().map(({ time, worker, kind, range }) =>
    [formatUTCTime(time), worker, kind, formatRange(range)])));
  setContent("leases", createTable(["Worker", "Lease", "Ledgers", ">Last ledger"], workers.flatMap(({ name, leases }) =>
    (leases.length === 0 ? [[name, "idle", "", ""]] : leases.map((lease) => [name, ...describeLease(lease)])))));
}

/** @param {NodeStatus} node */
function renderStores({ stores, replicas, progress }) {
  const count = progress.segments_under_replicated;
  setContent("replicas", `${replicas} ${replicas === 1 ? "replica" : "replicas"} of each segment`,
    createElement("span", count > 0 ? "colored warning" : "colored ok", count > 0 ? `${formatCount(count)} under-replicated` : "all replicated"));
  setContent("stores", createTable(["Name", "Condition", ">Segments", ">Stored", ">Free"], stores.map((store) => {
    const [className, condition] = !store.connected ? ["failure", "disconnected"] : store.waiting ? ["warning", "waiting to join"] : store.draining ? ["draining", "draining"]
      : store.disk_blocked ? ["failure", "disk blocked"] : store.disk_full ? ["failure", "disk full"]
      : store.unindexed_segments ? ["warning", `indexing ${formatCount(store.unindexed_segments)} segments`] : ["ok", "ok"];
    return [store.name, createElement("span", `colored ${className}`, condition), formatCount(store.segments), formatBytes(store.stored_bytes), formatBytes(store.free_bytes)];
  })));
}

/** @param {NodeStatus} node */
function renderCoordinators({ coordinators, leader, zones }) {
  setContent("zones", ...(zones ?? []).map(({ name, survives_loss: survivesLoss, risks }) => survivesLoss
    ? createElement("span", "ok", `survives the loss of ${name}`)
    : createElement("span", "colored warning", `would not survive the loss of ${name}: ${risks.join("; ")}`)));
  setContent("coordinators", ...(coordinators ?? []).map(({ name, connected }) =>
    createElement("span", connected ? "ok" : "colored failure", `${name} ${name === leader ? "leading" : connected ? "ok" : "disconnected"}`)));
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
 * Returns the node's state, or a more exact name for it.
 * @param {NodeStatus} node
 * @param {string | null} warning
 */
function getStateName({ state, clone, lag_ledgers: lag }, warning) {
  if (state === "synced") return lag === null ? "unconfirmed" : warning ? "behind" : state;
  return clone && state === "syncing" ? "cloning" : state;
}

/**
 * @param {NodeStatus} node
 * @param {Sample[]} samples
 * @param {string | null} warning that of the watermark
 */
function renderNode(node, samples, warning) {
  const stateName = getStateName(node, warning);
  renderState(stateName);
  setContent("identity", `${node.identity.network_passphrase} · engine ${node.identity.engine} · leader ${node.leader}, epoch ${node.epoch}`);
  renderAlerts(node);
  renderFigures(node, stateName === "synced");
  renderHistory(node, samples);
  renderMirrors(node);
  renderWorkers(node);
  renderStores(node);
  renderCoordinators(node);
  const problems = node.errors.filter((problem) => problem.message !== node.halt?.message);
  getElement("errors-card").hidden = problems.length === 0;
  setContent("errors", createTable(["Time", "Party", "Process", "Message"], problems.map((problem) => [
    formatClockTime(problem.time), problem.party, problem.source ?? "", problem.message + (problem.range ? ` (ledgers ${formatRange(problem.range)})` : ""),
  ])));
  const hasUnprovenMeta = node.provenance?.some((run) => run.meta_proven_by === "trusted_from_source");
  const digest = createElement("span", "", createCode(node.content_digest), ...(hasUnprovenMeta ? [" ", createElement("span", "colored warning", "cloned, meta not proven")] : []));
  setContent("hashes", createFieldList([
    ["Header hash", createCode(node.header_hash)], ["State hash", createCode(node.state_hash)], ["Content digest", digest],
  ]));
  setContent("provenance", createTable(["Ledgers", "Closed by", "Cloned from", "Not proven"], (node.provenance ?? []).map((run) => {
    const unproven = [[run.meta_proven_by, "meta"], [run.pending_merges_proven_by, "pending merges"]].filter(([proof]) => proof === "trusted_from_source");
    return [formatRange(run.range), formatLabel(run.method), run.cloned_from ?? "", unproven.map(([, name]) => name).join(", ")];
  })));
}
