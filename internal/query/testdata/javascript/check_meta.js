// Reads transactions and ledgers of the public network with Stellar's JavaScript SDK.
// Standard input has the expected transactions.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { rpc } from "@stellar/stellar-sdk";

/** The newest protocol whose headers and envelopes this version of the SDK decodes. */
const newestDecodedProtocol = 26;

const server = new rpc.Server(process.argv[2], { allowHttp: true });
/** @type {{Hash: string, Meta: string, Ledger: number, Protocol: number, Events: string[] | null}[]} */
const transactions = JSON.parse(readFileSync(0, "utf8"));
const checkedLedgers = new Set();
let decodedCount = 0;

for (const expected of transactions) {
  const raw = await server._getTransaction(expected.Hash);
  assert.deepEqual([raw.ledger, raw.resultMetaXdr], [expected.Ledger, expected.Meta]);
  if (expected.Protocol > newestDecodedProtocol) continue;

  const actual = await server.getTransaction(expected.Hash);
  assert(actual.status !== rpc.Api.GetTransactionStatus.NOT_FOUND);
  assert.equal(actual.resultMetaXdr.toXDR("base64"), expected.Meta);
  if (expected.Events) {
    assert.deepEqual(actual.events.contractEventsXdr.flat().map((event) => event.toXDR("base64")), expected.Events);
  }
  decodedCount++;
  if (!checkedLedgers.has(expected.Ledger)) {
    checkedLedgers.add(expected.Ledger);
    const { ledgers } = await server.getLedgers({ startLedger: expected.Ledger, pagination: { limit: 1 } });
    assert.equal(ledgers[0].metadataXdr.value().ledgerHeader().header().ledgerVersion(), expected.Protocol);
  }
}
console.log(`${decodedCount} decoded, in ${checkedLedgers.size} ledgers`);
