# XDR as JSON

**Problem.** `xdrFormat: json` must equal stellar-rpc's output, which comes from a Rust library. No Go library for it was available.

Reflection over the SDK's `xdr` structs loses the names: `txSUCCESS` and `TX_SUCCESS` both become `TxSuccess`, and the JSON form
strips a common prefix only at an underscore. The SDK's `gxdr` package keeps the original names, so its types are walked once and
compiled into functions that convert bytes to JSON without decoding.

The tests compare real ledgers and 6,000 random values with Stellar's WebAssembly build.
Their first run found that an optional or an array drops its element's typedef (`ContractID` came out as hex), and that structs,
not only unions, are recursive.
