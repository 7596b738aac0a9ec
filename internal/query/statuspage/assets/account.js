// Shows an account: its balances, and its history or the movements that match a search.

/**
 * @typedef {Record<string, unknown> & {asset_type: string, balance: string, is_authorized?: boolean}} Balance
 * @typedef {Movement & {ledger: number, closed_at: string, transaction_hash: string | null, balance: string, memo: string | null}} StatementRow
 */

// A lookup with one of these parameters lists movements in place of transactions.
const searchParameters = ["memo", "muxed_id", "asset", "from", "to", "movements"];

/**
 * @param {Balance[]} balances
 * @param {number} ledger
 */
function describeBalances(balances, ledger) {
  return [
    createElement("h3", "", "Balances after ledger ", createLookupLink(ledger), balances.length > 1 ? `, in ${formatCount(balances.length)} assets` : ""),
    createElement("div", "scroll balances", createTable(["Asset", ">Balance"], balances.map((line) => {
      // The trust line of a pool has no flags of its own.
      const isFrozen = line.is_authorized === false && line.asset_type !== "liquidity_pool_shares";
      return [createElement("span", "", createAsset(getAsset(line, "asset"), ledger),
        ...(isFrozen ? [" ", createElement("span", "colored failure", "frozen: not authorized by the issuer")] : [])), line.balance];
    }))),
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
 * Converts a search to a request for a statement, and its last ledger.
 * @param {string} account
 * @param {Lookup} search
 */
async function resolveSearch(account, { memo, muxed_id: muxedID, asset = "", from = "", to, at }) {
  const latest = /^latest$/i.test(from) ? await resolveLedger(at) : undefined;
  const { ledger, time, notes } = latest && !to ? latest : await resolveLedger(to || at);
  const start = latest ? { from: String(latest.ledger) } : isLedgerNumber(from) ? { from: from.replaceAll(",", "") } : { from_time: from };
  // Only by its times can the node tell a reversed range from one in which no ledger closed.
  const range = { ...start, ...(time ? { to_time: time } : { to: String(ledger) }) };
  return {
    path: `v1/accounts/${muxedID ? formatMuxedAddress(account, muxedID) : account}/statement${memo ? `?memo=${parseMemo(memo)}` : ""}`, ledger, notes,
    filters: { asset: await parseAsset(asset, () => listStatementAssets(account, range)), ...range },
  };
}

/**
 * @param {string} account
 * @param {Lookup} lookup
 */
async function describeMovements(account, lookup) {
  const { path, filters, ledger, notes } = await resolveSearch(account, lookup);
  // A cursor has the end of its statement, which the watermark may have passed since.
  const { items, nextCursor } = await fetchPage(path, "movements", lookup.pages ? { ...filters, to: "", to_time: "" } : filters, lookup);
  const cursorEnd = lookup.pages ? Number.parseInt(lookup.pages) : ledger;
  const endNotes = cursorEnd < ledger ? [createElement("p", "colored warning", `These pages end at ledger ${formatCount(cursorEnd)}, which was the latest when the search began.`)] : [];
  const memoNotes = !lookup.memo || parseMemo(lookup.memo) === encodeURIComponent(lookup.memo) ? []
    : [createElement("p", "muted", "The label in parentheses is not taken as part of the memo. ", createLink("Search with it", { ...lookup, pages: "", memo: `${lookup.memo} (text)` }))];
  const trimmedMemo = lookup.memo?.trim();
  const hint = lookup.memo === trimmedMemo ? [] : [" The memo starts or ends with white space. ", createLink("Search without it", { ...lookup, memo: trimmedMemo })];
  const list = items.length === 0 ? createElement("p", "colored warning", ...(lookup.pages ? ["No more."] : [`No match up to ledger ${formatCount(ledger)}.`, ...hint]))
    : createTable(["Transaction", "Ledger", "Closed", "Type", ">Amount", "Asset", "Counterparty", "Memo", "Muxed ID", ">Balance"], items.map((/** @type {StatementRow} */ row) => [
      row.transaction_hash ? createTransactionLink(row.transaction_hash, account) : "", createLookupLink(row.ledger), formatCloseTime(row.closed_at, row.ledger),
      formatLabel(row.type), createAmount(row.amount), createAsset(row.asset, row.ledger), row.counterparty ? createParty(row.counterparty) : "",
      createMemo(row), row.muxed_id ?? "", row.balance,
    ]));
  return [
    createElement("h3", "", "Movements, oldest first. ", createLink("Show the transactions", { q: account, at: lookup.at })),
    ...(endNotes.length > 0 && (lookup.to || lookup.at) ? endNotes : lookup.to ? notes : []), ...memoNotes, ...addPageLinks(list, lookup, nextCursor),
  ];
}

/**
 * @param {string} account
 * @param {Lookup} search
 */
function downloadStatement(account, search) {
  return downloadFile(`The statement of ${account}`, async () => {
    const { path, filters, notes } = await resolveSearch(account, search);
    const first = await fetchJSON(appendQuery(path, { ...filters, limit: "1" }));
    if (first.movements.length === 0 && !first.next_cursor) throw new Error("No match, so no file was saved.");
    return { path: appendQuery(path, { ...filters, format: "csv" }), notes };
  });
}

/**
 * @param {string} account
 * @param {Lookup} lookup
 */
function createSearchForm(account, lookup) {
  const bound = "ledger or 2024-12-31";
  return createForm("statement-form", lookup, [
    ["memo", "Memo", "text, ID or hash", true], ["muxed_id", "Muxed ID", "number"], ["asset", "Asset", "XLM or CODE:ISSUER"], ["from", "From", bound], ["to", "To", bound],
  ], {
    Find: (search) => openLookup({ q: account, at: lookup.at, ...search, movements: Object.values(search).some(Boolean) ? "" : "all" }),
    "Download CSV": (search) => downloadStatement(account, { at: lookup.at, ...search }),
  });
}

/**
 * A muxed address opens its account, with a search for its ID.
 * @param {string} address
 * @param {Lookup} requested
 */
async function describeAccount(address, requested) {
  const { account, muxedID } = parseAddress(address);
  /** @type {Lookup} */
  const lookup = { ...requested, muxed_id: muxedID || requested.muxed_id };
  const heading = [
    ...(muxedID ? [createElement("p", "", createCode(address), ` is muxed ID ${muxedID} of`)] : []), createElement("p", "", createCode(account)),
    createForm("at-form", lookup, [["at", "As of", "latest, a ledger or 2024-12-31"]], { Show: ({ at }) => openLookup({ ...lookup, at, pages: "" }) }),
  ];
  const resolved = await resolveLedger(lookup.at).catch(createFailure);
  if (resolved instanceof HTMLElement) return [...heading, resolved];
  const { ledger, notes } = resolved;
  // An account that was merged, or a node without meta, has a history but no balances.
  /** @type {{balances: Balance[]} | HTMLElement} */
  const state = await fetchJSON(`v1/accounts/${account}?ledger=${ledger}`).catch(createFailure);
  const list = searchParameters.some((name) => lookup[name]) ? describeMovements(account, lookup)
    : describeTransactionPage(`v1/accounts/${account}/transactions`, { order: "desc", to: String(ledger), movements: "true" }, lookup, account);
  return [
    ...heading, ...notes, ...(state instanceof HTMLElement ? [state] : describeBalances(state.balances, ledger)),
    createElement("h3", "", "Find a deposit, or make a statement"), createSearchForm(account, lookup),
    createElement("div", "results", ...(await list.catch((error) => [createFailure(error)]))),
  ];
}
