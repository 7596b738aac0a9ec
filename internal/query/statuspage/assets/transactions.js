// Shows decoded transactions and their operations.

/**
 * @typedef {Record<string, unknown> & {type: string, source_account: string, result_code?: string}} Operation
 * @typedef {{hash: string, inner_hash?: string, ledger: number, closed_at: string, successful: boolean, source_account: string,
 *   fee_account: string, fee_charged: string, memo: string | null, memo_type: string, result_code: string, inner_result_code?: string,
 *   operations: Operation[]} & Record<string, unknown>} Transaction
 */

const stroopDigits = 7;

/** @param {string} stroops a decimal integer, which may exceed the precision of a number */
function formatLumens(stroops) {
  const digits = stroops.padStart(stroopDigits + 1, "0");
  return `${digits.slice(0, -stroopDigits)}.${digits.slice(-stroopDigits)} XLM`;
}

/** @param {string} name in snake case, such as a field name or a result code */
function formatLabel(name) {
  const words = name.replace(/^(tx|op)_/, "").replaceAll("_", " ");
  return words.charAt(0).toUpperCase() + words.slice(1);
}

/**
 * Shows any decoded value, with accounts as links.
 * @param {unknown} value
 * @returns {Content}
 */
function createValue(value) {
  if (Array.isArray(value)) return createElement("ol", "", ...value.map((element) => createElement("li", "", createValue(element))));
  if (value !== null && typeof value === "object") return createFieldList(listFields(value));
  return accountPattern.test(String(value)) ? createLookupLink(String(value)) : String(value);
}

/**
 * Lists the fields that have a value. The three fields of an asset become one.
 * @param {object} object
 * @returns {[string, Content][]}
 */
function listFields(object) {
  const values = /** @type {Record<string, unknown>} */ (object);
  return Object.entries(values).flatMap(([name, value]) => {
    if (value === null || value === "" || (Array.isArray(value) && value.length === 0) || /asset_(code|issuer)$|^type_i$|_r$/.test(name)) return [];
    const prefix = /^(.*asset)_type$/.exec(name)?.[1];
    return [prefix ? [formatLabel(prefix), createAsset(values, prefix)] : [formatLabel(name), createValue(value)]];
  });
}

/**
 * @param {Record<string, unknown>} values
 * @param {string} prefix of the fields of the asset's type, code and issuer
 */
function getAssetCode(values, prefix) {
  const type = values[`${prefix}_type`];
  return String(values[`${prefix}_code`] ?? (type === undefined || type === "native" ? "XLM" : "pool shares"));
}

/**
 * @param {Record<string, unknown>} values
 * @param {string} prefix see getAssetCode
 */
function createAsset(values, prefix) {
  const issuer = values[`${prefix}_issuer`];
  return createElement("span", "", getAssetCode(values, prefix), ...(issuer ? [" from ", createLookupLink(String(issuer))] : []));
}

/** @param {Transaction} transaction */
function createResult({ successful, result_code: code, inner_result_code: innerCode, operations }) {
  if (successful) return createElement("span", "colored ok", "Successful");
  const index = operations.findIndex((operation) => operation.result_code && operation.result_code !== "op_success");
  const cause = operations[index]?.result_code ?? innerCode ?? code;
  return createElement("span", "colored failure", `Failed: ${formatLabel(cause).toLowerCase()}${index < 0 ? "" : ` in operation ${index + 1}`} (${cause})`);
}

/**
 * A failed transaction applies no operation, not even one whose own code is op_success.
 * @param {string | undefined} code
 * @param {boolean} isApplied
 */
function createOperationResult(code, isApplied) {
  if (isApplied) return createElement("span", "colored ok", "Applied");
  return createElement("span", "colored failure", code && code !== "op_success" ? `Failed: ${formatLabel(code).toLowerCase()} (${code})` : "Not applied, because the transaction failed");
}

/** @param {Operation} operation */
function summarizeOperation(operation) {
  const amount = operation.amount ?? operation.starting_balance;
  const prefix = operation.type === "manage_buy_offer" ? "buying_asset" : "selling_asset_type" in operation ? "selling_asset" : "asset";
  const asset = typeof operation.asset === "string" ? operation.asset.split(":")[0].replace(/^native$/, "XLM") : getAssetCode(operation, prefix);
  const recipient = operation.to ?? operation.into ?? operation.account;
  return createElement("div", "", formatLabel(operation.type), amount ? ` ${amount} ${asset}` : "", ...(recipient ? [" to ", createLookupLink(String(recipient), true)] : []));
}

/** @param {Transaction[]} transactions */
function createTransactionTable(transactions) {
  const shownCount = 3;
  return createTable(["Transaction", "Ledger", "Closed", "Source", "Operations", "Memo", "Result"], transactions.map((transaction) => [
    createLookupLink(transaction.hash, true), createLookupLink(transaction.ledger), formatUTCTime(transaction.closed_at),
    createLookupLink(transaction.source_account, true),
    createElement("div", "", ...transaction.operations.slice(0, shownCount).map(summarizeOperation),
      transaction.operations.length > shownCount ? `and ${transaction.operations.length - shownCount} more` : ""),
    transaction.memo ?? "", createResult(transaction),
  ]));
}

/** @param {Record<string, unknown>} reply */
function createXDRDetails(reply) {
  return createElement("details", "", createElement("summary", "", "XDR"), createFieldList(Object.entries(reply)
    .filter(([name, value]) => name.endsWith("_xdr") && value).map(([name, value]) => [formatLabel(name.slice(0, -4)), createElement("code", "xdr", String(value))])));
}

/** @param {Transaction} transaction */
function describeTransaction(transaction) {
  const { memo, fee_account: feeAccount, source_account: source } = transaction;
  return [
    createFieldList([
      ["Hash", createCode(transaction.hash)], ["Result", createResult(transaction)], ["Ledger", createLookupLink(transaction.ledger)],
      ["Closed", formatUTCTime(transaction.closed_at)], ["Source", createLookupLink(source)],
      ["Fee", createElement("span", "", formatLumens(transaction.fee_charged), ...(feeAccount === source ? [] : [", paid by ", createLookupLink(feeAccount)]))],
      ["Memo", memo === null ? "none" : `${memo} (${transaction.memo_type})`],
    ]),
    ...transaction.operations.flatMap(({ type, result_code: code, ...fields }, index) => [
      createElement("h3", "", `Operation ${index + 1}: ${formatLabel(type)}`),
      createFieldList([["Result", createOperationResult(code, transaction.successful)], ...listFields(fields)]),
    ]),
    createXDRDetails(transaction),
  ];
}
