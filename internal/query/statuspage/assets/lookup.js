// Looks up a ledger, a transaction or an account. The URL's fragment holds the
// lookup, so that it can be shared and the browser's Back button returns to the one before.

// A new lookup aborts the one before.
let lookupController = new AbortController();
/** @type {string | undefined} The key of the lookup that is shown. */
let shownKey;

/** @param {Lookup} lookup */
function openLookup(lookup) {
  const fragment = `#${formatQuery(lookup)}`;
  // A secret key must stay out of the browser's history.
  if (location.hash === fragment || isSecretKey(lookup.q ?? "")) showLookup(lookup);
  else location.hash = fragment;
}

/**
 * Returns the ledger that text selects. On a synced node, a later time such as the end of today selects the watermark, with a note.
 * @param {string} [text] a ledger number, a date, a time, "latest" or nothing
 * @returns {Promise<{ledger: number, time?: string, notes: HTMLElement[]}>} time is text, if the node has resolved it as a time
 */
async function resolveLedger(text = "") {
  if (isLedgerNumber(text)) return { ledger: Number(text.replaceAll(",", "")), notes: [] };
  let notSynced;
  if (!/^(latest)?$/i.test(text)) {
    try {
      return { ledger: (await fetchJSON(`v1/ledgers?${formatQuery({ at: text })}`)).sequence, time: text, notes: [] };
    } catch (error) {
      if (!(error instanceof ReplyError && error.statusCode === 409)) throw new Error(formatError(error).replace(/^at is /, "The time is "));
      notSynced = error;
    }
  }
  const { watermark, state } = await fetchJSON("v1/status");
  if (watermark === 0 || (notSynced && state !== "synced")) throw notSynced ?? new Error("No ledger is synced yet.");
  const note = `The node's history does not reach ${text}, so this is as of its latest ledger, ${formatCount(watermark)}.`;
  return { ledger: watermark, notes: notSynced ? [createElement("p", "colored warning", note)] : [] };
}

/**
 * @param {string} key see resolveLedger
 * @param {Lookup} lookup
 */
async function describeLedger(key, lookup) {
  const { ledger: sequence, notes } = await resolveLedger(key);
  const [ledger, transactions] = await Promise.all([
    fetchJSON(`v1/ledgers/${sequence}`), describeTransactionPage(`v1/ledgers/${sequence}/transactions`, {}, { ...lookup, q: String(sequence) }),
  ]);
  const links = [...(sequence > 1 ? [createLink("Previous ledger", { q: String(sequence - 1) })] : []), createLink("Next ledger", { q: String(sequence + 1) })];
  for (const link of links) link.dataset.focus = link.innerText;
  return [
    ...notes, createFieldList([
      ["Sequence", formatCount(sequence)], ["Hash", createCode(ledger.hash)], ["Closed", formatCloseTime(ledger.closed_at, sequence)],
      ["Transactions", formatCount(ledger.transaction_count)], ["Content digest", createCode(ledger.content_digest)],
    ]),
    createElement("nav", "", ...links), createElement("div", "results", ...transactions), createXDRDetails(ledger),
  ];
}

/**
 * @param {Lookup} lookup
 * @returns {Promise<[string, Content[]]>} the heading and the content
 */
async function describeLookup(lookup) {
  const { kind, key } = parseLookupKey(lookup.q ?? "");
  if (kind === "ledger") return ["Ledger", await describeLedger(key, lookup)];
  if (kind === "account") return ["Account", await describeAccount(key, lookup)];
  const transaction = await requestOptionalMovements({ account: lookup.account }, (parameters) => fetchJSON(`v1/transactions/${key}?${formatQuery(parameters)}`));
  return ["Transaction", describeTransaction(transaction, lookup.account)];
}

/**
 * Replaces the lookup's card. The focus passes to the first control with the same data-focus, or else to the heading.
 * @param {string} heading
 * @param {Content[]} content
 * @param {string} [focusName] the data-focus of the control that opened the lookup, which the card may no longer have
 */
function renderLookup(heading, content, focusName) {
  const [card, previous] = [getElement("lookup"), document.activeElement];
  const hadFocus = card.contains(previous);
  const title = Object.assign(createElement("h2", "", heading, createLink("Close", {})), { tabIndex: -1 });
  card.replaceChildren(title, createElement("div", "", ...content));
  const control = hadFocus ? card.querySelector(`[data-focus="${previous?.getAttribute("data-focus") ?? focusName}"]`) : null;
  if (hadFocus) (control instanceof HTMLElement ? control : title).focus({ preventScroll: true });
  // The user may have gone on typing.
  if (previous instanceof HTMLInputElement && control instanceof HTMLInputElement && previous.value !== previous.defaultValue) control.value = previous.value;
  const target = control?.closest(".results, #statement-form") ?? card;
  target.scrollIntoView({ block: target !== card || card.getBoundingClientRect().top < 0 ? "start" : "nearest" });
}

/** @param {Lookup} lookup by default that of the URL's fragment, which may have none */
async function showLookup(lookup = Object.fromEntries(new URLSearchParams(location.hash.slice(1)))) {
  lookupController.abort();
  const { signal } = (lookupController = new AbortController());
  const [card, focusName] = [getElement("lookup"), document.activeElement?.getAttribute("data-focus") ?? undefined];
  /** @type {HTMLInputElement} */ (getElement("lookup-input")).value = lookup.q ?? "";
  card.hidden = !lookup.q;
  for (const input of card.querySelectorAll("input")) input.defaultValue = input.value; // renderLookup keeps only what is typed from now on
  // Another page of the same lookup replaces the last only when it has arrived.
  if (lookup.q !== shownKey) renderLookup("Lookup", ["Searching…"]);
  shownKey = lookup.q;
  if (card.hidden) return;
  card.ariaBusy = "true";
  const [heading, content] = await describeLookup(lookup).catch((error) => /** @type {[string, Content[]]} */ (["Lookup", [createFailure(error)]]));
  if (signal.aborted) return;
  card.ariaBusy = "false";
  renderLookup(heading, content, focusName);
}
