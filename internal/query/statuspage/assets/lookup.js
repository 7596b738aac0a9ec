// Looks up a ledger, a transaction, an address or an asset. The URL's fragment holds the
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
 * @param {string} key see resolveLedger
 * @param {Lookup} lookup
 * @param {Coverage} coverage
 */
async function describeLedger(key, lookup, coverage) {
  const { ledger: sequence, notes } = await resolveLedger(coverage, key);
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
 * @param {string} hash
 * @param {string} [account] whose movements to add
 * @returns {Promise<Transaction>}
 */
function fetchTransaction(hash, account) {
  return requestOptionalMovements({ account }, (parameters) => fetchJSON(`v1/transactions/${hash}?${formatQuery(parameters)}`)).catch((error) => {
    if (!(error instanceof ReplyError && error.statusCode === 404)) throw error;
    throw new Error(`${error.message}. Only transactions are searched by hash. Look up a ledger by its number or time, `
      + "and a pool by giving its ID as the Asset of an account that holds its shares.");
  });
}

/**
 * @param {Lookup} lookup
 * @param {Coverage} coverage
 * @returns {Promise<[string, Content[]]>} the heading and the content
 */
async function describeLookup(lookup, coverage) {
  const { kind, key } = parseLookupKey(lookup.q ?? "");
  if (kind === "ledger") return ["Ledger", await describeLedger(key, lookup, coverage)];
  if (kind === "account") return [key.startsWith("C") ? "Contract" : "Account", await describeAccount(key, lookup, coverage)];
  if (kind === "asset") return ["Asset", await describeAtLedger(key, lookup, coverage, (ledger) => describeAsset(key, lookup, ledger))];
  if (kind === "claimable_balance") return ["Claimable balance", await describeAtLedger(key, lookup, coverage, (ledger) => describeClaimableBalance(key, ledger))];
  return ["Transaction", describeTransaction(await fetchTransaction(key, lookup.account), lookup.account)];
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
  if (previous instanceof HTMLInputElement && control instanceof HTMLInputElement && previous.value !== previous.defaultValue) {
    control.value = previous.value;
    control.dispatchEvent(new Event("input"));
  }
  const target = control?.closest(".results, #statement-form") ?? card;
  target.scrollIntoView({ block: target !== card || card.getBoundingClientRect().top < 0 ? "start" : "nearest" });
}

/** @param {string | null} href */
function listLookupLinks(href) {
  return [...getElement("lookup").querySelectorAll("a")].filter((link) => link.getAttribute("href") === href);
}

/**
 * Records a followed link in the browser's history entry, for restorePosition.
 * @param {MouseEvent} event
 */
function savePosition({ target }) {
  const link = target instanceof Element ? target.closest("a") : null;
  const href = link?.getAttribute("href");
  if (link && href) history.replaceState({ href, linkIndex: listLookupLinks(href).indexOf(link), top: link.getBoundingClientRect().top }, "");
}

/** After Back, focuses the link that was followed, at its former height in the window. */
function restorePosition() {
  if (!history.state) return;
  const { href, linkIndex, top } = history.state;
  history.replaceState(null, "");
  const link = listLookupLinks(href)[linkIndex];
  link?.focus({ preventScroll: true });
  if (link) scrollBy(0, link.getBoundingClientRect().top - top);
}

/** @param {Lookup} lookup */
async function showLookup(lookup = getCurrentLookup()) {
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
  const coverage = await fetchCoverage();
  if (signal.aborted) return;
  const [heading, content] = await describeLookup(lookup, coverage).catch((error) => /** @type {[string, Content[]]} */ (["Lookup", [createFailure(error)]]));
  if (signal.aborted) return;
  card.ariaBusy = "false";
  renderLookup(heading, [createCoverageNotice(coverage), ...content], focusName);
  restorePosition();
}
