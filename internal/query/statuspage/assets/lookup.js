// Looks up a ledger, a transaction or an account. The URL's fragment holds the
// lookup, so that it can be shared and the browser's Back button returns to the one before.

const accountPattern = /^(G[A-Z2-7]{55}|M[A-Z2-7]{68})$/;
const datePattern = /^\d{4}-\d\d-\d\d/;
const lookupPageSize = 20;
// Only the reply to the newest lookup is shown.
let lookupCount = 0;

/** @param {Record<string, string | undefined>} parameters those without a value are left out */
function formatQuery(parameters) {
  return new URLSearchParams(Object.entries(parameters).flatMap(([name, value]) => (value ? [[name, value]] : []))).toString();
}

/** @param {Record<string, string | undefined>} parameters */
function openLookup(parameters) {
  const fragment = `#${formatQuery(parameters)}`;
  if (location.hash === fragment) showLookup();
  else location.hash = fragment;
}

/**
 * @param {Content} label
 * @param {Record<string, string | undefined>} parameters
 */
function createLink(label, parameters) {
  const link = createElement("a", "", label);
  link.setAttribute("href", `#${formatQuery(parameters)}`);
  return link;
}

/**
 * @param {string | number} key
 * @param {boolean} [isShortened]
 */
function createLookupLink(key, isShortened = false) {
  const text = String(key);
  return createLink(isShortened ? createElement("code", "short", `${text.slice(0, 6)}…${text.slice(-6)}`) : createCode(text), { q: text });
}

/** @param {unknown} error */
function createFailure(error) {
  return createElement("p", "colored failure", `${formatClockTime(Date.now())}: ${formatError(error)}`);
}

/**
 * Names a bound as the API does.
 * @param {string} text a ledger number, a date or a time, or empty
 * @param {string} ledgerName
 * @param {string} timeName
 */
function parseBound(text, ledgerName, timeName) {
  return /^[\d,]*$/.test(text) ? { [ledgerName]: text.replaceAll(",", "") } : { [timeName]: text };
}

/**
 * @param {string} path of a paged list of transactions
 * @param {Record<string, string>} filters
 * @param {Record<string, string | undefined>} lookup
 * @returns {Promise<Content[]>}
 */
async function describeTransactionPage(path, filters, lookup) {
  /** @type {{transactions: Transaction[], next_cursor: string | null, warning?: string}} */
  const page = await fetchJSON(`${path}?${formatQuery({ ...filters, limit: String(lookupPageSize), cursor: lookup.cursor })}`);
  return [
    createElement("h3", "", "Transactions"), ...(page.warning ? [createElement("p", "colored warning", formatLabel(page.warning))] : []),
    page.transactions.length > 0 ? createTransactionTable(page.transactions) : createElement("p", "muted", lookup.cursor ? "No more." : "None."),
    createElement("nav", "", ...(lookup.cursor ? [createLink("First page", { ...lookup, cursor: "" })] : []),
      ...(page.next_cursor ? [createLink("Next page", { ...lookup, cursor: page.next_cursor })] : [])),
  ];
}

/**
 * @param {string} id
 * @param {string} at
 * @returns {Promise<Content[]>}
 */
async function describeBalances(id, at) {
  /** @type {{ledger: number, balances: (Record<string, unknown> & {balance: string})[]}} */
  const account = await fetchJSON(`v1/accounts/${id}?${formatQuery(parseBound(at, "ledger", "at"))}`);
  return [
    createElement("h3", "", "Balances after ledger ", createLookupLink(account.ledger)),
    createTable(["Asset", ">Balance"], account.balances.map((line) => [createAsset(line, "asset"), line.balance])),
  ];
}

/** @param {string} id */
function createStatementForm(id) {
  const bound = "ledger or 2024-12-31";
  const outcome = createElement("div", "");
  const form = createForm("statement-form", "Download CSV", [["from", "From", bound], ["to", "To", bound], ["asset", "Asset", "XLM or CODE:ISSUER"], ["memo", "Memo", ""]],
    ({ from, to, asset, memo }) => downloadFile(outcome, `statement-${id}.csv`,
      `v1/accounts/${id}/statement?${formatQuery({ format: "csv", ...parseBound(from, "from", "from_time"), ...parseBound(to, "to", "to_time"), asset, memo })}`));
  return [createElement("h3", "", "Statement"), form, outcome];
}

/**
 * @param {string} id
 * @param {Record<string, string>} lookup
 */
async function describeAccount(id, lookup) {
  if (id.startsWith("M")) return [createCode(id), ...createStatementForm(id)]; // a muxed address has no state of its own
  const at = lookup.at ?? "";
  // An account that was merged, or a node without meta, has a history but no state.
  const [balances, history] = await Promise.all([
    describeBalances(id, at), describeTransactionPage(`v1/accounts/${id}/transactions`, { order: "desc", ...parseBound(at, "to", "to_time") }, lookup),
  ].map((section) => section.catch((error) => [createFailure(error)])));
  const form = createForm("at-form", "Show", [["at", "As of", "latest, a ledger or 2024-12-31", at]], (values) => openLookup({ q: id, at: values.at }));
  return [createCode(id), form, ...balances, ...createStatementForm(id), ...history];
}

/**
 * @param {string} path
 * @param {Record<string, string>} lookup
 */
async function describeLedger(path, lookup) {
  const ledger = await fetchJSON(path);
  return [
    createFieldList([
      ["Sequence", formatCount(ledger.sequence)], ["Hash", createCode(ledger.hash)], ["Closed", formatUTCTime(ledger.closed_at)],
      ["Transactions", formatCount(ledger.transaction_count)], ["Content digest", createCode(ledger.content_digest)],
    ]),
    createElement("nav", "", ...(ledger.sequence > 1 ? [createLink("Previous ledger", { q: String(ledger.sequence - 1) })] : []),
      createLink("Next ledger", { q: String(ledger.sequence + 1) })),
    ...(await describeTransactionPage(`v1/ledgers/${ledger.sequence}/transactions`, {}, lookup)), createXDRDetails(ledger),
  ];
}

/**
 * @param {Record<string, string>} lookup
 * @returns {Promise<[string, Content[]]>} the heading and the content
 */
async function describeLookup(lookup) {
  const key = lookup.q;
  if (/^[0-9a-f]{64}$/i.test(key)) return ["Transaction", describeTransaction(await fetchJSON(`v1/transactions/${key}`))];
  if (/^\d[\d,]*$/.test(key)) return ["Ledger", await describeLedger(`v1/ledgers/${key.replaceAll(",", "")}`, lookup)];
  if (datePattern.test(key)) return ["Ledger", await describeLedger(`v1/ledgers?${formatQuery({ at: key })}`, lookup)];
  if (accountPattern.test(key.toUpperCase())) return ["Account", await describeAccount(key.toUpperCase(), lookup)];
  throw new Error(`"${key.slice(0, 80)}" is not a ledger number, a date, a transaction hash of 64 hex digits or an account ID that starts with G or M`);
}

/** Shows the lookup of the URL's fragment, or none. */
async function showLookup() {
  const number = ++lookupCount;
  const lookup = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  const card = getElement("lookup");
  /** @type {HTMLInputElement} */ (getElement("lookup-input")).value = lookup.q ?? "";
  card.hidden = !lookup.q;
  if (card.hidden) return;
  /** @type {(heading: string, content: Content[]) => void} */
  const showResult = (heading, content) => {
    if (number !== lookupCount) return;
    card.replaceChildren(createElement("h2", "", heading, createLink("Close", {})), createElement("div", "", ...content));
    card.scrollIntoView({ block: card.getBoundingClientRect().top < 0 ? "start" : "nearest" });
  };
  showResult("Lookup", ["Searching…"]);
  await describeLookup(lookup).then((result) => showResult(...result), (error) => showResult("Lookup", [createFailure(error)]));
}
