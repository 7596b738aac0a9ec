// Reads streams with Stellar's JavaScript SDK, from a server that cuts the first connection of each client at the offset in its URL.
// The argument is the server's Unix socket. Standard input describes one stream.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import http from "node:http";
import net from "node:net";
import { Horizon } from "@stellar/stellar-sdk";

/** @type {{Path: string, Query: string, Offsets: number[], Records: any[]}} */
const { Path: path, Query: query, Offsets: offsets, Records: records } = JSON.parse(readFileSync(0, "utf8"));
const concurrentClientCount = 32;
const retryMilliseconds = 1000;
const maxTimeoutMilliseconds = 2 ** 31 - 1;

// So many connections would exhaust the TCP ports, and would each wait for the stream's "retry".
Object.assign(http.globalAgent, { createConnection: () => net.connect(process.argv[2]) });
const setRealTimeout = setTimeout;
Object.assign(globalThis, {
  setTimeout: (/** @type {() => void} */ callback, /** @type {number} */ delay) => setRealTimeout(callback, delay === retryMilliseconds ? 0 : delay),
});

/** @param {any} record @returns {string} */
const getKey = (record) => record.paging_token ?? record.value;
const expectedKeys = records.map(getKey);

/** Returns the keys of the records that one client gets, up to the last expected one. @param {number} offset */
function readStream(offset) {
  // The builders of the routes differ only in their URL.
  const builder = /** @type {any} */ (new Horizon.Server("http://node", { allowHttp: true }).ledgers());
  builder.url.path(`/${offset}${path}`).query(query);
  /** @type {string[]} */
  const keys = [];
  return new Promise((resolve, reject) => {
    const close = builder.stream({
      reconnectTimeout: maxTimeoutMilliseconds,
      onmessage: (/** @type {any} */ record) => {
        keys.push(getKey(record));
        if (keys.at(-1) === expectedKeys.at(-1)) {
          resolve([...keys]);
          queueMicrotask(close);
        }
      },
      onerror: (/** @type {any} */ event) => {
        const isServerGone = event.message?.startsWith("connect ");
        if (event.status || isServerGone) reject(new Error(`offset ${offset}: ${event.status ?? event.message}`));
      },
    });
  });
}

const remainingOffsets = offsets.values();
await Promise.all(Array.from({ length: concurrentClientCount }, async () => {
  for (const offset of remainingOffsets) {
    const keys = await readStream(offset);
    assert.deepEqual(keys, expectedKeys, `cut at offset ${offset}: expected ${expectedKeys}, actual ${keys}`);
  }
}));
