# The Parquet export, and other bulk answers

A warehouse could be loaded only with one request a ledger (370 a second), or from `getEvents` with a loader of one's own. The goal was tables with stable IDs, resumable, at 10,000
transactions a core-second including the store. All times are CPU times on a shared AMD EPYC machine at a load of 25 to 140.

## Where rows are made

| Option | Decision |
|---|---|
| The store writes Parquet | No. The store's cores serve queries, and a file would have to fit a request's limits of time and memory |
| The command reads `/horizon` or `/v1/` JSON | No. The store would decode and encode every record, and the command would parse it again, with nothing to check it against. Not measured |
| **The command reads `/v1/meta`** | The store spends 14 µs a transaction, and the content digest proves the input, with the code of the lake export |

Rows come from `decoded` and `movement`, so the export has no rule of its own about operations.

## Files without a manifest

A name with both ends of the range, as Galexie has, suits loaders that remember names. But extending the last file then means a new name and a deletion, and a kill between the two leaves
every row of it twice under `*.parquet`. So a file is named by its aligned partition alone, and replaced atomically by one with more ledgers. Its footer has its range and its last ledger's hash.
That is all the state: a second run reads footers, and no manifest can disagree with the files. A request that leaves a gap within a partition fills the gap, since a footer has one range.

The five `Put` calls of a partition are nested, so they stream, and that of `ledgers` commits last. 1,024 ledgers make a day of the public network 17 partitions, enough to run in parallel.

## Amounts

`DECIMAL(38, 7)` is the widest type that DuckDB has. An asset contract can mint 2^127 - 1 stroops to a contract, which has 39 digits. Refusing it would let anyone stop the export, and text for all amounts would
make every sum a cast. Such a row has a null `amount` and an `oversized_amount`. Tokens have their own table, since their unit is unknown and any contract can emit their events.

A path payment's rows would count its amount several times, so each side of a movement says whether it changes a balance. On a generated chain of 2.0M transactions and protocols 1 to 30,
the sums of those sides equal 400,766 of the node's 400,767 balances of accounts and contracts. The other is the root account's, by the 100 billion XLM of genesis.

## A fault of the library

The first version declared nullable columns with parquet-go's option `optional`. Tests on generated chains passed. On recorded ledgers of the public network, the fees in `movements` did not add up
to `fee_charged`. The first guesses, a fault in `movement` and one in the delta encoding, were wrong: the rows in memory added up, and equalled the file's if null was read as 0.
Version 0.32.1 compares its bitmap of nulls with `1<<y - 1` where it means `1<<(64-y) - 1`, and so wrote some nulls as 0 or as empty text, in 93 of 30,764 rows. Pointers take another path, so every
nullable column is a pointer, and a test looks for such values.

## Speed

Profile of 6,144 dense ledgers, the command alone:

| Version | CPU seconds | What changed |
|---|---|---|
| First | 36.9 | |
| Second | 28.5 | JSON of `details` without reflection, 8.0 to 2.4 s; meta is not encoded again, 1.4 s; one buffer for records, 0.9 s; prices without `big.Rat` and maps of the right size, 0.7 s |

What remains is flat: Parquet and zstd 21%, decoding of XDR and movements 18%, the maps of `decoded` 17%, validation and digests 14%.

| Input | Transactions a core-second, command and store |
|---|---|
| The generated chain: 1,997,323 transactions, 3.9M operations, 5.2M movements; 574 MB of files | 13,140, 13,220 and 13,460. The command took 122 to 124 s and the node 27 to 29 s |
| 40 recorded ledgers of protocols 20 and later, 11,072 transactions, with the store in the same process | 12,500 to 16,700 in six runs |

## Many statements

`statement --accounts` reads eight accounts at a time, and writes them in the order of the file through a channel of one page each, so its memory does not depend on an account's size.
One file was chosen over a file for each account: the CSV has the column `account`, and the output can then be atomic. The watermark is read once, since statements that end at different ledgers do not add up.
For 1,000 accounts and 10,000 ledgers it took 0.79 to 0.86 s, and `xargs -P8` took 9.2 to 9.8 s, alternated three times. The rows were equal.

## Events in `getLedgers`

Existing requests must keep their bytes, so the events are an option. A member of `params` cannot be set through the SDK's `RPCLedgerBackend`, and a flag of the store would make replies depend on the store that answers.
A parameter of the URL has neither fault. Adding the events takes 9 to 45 ms for a recorded ledger of 0.7 to 1.8 MB, and allocates 8 to 14 times its size, which the request reserves.
