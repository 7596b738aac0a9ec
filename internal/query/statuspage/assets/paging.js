// Pages through a list. The lookup's parameter pages holds the cursor of every page
// up to the present one, since the API's cursors lead only forward.

const lookupPageSize = 20;

/** @param {Lookup} lookup */
function listCursors(lookup) {
  return lookup.pages ? lookup.pages.split("_").map(decodeURIComponent) : [];
}

/** @param {string[]} cursors each of which may contain the separator */
function formatCursors(cursors) {
  return cursors.map((cursor) => encodeURIComponent(cursor).replaceAll("_", "%5F")).join("_");
}

/**
 * Returns the items of the lookup's page. It passes over the empty pages that the API may return.
 * @param {string} path
 * @param {string[]} listNames the fields of the reply that have the items
 * @param {Lookup} filters
 * @param {Lookup} lookup
 * @returns {Promise<{items: any[], nextCursor: string | null, warning?: string, other_payments?: any[], notes?: string[], ledger?: number, asset?: string}>}
 */
async function fetchPage(path, listNames, filters, lookup) {
  for (let cursor = listCursors(lookup).at(-1); ;) {
    const page = await fetchJSON(appendQuery(path, { ...filters, limit: String(lookupPageSize), cursor }), lookupController.signal);
    const items = listNames.flatMap((name) => page[name]);
    if (items.length > 0 || page.other_payments?.length > 0 || !page.next_cursor) return { ...page, items, nextCursor: page.next_cursor };
    cursor = page.next_cursor;
  }
}

/**
 * Puts Previous and Next above and below a page. Each keeps its place and can keep the focus where it leads nowhere.
 * @param {Content} list
 * @param {Lookup} lookup
 * @param {string | null} nextCursor
 */
function addPageLinks(list, lookup, nextCursor) {
  const cursors = listCursors(lookup);
  if (cursors.length === 0 && !nextCursor) return [list];
  /** @type {(label: string, target: string[] | null) => HTMLElement} */
  const createPageLink = (label, target) => {
    const link = target ? createLink(label, { ...lookup, pages: formatCursors(target) }) : Object.assign(createElement("a", "muted", label), { tabIndex: 0, role: "link", ariaDisabled: "true" });
    link.dataset.focus = label;
    return link;
  };
  const createLinks = () => createElement("nav", "pages", createPageLink("Previous page", cursors.length > 0 ? cursors.slice(0, -1) : null),
    createPageLink("Next page", nextCursor ? [...cursors, nextCursor] : null), createElement("span", "muted", `Page ${cursors.length + 1}`));
  return [createLinks(), list, createLinks()];
}

/**
 * @param {string} path of a paged list of transactions
 * @param {Lookup} filters
 * @param {Lookup} lookup
 * @param {string} [account] whose history it is
 * @returns {Promise<Content[]>}
 */
async function describeTransactionPage(path, filters, lookup, account) {
  const { items, nextCursor, warning } = await requestOptionalMovements(filters, (parameters) => fetchPage(path, ["transactions"], parameters, lookup));
  const list = items.length > 0 ? createTransactionTable(items, account) : createElement("p", "muted", lookup.pages ? "No more." : "None.");
  return [
    createElement("h3", "", account ? "Transactions, newest first" : "Transactions"), ...(warning ? [createElement("p", "colored warning", formatLabel(warning))] : []),
    ...addPageLinks(list, lookup, nextCursor),
  ];
}
