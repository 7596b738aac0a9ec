// Shows an account or a contract: its balances, and its history, the movements that match a search, or one list of its state.

/**
 * @typedef {Record<string, unknown> & {asset_type: string, balance: string, is_authorized?: boolean}} Balance
 * @typedef {Movement & {ledger: number, closed_at: string, transaction_hash: string | null, balance: string | null, memo: string | null}} StatementRow
 */

// A lookup with one of these parameters lists movements in place of transactions.
const searchParameters = ["memo", "muxed_id", "asset", "from", "to", "movements"];
/** @type {Record<string, string>} The class of each type of other payment that has reached the account, or may have. */
const otherPaymentClasses = { claimed_balance: "ok", unattributed_contract_call: "warning" };

/**
 * @param {string} account
 * @param {Balance[]} balances those in the state, which has none of a token
 * @param {number} ledger
 */
function describeBalances(account, balances, ledger) {
  return [
    createElement("h3", "", "Balances after ledger ", createLookupLink(ledger), balances.length > 1 ? `, in ${formatCount(balances.length)} assets` : ""),
    balances.length === 0 ? createElement("p", "muted", "No XLM or issued asset.") : createElement("div", "scroll balances", createTable(["Asset", ">Balance"], balances.map((line) =>
      [createElement("span", "", createAsset(getAsset(line, "asset"), ledger), ...createFreezeNotice(line)), line.balance]))),
    createElement("p", "muted", "Its ", createStateLink("balances of tokens", { q: account, view: "tokens" }), " are listed separately."),
  ];
}

/**
 * Returns every asset that account has held within range: those of its statement's opening balances.
 * @param {string} account
 * @param {Lookup} range
 */
async function listStatementAssets(account, range) {
  /** @type {string[]} */
  const assets = [];
  for (let cursor = ""; ;) {
    /** @type {{movements: StatementRow[], next_cursor: string | null}} */
    const page = await fetchJSON(appendQuery(`v1/accounts/${account}/statement`, { ...range, cursor }));
    const opening = page.movements.filter((row) => row.type === "opening_balance");
    assets.push(...opening.map((row) => row.asset));
    if (opening.length < Math.max(page.movements.length, 1) || !page.next_cursor) return assets;
    cursor = page.next_cursor;
  }
}

/**
 * Returns the asset with code that account issues, in a list that is empty if it has no holder.
 * @param {string} account
 * @param {string} code
 * @param {number} ledger
 */
async function listOwnAsset(account, code, ledger) {
  const asset = `${code}:${account}`;
  const page = await fetchJSON(`v1/assets/${asset}/holders?ledger=${ledger}&limit=1`);
  return page.holders.length > 0 || page.next_cursor ? [asset] : [];
}

/**
 * Converts a search to a request for a statement, and its last ledger.
 * @param {string} account
 * @param {Lookup} search
 * @param {Coverage} coverage
 */
async function resolveSearch(account, { memo, muxed_id: muxedID, asset = "", from = "", to, at }, coverage) {
  const latest = /^latest$/i.test(from) ? await resolveLedger(coverage, at) : undefined;
  const { ledger, time, notes } = latest && !to ? latest : await resolveLedger(coverage, to || at);
  const start = latest ? { from: String(latest.ledger) } : isLedgerNumber(from) ? { from: from.replaceAll(",", "") } : { from_time: from };
  // Only by its times can the node tell a reversed range from one in which no ledger closed.
  const range = { ...start, ...(time ? { to_time: time } : { to: String(ledger) }) };
  const listAssets = async () => {
    const held = await listStatementAssets(account, range);
    return held.some((name) => name.startsWith(`${asset}:`)) || contractPattern.test(account) ? held : [...held, ...(await listOwnAsset(account, asset, ledger))];
  };
  return {
    path: `v1/accounts/${muxedID ? formatMuxedAddress(account, muxedID) : account}/statement${memo ? `?memo=${parseMemo(memo)}` : ""}`, ledger, notes,
    filters: { asset: await parseAsset(asset, listAssets), ...range },
  };
}

/**
 * @param {StatementRow[]} rows
 * @param {string} account
 * @param {boolean} isCredited false for other payments, which are no rows of the statement
 */
function createMovementTable(rows, account, isCredited) {
  const headings = ["Transaction", "Ledger", "Closed", "Type", ">Amount", "Asset", "Counterparty", "Memo", "Muxed ID", ...(isCredited ? [">Balance"] : [])];
  return createTable(headings, rows.map((row) => [
    row.transaction_hash ? createTransactionLink(row.transaction_hash, account) : "", createLookupLink(row.ledger), formatCloseTime(row.closed_at, row.ledger),
    createElement("span", isCredited ? "" : `colored ${otherPaymentClasses[row.type] ?? "failure"}`, formatLabel(row.type)), isCredited ? createAmount(row.amount) : row.amount ?? "unknown",
    row.asset ? createAsset(row.asset, row.ledger) : "", row.counterparty ? createParty(row.counterparty) : "",
    createMemo(row), row.muxed_id ?? "", ...(isCredited ? [row.balance ?? "none: the issuer"] : []),
  ]));
}

/**
 * @param {Lookup} lookup
 * @param {number} ledger the last that was searched
 * @param {boolean} isPartial true if the search has other pages
 */
function createNoMatchNotice(lookup, ledger, isPartial) {
  if (isPartial) return createElement("p", "colored warning", "This page has no movement.");
  const trimmedMemo = lookup.memo?.trim();
  const hint = lookup.memo === trimmedMemo ? [] : [" The memo starts or ends with white space. ", createLink("Search without it", { ...lookup, memo: trimmedMemo })];
  return createElement("p", "colored warning", `No match up to ledger ${formatCount(ledger)}.`, ...hint);
}

/**
 * @param {string} account
 * @param {Lookup} lookup
 * @param {Coverage} coverage
 */
async function describeMovements(account, lookup, coverage) {
  const { path, filters, ledger, notes } = await resolveSearch(account, lookup, coverage);
  // A cursor has the end of its statement, which the watermark may have passed since.
  const page = await fetchPage(path, ["movements"], lookup.pages ? { ...filters, to: "", to_time: "" } : filters, lookup);
  const { items, nextCursor, other_payments: otherPayments = [], notes: omissions = [] } = page;
  const cursorEnd = lookup.pages ? Number.parseInt(lookup.pages) : ledger;
  const endNotes = cursorEnd < ledger ? [createElement("p", "colored warning", `These pages end at ledger ${formatCount(cursorEnd)}, which was the latest when the search began.`)] : [];
  const memoNotes = !lookup.memo || parseMemo(lookup.memo) === encodeURIComponent(lookup.memo) ? []
    : [createElement("p", "muted", "The label in parentheses is not taken as part of the memo. ", createLink("Search with it", { ...lookup, pages: "", memo: `${lookup.memo} (text)` }))];
  const isPartial = Boolean(lookup.pages || nextCursor);
  const list = createElement("div", "",
    items.length > 0 ? createMovementTable(items, account, true)
      : otherPayments.length > 0 && !isPartial ? createElement("p", "colored warning", `No direct payment matches up to ledger ${formatCount(ledger)}.`)
        : createNoMatchNotice(lookup, ledger, isPartial),
    ...(otherPayments.length > 0 ? [createElement("h3", "", "Failed payments, contract calls and claimable balances that match"), createMovementTable(otherPayments, account, false)] : []));
  return [
    createElement("h3", "", "Movements, oldest first"),
    ...(endNotes.length > 0 ? endNotes : lookup.to ? notes : []), ...memoNotes, ...addPageLinks(list, lookup, nextCursor),
    createElement("p", "muted", omissions.join(" ")),
  ];
}

/**
 * Fails if the statement has no row. Its file would look like a complete answer.
 * @param {string} path
 * @param {Lookup} filters
 */
async function requireMovement(path, filters) {
  let hasOtherPayments = false;
  for (let cursor = ""; ;) {
    const page = await fetchJSON(appendQuery(path, { ...filters, limit: "1", cursor }));
    if (page.movements.length > 0) return;
    hasOtherPayments ||= page.other_payments?.length > 0;
    cursor = page.next_cursor;
    if (!cursor) throw new Error(`No match, so no file was saved.${hasOtherPayments ? " Find lists failed payments or claimable balances that match." : ""}`);
  }
}

/**
 * A file outlives the page's notices, so its name says if it ends with the history of a node that is behind.
 * @param {string} account
 * @param {Lookup} search
 */
function downloadStatement(account, search) {
  return downloadFile(`The statement of ${account}`, async () => {
    const coverage = await fetchCoverage();
    try {
      const { path, filters, ledger, notes } = await resolveSearch(account, search, coverage);
      await requireMovement(path, filters);
      const request = { path: appendQuery(path, { ...filters, format: "csv" }), notes };
      if (coverage instanceof Error || ledger < coverage.ledger || (coverage.following && !coverage.warning)) return request;
      const nameSuffix = coverage.warning ? `-node-behind-history-ends-${coverage.closed_at?.replaceAll(":", "") ?? "at-genesis"}` : "";
      return { ...request, notes: [...notes, createCoverageNotice(coverage)], nameSuffix };
    } catch (error) {
      throw new Error(`${formatError(error)} ${createCoverageNotice(coverage).textContent}`);
    }
  });
}

/**
 * Returns the form of the date and that of the search. Every button acts on what is typed in both.
 * @param {string} account
 * @param {Lookup} lookup
 */
function createAccountForms(account, lookup) {
  /** @type {(form: HTMLElement) => Lookup} */
  const readForm = (form) => Object.fromEntries([...form.querySelectorAll("input")].map(({ name, value }) => [name, name === "memo" ? value : normalizeInput(value)]));
  const readLookup = () => ({ q: account, ...readForm(atForm), ...readForm(searchForm) });
  const findMovements = () => openLookup({ ...readLookup(), movements: Object.values(readForm(searchForm)).some(Boolean) ? "" : "all" });
  const downloadMovements = () => {
    downloadStatement(account, readLookup());
    if (readForm(atForm).at !== (lookup.at ?? "")) findMovements(); // so that the page shows the date of the file
  };
  const bound = "ledger or 2024-12-31";
  const atForm = createAtForm(lookup, () => openLookup({ ...readLookup(), movements: lookup.movements, view: Object.values(readForm(searchForm)).some(Boolean) ? "" : lookup.view }));
  /** @type {[string, string, string][]} */
  const muxedField = contractPattern.test(account) ? [] : [["muxed_id", "Muxed ID", "number"]];
  const searchForm = createForm("statement-form", lookup, [
    ["memo", "Memo", "text, ID or hash"], ...muxedField, ["asset", "Asset", "XLM, CODE:ISSUER, C…"], ["from", "From", bound], ["to", "To", bound],
  ], { Find: findMovements, "Download CSV": downloadMovements });
  return { atForm, searchForm };
}

/**
 * Returns the titles of the values that the lookup's parameter view has for account.
 * @param {string} account
 * @returns {Record<string, string>}
 */
function listViews(account) {
  if (contractPattern.test(account)) return { tokens: "Tokens that it holds", holders: "Holders of its token" };
  const lists = ["offers", "data", "claimable_balances", "tokens"].map((view) => [view, stateLists[view].title]);
  return { signers: "Signers and settings", ...Object.fromEntries(lists) };
}

/**
 * Returns a key of listViews, "movements" for a search, or an empty string for the transactions.
 * @param {string} account
 * @param {Lookup} lookup
 */
function getView(account, lookup) {
  if (lookup.view && Object.hasOwn(listViews(account), lookup.view)) return lookup.view;
  return searchParameters.some((name) => lookup[name]) ? "movements" : "";
}

/**
 * @param {string} account
 * @param {Lookup} lookup
 */
function createViewLinks(account, lookup) {
  return createElement("nav", "views", ...Object.entries({ "": "Transactions", ...listViews(account) }).map(([view, title]) => {
    const link = Object.assign(createLink(title, { q: account, at: lookup.at, view }), { ariaCurrent: view === getView(account, lookup) ? "true" : null });
    link.dataset.focus = title;
    return link;
  }));
}

/**
 * @param {string} account
 * @param {Lookup} lookup
 * @param {Coverage} coverage
 * @returns {Promise<{state: Content[], results: Content[]}>}
 */
async function describeAccountData(account, lookup, coverage) {
  const { ledger, notes } = await resolveLedger(coverage, lookup.at);
  // An account that was merged, or a node without meta, has a history but no balances.
  const [view, entry] = [getView(account, lookup), fetchJSON(`v1/accounts/${account}?ledger=${ledger}`)];
  const balances = entry.then((reply) => describeBalances(account, reply.balances, ledger));
  const list = view === "movements" ? describeMovements(account, lookup, coverage) : view === "signers" ? entry.then(describeSigners)
    : view ? describeStateList(view, account, lookup, ledger)
      : describeTransactionPage(`v1/accounts/${account}/transactions`, { order: "desc", to: String(ledger), movements: "true" }, lookup, account);
  const [state, results] = await Promise.all([balances, list].map((part) => part.catch((error) => [createFailure(error)])));
  return { state: [...notes, ...state], results };
}

/**
 * A muxed address opens its account, with a search for its ID.
 * @param {string} address
 * @param {Lookup} requested
 * @param {Coverage} coverage
 */
async function describeAccount(address, requested, coverage) {
  const { account, muxedID } = parseAddress(address);
  /** @type {Lookup} */
  const lookup = { ...requested, muxed_id: muxedID || requested.muxed_id };
  const { state, results } = await describeAccountData(account, lookup, coverage)
    .catch((error) => ({ state: [createFailure(error)], results: [createFailure(error)] }));
  const { atForm, searchForm } = createAccountForms(account, lookup);
  return [
    ...(muxedID ? [createElement("p", "", createCode(address), ` is muxed ID ${muxedID} of`)] : []), createElement("p", "", createCode(account)),
    atForm, createElement("div", "state", ...state), createElement("h3", "", "Find a deposit, or make a statement"), searchForm,
    createElement("p", "muted", "A number in Memo also finds that muxed ID. Find lists failed payments and claimable balances only for a memo or muxed ID, and a file never has them. ",
      "An asset that this account issues is listed only for a memo, a muxed ID or that asset. A token is listed only if Asset is its contract."),
    createElement("div", "results", createViewLinks(account, lookup), createCoverageNotice(coverage), ...results),
  ];
}
