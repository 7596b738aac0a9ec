// Shows the values of the chain: keys, assets, memos and bytes.

/** @typedef {Record<string, string | undefined>} Lookup The parameters of the URL's fragment. */

const stroopDigits = 7;
/** @type {Map<string, Promise<string>>} The codes of each pool's assets, which never change. */
const poolNames = new Map();

/** @param {Lookup} parameters those without a value are left out */
function formatQuery(parameters) {
  return new URLSearchParams(Object.entries(parameters).flatMap(([name, value]) => (value ? [[name, value]] : []))).toString();
}

/**
 * @param {string} path which may have a query already
 * @param {Lookup} parameters
 */
function appendQuery(path, parameters) {
  return `${path}${path.includes("?") ? "&" : "?"}${formatQuery(parameters)}`;
}

/**
 * @param {Content} label
 * @param {Lookup} lookup
 */
function createLink(label, lookup) {
  const link = createElement("a", "", label);
  link.setAttribute("href", `#${formatQuery(lookup)}`);
  return link;
}

/** @returns {Lookup} that of the URL's fragment, which may have none */
function getCurrentLookup() {
  return Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
}

/**
 * Links the state of an address or an asset, as of the same ledger or time as the lookup that shows the link.
 * @param {Content} label
 * @param {Lookup} lookup
 */
function createStateLink(label, lookup) {
  return createLink(label, { ...lookup, at: getCurrentLookup().at });
}

/**
 * Shows only the ends of a long key. Its whole text is still copied.
 * @param {string} key
 */
function createShortCode(key) {
  const code = createElement("code", "short", createElement("span", "", key.slice(0, -6)), key.slice(-6));
  code.title = sanitizeText(key);
  return code;
}

/**
 * @param {string | number} key
 * @param {boolean} [isShortened]
 */
function createLookupLink(key, isShortened = false) {
  const [q, createLabel] = [String(key), isShortened ? createShortCode : createCode];
  return (hasLookup(q) ? createStateLink : createLink)(createLabel(q), { q });
}

/** @param {string} address */
function hasLookup(address) {
  return [accountPattern, contractPattern, claimableBalancePattern].some((pattern) => pattern.test(address));
}

/**
 * Links an account, a contract or a claimable balance. A pool has no lookup.
 * @param {string} address
 */
function createParty(address) {
  return hasLookup(address) ? createLookupLink(address, true) : createShortCode(address);
}

/**
 * @param {{is_authorized?: boolean}} balance
 * @returns {Content[]}
 */
function createFreezeNotice(balance) {
  return balance.is_authorized === false ? [" ", createElement("span", "colored failure", "frozen: not authorized by the issuer")] : [];
}

/** @param {string} stroops a decimal integer, which may exceed the precision of a number */
function formatLumens(stroops) {
  const digits = stroops.padStart(stroopDigits + 1, "0");
  return `${digits.slice(0, -stroopDigits)}.${digits.slice(-stroopDigits)} XLM`;
}

/** @param {string} name in snake case, such as a field name or a result code */
function formatLabel(name) {
  const words = name.replace(/^(tx|op)_/, "").replaceAll("_", " ").replace(/\b(id|ttl)\b/g, (acronym) => acronym.toUpperCase());
  return words.charAt(0).toUpperCase() + words.slice(1);
}

/**
 * Returns an asset that a reply gives in several fields as XLM, CODE:ISSUER or the ID of a pool.
 * @param {Record<string, unknown>} values
 * @param {string} prefix of the fields of the asset's type, code and issuer
 */
function getAsset(values, prefix) {
  if (values[`${prefix}_type`] === "liquidity_pool_shares") return String(values.liquidity_pool_id);
  return values[`${prefix}_issuer`] ? `${values[`${prefix}_code`]}:${values[`${prefix}_issuer`]}` : String(values[prefix] ?? "XLM");
}

/**
 * Returns the code of an asset, with the start of its issuer if it could be taken for lumens.
 * @param {string} asset XLM, native or CODE:ISSUER
 */
function formatShortAsset(asset) {
  if (/^xlm:/i.test(asset)) return `${asset.slice(0, 10)}…`;
  return asset.includes(":") ? asset.slice(0, asset.lastIndexOf(":")) : "XLM";
}

/**
 * Names a pool by its assets, once the node has given them. A pool that does not exist at ledger has only its ID.
 * @param {string} id in hex, or an L address
 * @param {number} ledger
 */
function createPoolName(id, ledger) {
  const name = poolNames.get(id) ?? fetchJSON(`v1/liquidity_pools/${encodeURIComponent(id)}?ledger=${ledger}`)
    .then((/** @type {{reserves: {asset: string}[]}} */ pool) => pool.reserves.map(({ asset }) => formatShortAsset(asset)).join("/"));
  poolNames.set(id, name);
  const label = createElement("span", "", "pool ");
  name.then((codes) => label.prepend(sanitizeText(`${codes} `)), () => poolNames.delete(id));
  return createElement("span", "", label, createShortCode(id));
}

/**
 * @param {string} asset XLM, native, CODE:ISSUER, or the ID of a pool or of a token's contract
 * @param {number} ledger at which a pool exists
 */
function createAsset(asset, ledger) {
  if (asset === "XLM" || asset === "native") return "XLM";
  if (contractPattern.test(asset)) return createElement("span", "", "units of token ", createStateLink(createShortCode(asset), { q: asset, view: "holders" }));
  if (!asset.includes(":")) return createElement("span", "", "shares of ", createPoolName(asset, ledger));
  const issuerOffset = asset.lastIndexOf(":") + 1;
  return createElement("span", "", createStateLink(asset.slice(0, issuerOffset - 1), { q: asset }), ":", createLookupLink(asset.slice(issuerOffset), true));
}

/** @param {string} base64 */
function decodeBase64(base64) {
  return Uint8Array.from(atob(base64), (character) => character.charCodeAt(0));
}

/**
 * @param {Uint8Array} bytes
 * @param {string} label
 */
function createHex(bytes, label) {
  return createElement("span", "", createCode([...bytes].map((byte) => byte.toString(16).padStart(2, "0")).join("")), createElement("span", "muted", ` (${label})`));
}

/**
 * Shows bytes as text if they are printable UTF-8, and else in hex. Text is quoted if its spaces would not be visible.
 * @param {Uint8Array} bytes
 */
function createBytes(bytes) {
  const text = new TextDecoder("utf-8", { ignoreBOM: true }).decode(bytes);
  if (/[\p{C}\p{Default_Ignorable_Code_Point}\uFFFD]|[^\S ]/u.test(text)) return createHex(bytes, "hex");
  const isQuoted = /^ | $| {2}/.test(text);
  return createElement("span", "", isQuoted ? createElement("code", "quoted", `"${text}"`) : text, createElement("span", "muted", isQuoted ? " (quoted text)" : " (text)"));
}

/**
 * Shows a memo in a form that parseMemo reads.
 * @param {{memo: string | null, memo_type?: string, memo_bytes?: string}} owner a transaction, or a movement, which has no type
 * @returns {Content}
 */
function createMemo({ memo, memo_type: type, memo_bytes: bytes }) {
  if (memo === null) return "";
  if (bytes) return createBytes(decodeBase64(bytes));
  // A hash is in base64, and longer than any text.
  if (/^[A-Za-z0-9+/]{43}=$/.test(memo)) return createHex(decodeBase64(memo), `${type ?? "hash or return"}, hex`);
  if (!/^\d+$/.test(memo)) return createBytes(new TextEncoder().encode(memo));
  return createElement("span", "", memo, ...(type ? [createElement("span", "muted", ` (${type})`)] : []));
}

/**
 * @param {string} time in RFC 3339 and UTC
 * @param {number} ledger
 */
function formatCloseTime(time, ledger) {
  return ledger === 1 ? "genesis has no close time" : formatUTCTime(time);
}
