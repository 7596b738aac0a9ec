// Reads what the user has typed or pasted. Each error says what is wrong with the text.

const base32Digits = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567";
const accountPattern = /^(G[A-Z2-7]{55}|M[A-Z2-7]{68})$/;
const contractPattern = /^C[A-D][A-Z2-7]{54}$/;
const claimableBalancePattern = /^(BA[A-Z2-7]{56}|0{8}[0-9A-F]{64})$/i;
const [keyBytes, accountVersionByte, muxedVersionByte, contractVersionByte] = [32, 6 << 3, 12 << 3, 2 << 3];
/** @type {Record<string, [article: string, name: string, length: number, versionByte: number]>} By the first letter. */
const addressForms = { G: ["an", "account ID", 56, accountVersionByte], M: ["a", "muxed address", 69, muxedVersionByte], C: ["a", "contract ID", 56, contractVersionByte] };

/**
 * Regroups digits of one size in bits into digits of another. The last is padded with zeros.
 * @param {number[]} digits
 * @param {number} fromBits
 * @param {number} toBits
 */
function regroupBits(digits, fromBits, toBits) {
  const bits = digits.map((digit) => digit.toString(2).padStart(fromBits, "0")).join("");
  return (bits.match(new RegExp(`.{1,${toBits}}`, "g")) ?? []).map((group) => parseInt(group.padEnd(toBits, "0"), 2));
}

/**
 * Returns the address of SEP-23: the bytes and their CRC-16/XMODEM, in base32.
 * @param {number[]} bytes a version byte and its payload
 */
function encodeAddress(bytes) {
  let checksum = 0;
  for (const byte of bytes) {
    checksum ^= byte << 8;
    for (let bit = 0; bit < 8; bit++) checksum = ((checksum << 1) ^ (checksum & 0x8000 ? 0x1021 : 0)) & 0xffff;
  }
  return regroupBits([...bytes, checksum & 0xff, checksum >> 8], 8, 5).map((digit) => base32Digits[digit]).join("");
}

/**
 * Returns the version byte and the payload, without checking them.
 * @param {string} address
 */
function decodeAddress(address) {
  return regroupBits([...address].map((digit) => base32Digits.indexOf(digit)), 5, 8).slice(0, Math.floor((5 * address.length) / 8) - 2);
}

/**
 * @param {string} name of what text should be
 * @param {string} text
 * @param {number} length
 * @param {RegExp} invalidCharacter
 * @param {string} alphabet describes the valid characters
 */
function checkCharacters(name, text, length, invalidCharacter, alphabet) {
  const invalid = invalidCharacter.exec(text);
  if (invalid) throw new Error(`Character ${invalid.index + 1} is "${invalid[0]}", but ${name} has only ${alphabet}.`);
  if (text.length !== length) throw new Error(`This has ${text.length} characters, but ${name} has ${length}.`);
}

/**
 * @param {string} address in upper case, which starts with G, M or C
 * @returns {{account: string, muxedID: string}} muxedID is empty unless it starts with M
 */
function parseAddress(address) {
  const [article, name, length, versionByte] = addressForms[address[0]];
  checkCharacters(`${article} ${name}`, address, length, /[^A-Z2-7]/u, "letters and the digits 2 to 7");
  const payload = decodeAddress(address).slice(1);
  if (encodeAddress([versionByte, ...payload]) !== address) throw new Error(`The checksum of this ${name} is wrong, so at least one character is mistyped.`);
  if (versionByte !== muxedVersionByte) return { account: address, muxedID: "" };
  return {
    account: encodeAddress([accountVersionByte, ...payload.slice(0, keyBytes)]),
    muxedID: String(new DataView(Uint8Array.from(payload.slice(keyBytes)).buffer).getBigUint64(0)),
  };
}

/**
 * @param {string} account a valid G or C address
 * @param {string} muxedID
 */
function formatMuxedAddress(account, muxedID) {
  if (contractPattern.test(account)) throw new Error("A contract has no muxed address; give the ID in Memo.");
  if (!/^\d+$/.test(muxedID) || BigInt(muxedID) >= 2n ** 64n) throw new Error(`The muxed ID is "${muxedID.slice(0, 80)}", expected a whole number below 2^64.`);
  const id = new DataView(new ArrayBuffer(8));
  id.setBigUint64(0, BigInt(muxedID));
  return encodeAddress([muxedVersionByte, ...decodeAddress(account).slice(1), ...new Uint8Array(id.buffer)]);
}

/**
 * Removes the characters that have no glyph, such as the zero-width spaces that chats and documents put into long words.
 * @param {string} text any input but a memo, of which every byte counts
 */
function normalizeInput(text) {
  return text.replace(/\p{Default_Ignorable_Code_Point}/gu, "").trim();
}

/** @param {string} text */
function isSecretKey(text) {
  return /\bS[A-D][A-Z2-7]{50}/i.test(normalizeInput(text));
}

/** @param {string} text */
function isLedgerNumber(text) {
  return /^\d[\d,]{0,19}$/.test(text);
}

/**
 * Reports whether text looks like a date or a time. The node parses it.
 * @param {string} text
 */
function isTime(text) {
  return /\d[-/.]\d\d?[-/.]\d|^\d{8}T\d|\b(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*\b.*\b\d{4}\b/i.test(text);
}

/**
 * Returns CODE:ISSUER for an asset as the page or a wallet prints it, and else an empty string.
 * @param {string} text
 */
function parseIssuedAsset(text) {
  const [, code, issuer] = /^(\w{1,12})(?:\s+from\s+|\s*[-:]\s*|\s+)(G\w{55})\b/.exec(text) ?? [];
  return issuer ? `${code}:${issuer}` : "";
}

/**
 * Tells by its form what the text of the search field names.
 * @param {string} input
 * @returns {{kind: "ledger" | "transaction" | "account" | "asset" | "claimable_balance", key: string}}
 */
function parseLookupKey(input) {
  const text = normalizeInput(input);
  if (isSecretKey(text)) throw new Error("This is a secret key. It was not sent anywhere; look up the account ID, which starts with G.");
  const asset = parseIssuedAsset(text);
  if (asset) return { kind: "asset", key: asset };
  if (isLedgerNumber(text) || /^latest$/i.test(text) || isTime(text)) return { kind: "ledger", key: text };
  const key = text.replace(/^0x|\s/g, ""); // a key may have been copied across a line break
  const address = key.toUpperCase();
  if (claimableBalancePattern.test(key)) return { kind: "claimable_balance", key: key.startsWith("0") ? key.toLowerCase() : address };
  if (/^[GM][A-Z0-9]{15}/.test(address) || contractPattern.test(address)) return { kind: "account", key: address };
  if ((key.match(/[0-9a-f]/gi) ?? []).length >= Math.max(16, 0.9 * key.length)) {
    checkCharacters("a transaction hash", key, 64, /[^0-9a-f]/iu, "the digits 0 to 9 and a to f");
    return { kind: "transaction", key };
  }
  // B and C are hex digits too, so a mistyped address is recognized only after a hash.
  if (/^C[A-Z0-9]{15}/.test(address)) return { kind: "account", key: address };
  if (/^B[A-Z0-9]{15}/.test(address)) checkCharacters("the address of a claimable balance", address, 58, /[^A-Z2-7]/u, "letters and the digits 2 to 7");
  throw new Error(`"${text.slice(0, 80)}" is not a ledger number, "latest", a date such as 2024-12-31, a transaction hash, an asset as CODE:ISSUER, `
    + "or an address that starts with G, M, C or B. To find a deposit by its memo or muxed ID, first look up the account that received it.");
}

/**
 * Returns a memo, typed exactly or copied as the page prints it, in percent-encoding, since it need not be UTF-8.
 * @param {string} text
 */
function parseMemo(text) {
  const [, hex] = /^((?:[0-9a-f]{2})+) \(hex\)$/i.exec(text.trim()) ?? [];
  if (hex) return hex.replace(/../g, "%$&");
  const patterns = [/^(.+) \(text\)$/, /^"( .*|.* |.* {2}.*)" \(quoted text\)$/, /^(\d+) \(id\)$/, /^([0-9a-f]{64}) \([a-z ]+, hex\)$/i];
  return encodeURIComponent(patterns.map((pattern) => pattern.exec(text.trim())?.[1]).find(Boolean) ?? text);
}

/**
 * Converts an asset as the page prints it to the form of the API. Other text is left for the node to judge.
 * @param {string} text
 * @param {() => Promise<string[]>} listAssets returns the assets, as CODE:ISSUER, that complete a code without its issuer
 */
async function parseAsset(text, listAssets) {
  const [poolOrContract] = /\b([0-9a-f]{64}|[LC][A-Z2-7]{55})\b/.exec(text) ?? [];
  const complete = poolOrContract ?? parseIssuedAsset(text);
  if (complete) return complete;
  if (!/^(?!xlm$|native$)[a-z0-9]{1,12}$/i.test(text)) return text;
  const similar = (await listAssets()).filter((asset) => asset.toUpperCase().startsWith(`${text.toUpperCase()}:`));
  const matches = similar.filter((asset) => asset.startsWith(`${text}:`));
  if (matches.length > 1) throw new Error(`In this range the account has held ${text} from ${matches.length} issuers; give one of ${matches.join(", ")}.`);
  if (matches.length === 1) return matches[0];
  if (similar.length > 0) throw new Error(`Asset codes are case-sensitive. In this range the account has not held ${text}, but it has held ${similar.join(", ")}.`);
  throw new Error(`In this range the account has not held ${text}. For another asset, give CODE:ISSUER.`);
}
