// Decides which ledger a lookup is as of, and says where the node's history ends.

/**
 * @typedef {{ledger: number, closed_at: string | null, following: boolean, warning: string | null}} Watermark
 * @typedef {Watermark | Error} Coverage It is read before the requests of a lookup, which therefore cover at least its ledger.
 */

/** @returns {Promise<Coverage>} */
function fetchCoverage() {
  return fetchJSON("v1/watermark").catch((error) => error);
}

/**
 * The notice belongs to its result, and so does not change when the node catches up.
 * @param {Coverage} coverage
 */
function createCoverageNotice(coverage) {
  if (coverage instanceof Error) return createElement("p", "coverage colored warning", "It is unknown where the node's history ends, and whether the node is behind.");
  const { ledger, closed_at: closedAt, following, warning } = coverage;
  const end = `history ends at ledger ${formatCount(ledger)}${closedAt ? `, closed ${formatUTCTime(closedAt)}` : ""}.`;
  if (warning) return createElement("p", "coverage colored warning", `${warning} Its ${end} Anything later is missing here.`);
  return createElement("p", "coverage muted", following ? `As of this lookup, the node's ${end}` : `The node does not follow a network. Its ${end}`);
}

/**
 * @param {Lookup} lookup
 * @param {(at: string) => void} show takes the text of the field
 */
function createAtForm(lookup, show) {
  const form = createForm("at-form", lookup, [["at", "As of", "latest, a ledger or 2024-12-31"]], { Show: () => show(normalizeInput(form.querySelector("input")?.value ?? "")) });
  return form;
}

/**
 * Returns the ledger that text selects. On a current node, a later time such as the end of today selects the watermark, with a note.
 * @param {Coverage} coverage
 * @param {string} [text] a ledger number, a date, a time, "latest" or nothing
 * @returns {Promise<{ledger: number, time?: string, notes: HTMLElement[]}>} time is text, if the node has resolved it as a time
 */
async function resolveLedger(coverage, text = "") {
  if (isLedgerNumber(text)) return { ledger: Number(text.replaceAll(",", "")), notes: [] };
  let notSynced;
  if (!/^(latest)?$/i.test(text)) {
    try {
      return { ledger: (await fetchJSON(`v1/ledgers?${formatQuery({ at: text })}`)).sequence, time: text, notes: [] };
    } catch (error) {
      if (!(error instanceof ReplyError && error.statusCode === 409)) throw error;
      notSynced = error;
    }
  }
  if (coverage instanceof Error) throw coverage;
  if (coverage.ledger === 0) throw new Error("No ledger is synced yet.");
  if (notSynced && coverage.warning) throw new Error(`The node's history does not reach ${text}.`);
  const note = `The node's history does not reach ${text}, so this is as of its latest ledger, ${formatCount(coverage.ledger)}.`;
  return { ledger: coverage.ledger, notes: notSynced ? [createElement("p", "colored warning", note)] : [] };
}
