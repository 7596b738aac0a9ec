// Compares the JSON form of XDR values with that of Stellar's own library. Each line of the input is
// {type, xdr, json}. It prints how many values it compared; the library cannot read those of newer protocols.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { decode, initSync } from "@stellar/stellar-xdr-json";

initSync(readFileSync(new URL("node_modules/@stellar/stellar-xdr-json/stellar_xdr_json_bg.wasm", import.meta.url)));

let comparedCount = 0;
for await (const line of createInterface({ input: process.stdin })) {
  const { type, xdr, json } = JSON.parse(line);
  let expected;
  try {
    expected = decode(type, xdr);
  } catch {
    continue;
  }
  // This version of the library still writes the field "type" with the suffix that its language needs.
  assert.deepEqual(json, JSON.parse(expected.replaceAll('"type_":', '"type":')));
  comparedCount++;
}
console.log(comparedCount);
