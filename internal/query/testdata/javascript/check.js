// Calls each RPC method with Stellar's JavaScript SDK. The arguments are the expected answers.
import assert from "node:assert/strict";
import { rpc, TransactionBuilder } from "@stellar/stellar-sdk";

const [url, passphrase, watermark, address, transactionCount] = process.argv.slice(2);
const server = new rpc.Server(url, { allowHttp: true });

assert.equal((await server.getHealth()).latestLedger, Number(watermark));
assert.equal((await server.getNetwork()).passphrase, passphrase);
assert.equal((await server.getVersionInfo()).protocolVersion, 19);
assert.equal((await server.getLatestLedger()).sequence, Number(watermark));
assert.equal((await server.getAccount(address)).accountId(), address);
assert.equal((await server.getTransaction("0".repeat(64))).status, "NOT_FOUND");

const { ledgers } = await server.getLedgers({ startLedger: 150, pagination: { limit: 3 } });
assert.deepEqual(ledgers.map((ledger) => ledger.metadataXdr.value().ledgerHeader().header().ledgerSeq()), [150, 151, 152]);

const { events } = await server.getEvents({ startLedger: 150, filters: [{ type: "contract" }], limit: 3 });
assert.deepEqual(events.map((event) => event.topic[0].sym().toString()), ["fee", "fee", "fee"]);

let actualCount = 0;
let page = await server.getTransactions({ startLedger: 1, pagination: { limit: 200 } });
while (page.transactions.length > 0) {
  for (const transaction of page.transactions) {
    assert.equal(TransactionBuilder.fromXDR(transaction.envelopeXdr, passphrase).hash().toString("hex"), transaction.txHash);
  }
  const [listed] = page.transactions;
  const found = await server.getTransaction(listed.txHash);
  assert(found.status !== rpc.Api.GetTransactionStatus.NOT_FOUND);
  assert.deepEqual([found.status, found.ledger, found.resultMetaXdr.toXDR()], [listed.status, listed.ledger, listed.resultMetaXdr.toXDR()]);
  actualCount += page.transactions.length;
  page = await server.getTransactions({ pagination: { cursor: page.cursor, limit: 200 } });
}
assert.equal(actualCount, Number(transactionCount));
