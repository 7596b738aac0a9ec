// Shows the state after a ledger beside balances: an account's signers and entries, claimable balances, and an asset's supply and holders.

/**
 * @typedef {{unconditional?: boolean, abs_before?: string, rel_before?: string, not?: Predicate | null, and?: Predicate[], or?: Predicate[]}} Predicate
 * @typedef {{destination: string, predicate: Predicate}} Claimant
 * @typedef {{address: string, id: string, asset: string, amount: string, claimants: Claimant[], is_clawback_enabled: boolean,
 *   sponsor?: string, last_modified_ledger: number}} ClaimableBalance
 * @typedef {{title: string, listNames: string[], headings: string[], describeItem: (item: any, ledger: number, owner: string) => Content[]}} StateList
 */

/**
 * Returns when a claimant may claim, in words.
 * @param {Predicate | null | undefined} predicate only a failed transaction can lack one
 * @returns {string}
 */
function formatPredicate(predicate) {
  /** @type {(operands: Predicate[], operator: string) => string} */
  const join = (operands, operator) => operands.map((operand) => (operand.and || operand.or ? `(${formatPredicate(operand)})` : formatPredicate(operand))).join(operator);
  if (!predicate) return "invalid";
  if (predicate.and || predicate.or) return join(predicate.and ?? predicate.or ?? [], predicate.and ? " and " : " or ");
  if (predicate.abs_before) return `before ${formatUTCTime(predicate.abs_before)}`;
  if (predicate.rel_before) return `within ${predicate.rel_before} s of its creation`;
  if (predicate.not?.abs_before) return `from ${formatUTCTime(predicate.not.abs_before)}`;
  return predicate.unconditional ? "at any time" : `not (${formatPredicate(predicate.not)})`;
}

/** @param {Claimant[]} claimants */
function createClaimants(claimants) {
  return createElement("div", "", ...claimants.map(({ destination, predicate }) => createElement("div", "", createParty(destination), ` ${formatPredicate(predicate)}`)));
}

/** @param {{sponsor?: string}} entry */
function createSponsor({ sponsor }) {
  return sponsor ? createParty(sponsor) : "";
}

/** @type {Record<string, string>} By the first letter of an address. */
const holderKinds = { G: "Account", C: "Contract", L: "Liquidity pool", B: "Claimable balance" };

/** @type {Record<string, StateList>} The lists by the lookup's parameter view, which is also the end of their path. */
const stateLists = {
  offers: {
    title: "Offers", listNames: ["offers"], headings: ["Offer ID", ">Amount", "Selling", "Buying", ">Price", "Sponsor", "Last changed"],
    describeItem: (offer, ledger) => [
      offer.id + (offer.is_passive ? " (passive)" : ""), offer.amount, createAsset(offer.selling, ledger), createAsset(offer.buying, ledger),
      `${offer.price} (${offer.price_r.n}/${offer.price_r.d})`, createSponsor(offer), createLookupLink(offer.last_modified_ledger),
    ],
  },
  data: {
    title: "Data entries", listNames: ["data"], headings: ["Name", "Value", "Sponsor", "Last changed"],
    describeItem: (entry) => [
      createBytes(entry.name_bytes ? decodeBase64(entry.name_bytes) : new TextEncoder().encode(entry.name)),
      entry.value ? createBytes(decodeBase64(entry.value)) : "empty", createSponsor(entry), createLookupLink(entry.last_modified_ledger),
    ],
  },
  claimable_balances: {
    title: "Claimable balances", listNames: ["claimable_balances"], headings: ["ID", ">Amount", "Asset", "Claimants", "Sponsor"],
    describeItem: (/** @type {ClaimableBalance} */ balance, ledger) => [
      createParty(balance.address), balance.amount, createAsset(balance.asset, ledger),
      createClaimants(balance.claimants), createSponsor(balance),
    ],
  },
  tokens: {
    title: "Tokens", listNames: ["tokens"], headings: ["Token", ">Sum of events", "Movements"],
    describeItem: (token, _ledger, owner) => [
      createStateLink(createShortCode(token.contract_id), { q: token.contract_id, view: "holders" }), token.balance,
      createStateLink("List them", { q: owner, asset: token.contract_id }),
    ],
  },
  holders: {
    title: "Holders", listNames: ["holders", "other_holders"], headings: ["Holder", "Kind", ">Balance"],
    describeItem: (holder) => [
      createElement("span", "", createParty(holder.account_id), ...createFreezeNotice(holder)), holderKinds[holder.account_id[0]], holder.balance,
    ],
  },
};

/**
 * @param {string} view a key of stateLists
 * @param {string} owner an account, a contract or an asset
 * @param {Lookup} lookup
 * @param {number} ledger
 * @returns {Promise<Content[]>}
 */
async function describeStateList(view, owner, lookup, ledger) {
  const { title, listNames, headings, describeItem } = stateLists[view];
  const kinds = contractPattern.test(owner) ? "" : "?kinds=all"; // The holders of a token have no kinds.
  const path = view === "holders" ? `v1/assets/${owner}/holders${kinds}` : `v1/accounts/${owner}/${view}`;
  // A cursor has the ledger of its first page, which the watermark may have passed since.
  const page = await fetchPage(path, listNames, lookup.pages ? {} : { ledger: String(ledger) }, lookup);
  const { items, nextCursor, notes = [], ledger: pageLedger = ledger, asset = owner } = page;
  const list = items.length > 0 ? createTable(headings, items.map((item) => describeItem(item, pageLedger, owner)))
    : createElement("p", "muted", lookup.pages ? "No more." : "None.");
  return [
    createElement("h3", "", title, ...(asset === owner ? [] : [" of ", createAsset(asset, pageLedger)]), " after ledger ", createLookupLink(pageLedger)),
    createElement("p", "muted", notes.join(" ")), ...addPageLinks(list, lookup, nextCursor),
  ];
}

/**
 * @param {{ledger: number, sequence_number: string, signers: {key: string, weight: number, type: string, sponsor?: string}[], thresholds: Record<string, number>,
 *   flags: Record<string, boolean>, home_domain?: string, inflation_destination?: string, sponsor?: string}} account
 * @returns {Content[]}
 */
function describeSigners({ ledger, signers, thresholds, flags, ...settings }) {
  const flagNames = Object.keys(flags).filter((name) => flags[name]).join(", ").replaceAll("_", " ");
  return [
    createElement("h3", "", "Signers and settings after ledger ", createLookupLink(ledger)),
    createTable(["Signer", ">Weight", "Type", "Sponsor"], signers.map((signer) =>
      [createParty(signer.key), signer.weight > 0 ? String(signer.weight) : "0: cannot sign", formatLabel(signer.type), createSponsor(signer)])),
    createFieldList([
      ["Thresholds", `low ${thresholds.low_threshold}, medium ${thresholds.med_threshold}, high ${thresholds.high_threshold}`], ["Flags", flagNames || "none"],
      ...listFields({
        home_domain: settings.home_domain ?? null, inflation_destination: settings.inflation_destination ?? null, sponsor: settings.sponsor ?? null,
        sequence_number: settings.sequence_number,
      }, ledger),
    ]),
  ];
}

/**
 * Shows key with the field As of, and what describeState returns for the ledger in that field.
 * @param {string} key
 * @param {Lookup} lookup
 * @param {Coverage} coverage
 * @param {(ledger: number) => Promise<Content[]>} describeState
 */
async function describeAtLedger(key, lookup, coverage, describeState) {
  const state = await resolveLedger(coverage, lookup.at).then(async ({ ledger, notes }) => [...notes, ...await describeState(ledger)])
    .catch((error) => [createFailure(error)]);
  const form = createAtForm(lookup, (at) => openLookup({ q: key, at }));
  return [createElement("p", "", createCode(key)), form, createElement("div", "state", ...state)];
}

/**
 * @param {string} key a B address, or an ID in hex
 * @param {number} ledger
 * @returns {Promise<Content[]>}
 */
async function describeClaimableBalance(key, ledger) {
  try {
    /** @type {ClaimableBalance} */
    const balance = await fetchJSON(`v1/claimable_balances/${key}?ledger=${ledger}`);
    return [createElement("h3", "", "Unclaimed after ledger ", createLookupLink(ledger)), createFieldList([
      ["Amount", createElement("span", "", `${balance.amount} `, createAsset(balance.asset, ledger))], ["Claimants", createClaimants(balance.claimants)],
      ["Sponsor", createSponsor(balance) || "none"], ["Clawback", balance.is_clawback_enabled ? "enabled" : "disabled"],
      ["Last changed", createLookupLink(balance.last_modified_ledger)], ["Address", createCode(balance.address)], ["ID", createCode(balance.id)],
    ])];
  } catch (error) {
    const [, removalLedger] = /clawed back in ledger (\d+)$/.exec(formatError(error)) ?? [];
    if (!removalLedger) throw error;
    return [createElement("p", "colored warning", "It was claimed or clawed back in ledger ", createLookupLink(removalLedger), ". ",
      createLink("Show it before that", { q: key, at: String(Number(removalLedger) - 1) }))];
  }
}

/** @type {{path: string, table: HTMLElement} | undefined} The last complete supply, which each page of the holders shows. */
let lastSupply;

/**
 * Returns an element that shows the supply once the node has summed it, which takes many requests for an asset with many holders.
 * @param {string} asset
 * @param {number} ledger
 */
function createSupply(asset, ledger) {
  const [path, { signal }] = [`v1/assets/${asset}/supply?ledger=${ledger}`, lookupController];
  const fetchTable = async () => {
    let page = await fetchJSON(path, signal);
    while (!page.supply) page = await fetchJSON(appendQuery(path, { cursor: page.next_cursor }), signal);
    const rows = ["trust_lines", "contracts", "liquidity_pools", "claimable_balances", "total"]
      .map((name) => [formatLabel(name), page.supply[name].amount, formatCount(page.supply[name].entry_count)]);
    lastSupply = { path, table: createTable(["Held in", ">Amount", ">Entries"], rows) };
    return lastSupply.table;
  };
  const element = createElement("div", "supply", createElement("p", "muted", "Summing every holder…"));
  (lastSupply?.path === path ? Promise.resolve(lastSupply.table) : fetchTable()).catch(createFailure).then((content) => element.replaceChildren(content));
  return element;
}

/**
 * @param {string} asset CODE:ISSUER
 * @param {Lookup} lookup
 * @param {number} ledger
 */
async function describeAsset(asset, lookup, ledger) {
  // Later pages of the holders are those of the first page's ledger.
  const holders = await describeStateList("holders", asset, { ...lookup, at: String(ledger) }, ledger);
  return [
    createElement("p", "", "Issued by ", createLookupLink(asset.slice(asset.indexOf(":") + 1))),
    createElement("h3", "", "Supply after ledger ", createLookupLink(ledger)), createSupply(asset, ledger), createElement("div", "results", ...holders),
  ];
}
