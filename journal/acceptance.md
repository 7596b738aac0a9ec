# Acceptance on the standard chain

Run once at commit f7a4aab, on ledgers 1 to 1,999,999 (9,998,098 transactions in the whole chain) from a directory mirror
without faults. Other jobs loaded the machine, so no time is reported.

| Check | Outcome |
|---|---|
| `export`, then `diff -r` with the generated archive | No difference in 300,988 files, 9.9 GB |
| `verify` | 7,813 segments intact |
| `stellar-archivist scan --verify` on the generated archive | Exit 0: 1,999,999 headers, transaction sets and result sets, and 175,988 buckets |
| The same on the node's `/archive/` | Exit 0, with the same counts |
| `sync --workers 1` and `--workers 30` | The same SHA-256 for each of the 7,813 segment files; content digest `d704a4c7387baa8c...` |

`cmd/ledgersync/determinism_test.go` repeats the checks of the node on chains of 4,095 and 8,191 ledgers, with 1 and 8
workers. `TestChainAndForkPassArchivist` scans a generated archive.
