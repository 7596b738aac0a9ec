// Calls Horizon's API with Stellar's JavaScript SDK. The last argument is the IDs of the account's payments.
import assert from "node:assert/strict";
import { Horizon, NotFoundError } from "@stellar/stellar-sdk";

const [url, token, address, paymentList] = process.argv.slice(2);
const expectedIDs = paymentList.split(",");
const server = new Horizon.Server(url, { allowHttp: true, authToken: token });

assert.equal((await server.loadAccount(address)).accountId(), address);
assert.equal(await server.fetchBaseFee(), 100);
await assert.rejects(server.transactions().transaction("0".repeat(64)).call(), NotFoundError);

/** @type {string[]} */
const pagedIDs = [];
let page = await server.payments().forAccount(address).limit(13).call();
const [payment] = page.records;
for (; page.records.length > 0; page = await page.next()) {
  pagedIDs.push(...page.records.map((record) => record.id));
}
assert.deepEqual(pagedIDs, expectedIDs);

const transaction = await payment.transaction();
assert.equal(transaction.hash, payment.transaction_hash);
assert.equal((await transaction.ledger()).sequence, transaction.ledger_attr);
assert((await transaction.operations({ limit: 200 })).records.some((operation) => operation.id === payment.id));
const joined = await server.operations().forAccount(address).includeFailed(true).join("transactions").limit(1).call();
assert.equal((await joined.records[0].transaction()).hash, joined.records[0].transaction_hash);

// A stream sends no header of the SDK, so its token is the password of the URL. It reconnects after each 10 payments.
const streamURL = new URL(url);
streamURL.username = "monitor";
streamURL.password = token;
/** @type {string[]} */
const streamedIDs = [];
await new Promise((resolve, reject) => {
  const close = new Horizon.Server(streamURL.href, { allowHttp: true }).payments().forAccount(address).cursor(expectedIDs[0]).stream({
    onmessage: (record) => {
      if (streamedIDs.push(record.id) === expectedIDs.length - 1) {
        close();
        resolve(undefined);
      }
    },
    onerror: (event) => "status" in event && event.status !== undefined && reject(new Error(JSON.stringify(event))),
  });
});
assert.deepEqual(streamedIDs, expectedIDs.slice(1));
