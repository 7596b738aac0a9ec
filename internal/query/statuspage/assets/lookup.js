// The lookup box for a ledger, a transaction or an account.

const recentTransactionCount = 10;
// Only the reply to the newest lookup is shown.
let lookupCount = 0;

/**
 * @param {string} label
 * @param {() => void} handleClick
 * @param {string} [className]
 */
function createButton(label, handleClick, className = "") {
  const button = createElement("button", className, className === "link" ? createCode(label) : label);
  button.addEventListener("click", handleClick);
  return button;
}

/** @param {string | number} key */
function createLookupLink(key) {
  return createButton(String(key), () => showLookup(String(key)), "link");
}

/**
 * Lists the scalar fields of a reply, with the XDR fields collapsed.
 * @param {Record<string, unknown>} reply
 */
function createReplyFields(reply) {
  /** @type {[string, Content][]} */
  const fields = Object.entries(reply).filter(([, value]) => typeof value !== "object").map(([name, value]) =>
    [name, name.endsWith("ledger") ? createLookupLink(String(value)) : createCode(String(value))]);
  return [
    createFieldList(fields.filter(([name]) => !name.endsWith("_xdr"))),
    createElement("details", "", createElement("summary", "", "XDR"), createFieldList(fields.filter(([name]) => name.endsWith("_xdr")))),
  ];
}

/** @param {string} id */
async function describeAccount(id) {
  // An account that was merged, or a node without meta, has a history but no state.
  const [account, recent] = await Promise.allSettled([
    fetchJSON(`v1/accounts/${id}`), fetchJSON(`v1/accounts/${id}/transactions?order=desc&limit=${recentTransactionCount}`),
  ]);
  /** @type {Content[]} */
  const content = [];
  if (account.status === "fulfilled") {
    /** @type {{asset_type: string, asset_code?: string, asset_issuer?: string, balance: string}[]} */
    const balances = account.value.balances;
    content.push(...createReplyFields(account.value), createElement("h3", "", "Balances"), createTable(["Asset", "Issuer", ">Balance"],
      balances.map((line) => [line.asset_code ?? line.asset_type, line.asset_issuer ? createLookupLink(line.asset_issuer) : "", line.balance])));
  } else {
    content.push(createLookupFailure(account.reason));
  }
  if (recent.status === "rejected") {
    return account.status === "rejected" ? content : [...content, createLookupFailure(recent.reason)];
  }
  /** @type {{hash: string, ledger: number, closed_at: string, successful: boolean}[]} */
  const transactions = recent.value.transactions;
  return transactions.length === 0 ? content : [...content, createElement("h3", "", "Latest transactions"), createTable(["Hash", "Ledger", "Closed", "Result"],
    transactions.map((item) => [createLookupLink(item.hash), createLookupLink(item.ledger), item.closed_at, item.successful ? "successful" : "failed"]))];
}

/** @param {unknown} error */
function createLookupFailure(error) {
  return createElement("p", "colored failure", formatError(error));
}

/**
 * @param {string} key
 * @returns {Promise<[string, Content[]]>} the heading and the content
 */
async function describeKey(key) {
  if (/^[0-9a-f]{64}$/i.test(key)) return ["Transaction", createReplyFields(await fetchJSON(`v1/transactions/${key}`))];
  if (/^\d[\d,]*$/.test(key)) return ["Ledger", createReplyFields(await fetchJSON(`v1/ledgers/${key.replaceAll(",", "")}`))];
  if (/^G[A-Z2-7]{55}$/i.test(key)) return ["Account", await describeAccount(key.toUpperCase())];
  throw new Error(`"${key.slice(0, 80)}" is not a ledger number, a transaction hash of 64 hex digits or an account ID that starts with G`);
}

/** @param {string} key */
async function showLookup(key) {
  const number = ++lookupCount;
  const card = getElement("lookup");
  /** @type {(heading: string, content: Content[]) => void} */
  const showResult = (heading, content) => {
    if (number !== lookupCount) return;
    card.hidden = false;
    setContent("lookup", createElement("h2", "", heading, createButton("Close", () => { card.hidden = true; })), ...content);
  };
  /** @type {HTMLInputElement} */ (getElement("lookup-input")).value = key;
  showResult("Lookup", ["Searching…"]);
  await describeKey(key).then((result) => showResult(...result), (error) => showResult("Lookup", [createLookupFailure(error)]));
}
