// Shows decoded transactions, their operations, and what they moved for one account.

/**
 * @typedef {Record<string, unknown> & {seller?: string, liquidity_pool_id?: string, offer_id?: string, sold_amount: string, bought_amount: string}} Trade
 * @typedef {Record<string, unknown> & {type: string, source_account: string, result_code?: string, trades?: Trade[]}} Operation
 * @typedef {{operation_index: number | null, type: string, asset: string, amount: string | null, counterparty: string | null, muxed_id: string | null}} Movement
 * @typedef {{hash: string, inner_hash?: string, ledger: number, closed_at: string, successful: boolean, source_account: string,
 *   fee_account: string, fee_charged: string, memo: string | null, memo_type: string, memo_bytes?: string, result_code: string, inner_result_code?: string,
 *   operations: Operation[], movements?: Movement[], token_movements?: Movement[]} & Record<string, unknown>} Transaction
 */

// A row of a list shows this many lines of a transaction.
const maxSummaryLines = 4;

/**
 * Shows any decoded value, with addresses as links.
 * @param {unknown} value
 * @param {number} ledger
 * @returns {Content}
 */
function createValue(value, ledger) {
  if (Array.isArray(value)) return createElement("ol", "", ...value.map((element) => createElement("li", "", createValue(element, ledger))));
  if (value !== null && typeof value === "object" && "decoded" in value) return createValue(value.decoded ?? "none", ledger); // a contract's parameter
  if (value !== null && typeof value === "object") return createFieldList(listFields(value, ledger));
  return hasLookup(String(value)) ? createLookupLink(String(value)) : String(value);
}

/**
 * Lists the fields that have a value. The three fields of an asset become one.
 * @param {object} object
 * @param {number} ledger
 * @returns {[string, Content][]}
 */
function listFields(object, ledger) {
  const values = /** @type {Record<string, unknown>} */ (object);
  return Object.entries(values).flatMap(([name, value]) => {
    if (value === null || value === "" || (Array.isArray(value) && value.length === 0) || /asset_(code|issuer)$|^type_i$|_r$/.test(name)) return [];
    const prefix = /^(.*asset)(_type)?$/.exec(name)?.[1];
    if (prefix) return [[formatLabel(prefix), createAsset(getAsset(values, prefix), ledger)]];
    if (name === "claimants") return [["Claimants", createClaimants(/** @type {Claimant[]} */ (value))]];
    if (name === "liquidity_pool_id") return [["Pool", createPoolName(String(value), ledger)]];
    if (`${name}_s` in values) return []; // the numbers of flags, whose names are in that field
    if (name.endsWith("flags_s") && Array.isArray(value)) return [[formatLabel(name.slice(0, -2)), value.join(", ").replaceAll("_", " ")]];
    if (name === "value" && "name" in values) return [["Value", createBytes(decodeBase64(String(value)))]]; // of a data entry
    return [[formatLabel(name), createValue(value, ledger)]];
  });
}

/**
 * Returns the title of an operation, and its fields without the placeholders and repetitions of Horizon's format.
 * @param {Operation} operation
 * @param {boolean} isApplied
 */
function simplifyOperation({ type, result_code: _code, trades: _trades, function: hostFunction, ...rest }, isApplied) {
  /** @type {Record<string, unknown>} */
  const fields = rest;
  let title = formatLabel(type);
  // The other side of a path payment is known only if it succeeds.
  if (!isApplied && type === "path_payment_strict_send") delete fields.amount;
  if (!isApplied && type === "path_payment_strict_receive") delete fields.source_amount;
  if (fields.offer_id === "0") delete fields.offer_id; // a new offer
  if (/^manage_\w+_offer$/.test(type) && fields.offer_id && Number(fields.amount) === 0) {
    title = `Cancel offer ${fields.offer_id}`;
    delete fields.amount;
    delete fields.price;
  }
  if (type === "change_trust" && Number(fields.limit) === 0) {
    title = "Remove trust line";
    delete fields.limit;
  }
  if (type === "manage_data" && fields.value === null) title = "Delete data entry";
  if (hostFunction) title = formatLabel(String(hostFunction).replaceAll("HostFunctionType", "").replace(/\B(?=[A-Z])/g, "_").toLowerCase());
  if ("function_name" in fields && Array.isArray(fields.parameters)) fields.parameters = fields.parameters.slice(2); // after the contract and the function
  return { title, fields };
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

/**
 * @param {Operation} operation
 * @param {boolean} isApplied
 * @param {number} ledger
 */
function summarizeOperation(operation, isApplied, ledger) {
  // A strict send names what it sends. What it delivers is known only if it succeeds.
  const isSent = operation.type === "path_payment_strict_send" && !isApplied;
  const { title, fields } = simplifyOperation(operation, isApplied);
  const amount = isSent ? fields.source_amount : fields.amount ?? fields.starting_balance;
  const prefix = isSent ? "source_asset" : operation.type === "manage_buy_offer" ? "buying_asset" : "selling_asset_type" in operation ? "selling_asset" : "asset";
  const recipient = operation.to ?? operation.into ?? operation.account;
  return createElement("div", isApplied ? "" : "muted", isApplied ? "" : "Not applied: ", title, fields.function_name ? `: ${fields.function_name}` : "",
    ...(amount ? [` ${amount} `, createAsset(getAsset(operation, prefix), ledger)] : []), ...(recipient ? [" to ", createParty(String(recipient))] : []));
}

/** @param {string | null} amount with its sign if it is negative */
function createAmount(amount) {
  if (amount === null) return "";
  return amount.startsWith("-") ? createElement("strong", "", amount) : createElement("strong", "colored ok", `+${amount}`);
}

/**
 * @param {Movement} movement
 * @param {number} ledger
 */
function summarizeMovement({ type, asset, amount, counterparty, muxed_id: muxedID }, ledger) {
  const preposition = type === "trade" ? " with " : amount?.startsWith("-") ? " to " : " from ";
  return createElement("div", "", createAmount(amount), " ", createAsset(asset, ledger), `, ${formatLabel(type).toLowerCase()}`,
    ...(counterparty ? [preposition, createParty(counterparty)] : []), muxedID ? `, muxed ID ${muxedID}` : "");
}

/**
 * Reports whether a decoded value names account, other than as the issuer of an asset.
 * @param {unknown} value
 * @param {string} account
 * @returns {boolean}
 */
function hasParty(value, account) {
  if (value === null || typeof value !== "object") return value === account;
  return Object.entries(value).some(([name, field]) => !name.endsWith("issuer") && hasParty(field, account));
}

/** @param {Transaction} transaction */
function listMovements({ movements = [], token_movements: tokenMovements = [] }) {
  return [...movements, ...tokenMovements];
}

/**
 * Returns the lines of a transaction. For an account, what it gained or lost comes first, then
 * the operations that name it and moved nothing, and then its fee. Other operations are left out.
 * @param {Transaction} transaction
 * @param {string} [account]
 */
function summarizeTransaction(transaction, account) {
  const [{ operations, successful, ledger }, movements] = [transaction, listMovements(transaction)];
  const moved = movements.filter((movement) => movement.operation_index !== null);
  /** @type {(operation: Operation, index: number) => boolean} */
  const isShown = (operation, index) => !account || (hasParty(operation, account) && !moved.some((movement) => movement.operation_index === index));
  const lines = [
    ...moved.map((movement) => summarizeMovement(movement, ledger)), ...operations.filter(isShown).map((operation) => summarizeOperation(operation, successful, ledger)),
    ...movements.filter((movement) => movement.operation_index === null).map((movement) => summarizeMovement(movement, ledger)),
  ];
  return lines.length > 0 ? lines : operations.map((operation) => summarizeOperation(operation, successful, ledger));
}

/**
 * @param {string} hash
 * @param {string} [account] whose movements the transaction's page shows first
 */
function createTransactionLink(hash, account) {
  return createLink(createShortCode(hash), { q: hash, account });
}

/**
 * @param {Transaction[]} transactions
 * @param {string} [account]
 */
function createTransactionTable(transactions, account) {
  return createTable(["Transaction", "Ledger", "Closed", "Source", account ? "For this account" : "Operations", "Memo", "Result"], transactions.map((transaction) => {
    const lines = summarizeTransaction(transaction, account);
    return [
      createElement("div", "", createTransactionLink(transaction.hash, account),
        ...(transaction.inner_hash ? [createElement("p", "muted", "fee bump of ", createShortCode(transaction.inner_hash))] : [])),
      createLookupLink(transaction.ledger), formatUTCTime(transaction.closed_at), createParty(transaction.source_account),
      createElement("div", "", ...lines.slice(0, maxSummaryLines), lines.length > maxSummaryLines ? `and ${lines.length - maxSummaryLines} more` : ""),
      createMemo(transaction), createResult(transaction),
    ];
  }));
}

/**
 * Shows a trade from the side of account if that owns the offer, and else from that of the operation's source.
 * The API gives it from the side of the offer or pool.
 * @param {Trade} trade
 * @param {string} source
 * @param {number} ledger
 * @param {string} [account]
 */
function describeTrade(trade, source, ledger, account) {
  const isOwner = account !== undefined && trade.seller === account;
  /** @type {(side: string) => Content[]} */
  const describeSide = (side) => [`${trade[`${side}_amount`]} `, createAsset(getAsset(trade, `${side}_asset`), ledger)];
  const other = trade.seller ? [createParty(isOwner ? source : trade.seller), ` (offer ${trade.offer_id})`] : [createPoolName(String(trade.liquidity_pool_id), ledger)];
  return createElement("li", "", createParty(isOwner ? account : source), " sold ", ...describeSide(isOwner ? "sold" : "bought"),
    " and bought ", ...describeSide(isOwner ? "bought" : "sold"), ", with ", ...other);
}

/** @param {Record<string, unknown>} reply */
function createXDRDetails(reply) {
  return createElement("details", "", createElement("summary", "", "XDR in base64"), createFieldList(Object.entries(reply)
    .filter(([name, value]) => name.endsWith("_xdr") && value).map(([name, value]) => [formatLabel(name.slice(0, -4)), createElement("code", "xdr", String(value))])));
}

/**
 * @param {Transaction} transaction
 * @param {string} [account] whose movements transaction has
 */
function describeTransaction(transaction, account) {
  const { hash, inner_hash: innerHash, ledger, fee_account: feeAccount, source_account: source } = transaction;
  const movements = listMovements(transaction);
  /** @type {[string, Content][]} */
  const hashes = innerHash ? [["Kind", "A fee bump: an outer transaction that pays the fee of an inner one. Either hash finds it."],
    ["Fee bump hash", createCode(hash)], ["Inner hash", createCode(innerHash)]] : [["Hash", createCode(hash)]];
  return [
    createFieldList([
      ...hashes, ["Result", createResult(transaction)], ["Ledger", createLookupLink(ledger)], ["Closed", formatUTCTime(transaction.closed_at)], ["Source", createLookupLink(source)],
      ["Fee", createElement("span", "", formatLumens(transaction.fee_charged), ...(feeAccount === source ? [] : [", paid by ", createLookupLink(feeAccount)]))],
      ["Memo", createMemo(transaction) || "none"],
    ]),
    ...(account && movements.length > 0 ? [createElement("h3", "", "Movements of ", createParty(account)), ...movements.map((movement) => summarizeMovement(movement, ledger))] : []),
    ...transaction.operations.flatMap((operation, index) => {
      const { result_code: code, trades = [] } = operation;
      const { title, fields } = simplifyOperation(operation, transaction.successful);
      const rows = listFields(fields, ledger);
      if (trades.length > 0) rows.push(["Trades", createElement("ol", "", ...trades.map((trade) => describeTrade(trade, operation.source_account, ledger, account)))]);
      return [createElement("h3", "", `Operation ${index + 1}: ${title}`), createFieldList([["Result", createOperationResult(code, transaction.successful)], ...rows])];
    }),
    createXDRDetails(transaction),
  ];
}
