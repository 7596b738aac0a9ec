# Checking the values within a ledger

## Problem

The bucket list hash proves only the end of a ledger, and each STATE only the value before it. [The first design](outside-meta.md) concluded that a source could
misattribute a change but not change a balance. That was wrong for anyone who reads a statement: with the final state intact, a source could charge 5 XLM against a hashed
fee of 100 stroops, pass 1,000,000 USDC through a trust line that exists only within the ledger, or move a claim's changes so that the transaction could never be read.

## Options

| Option | Result |
|---|---|
| Execute the classic transactions of every ledger | Needs the rules of protocols 20 to 30 and the order book, and stops at contracts |
| Run the statement of every touched account, and refuse an `adjustment` row | Quadratic in the accounts of a transaction. It misses amounts that the reader takes from the meta, since those always agree with it |
| Derive the movements once with the readers' code, and require in each step that every holding changes by their sum (chosen) | One map for each transaction. Counting claimable balances and pools as holders pins the amounts of claims |

The three known forgeries needed only the sum and the fee. Looking for their relatives gave the other rules:

| Forgery that passes the sum | Rule |
|---|---|
| A larger Soroban fee with a larger refund, so that `feeCharged` still matches | The fee before the refund follows from the bid, the resource fee and the set's base fee |
| Two amounts that cancel in a fee bump's `txChangesBefore`, which is one step with two changes of an account | No balance changes there |
| An empty trust line or account that exists only within the ledger | An operation creates only what it names |
| A claim of another balance; other amounts for a deposit and a withdrawal of one account | The envelope's ID; the engine's pool arithmetic |
| A flipped `set_authorized` event | The envelope's flags |
| A change of balance moved into an upgrade or an eviction | Neither has one |

A false refusal halts a real sync, so the check also runs on all recorded meta and on every transaction of stellar-core's test scripts, which have the revocations
of pool shares that no recorded ledger has. It refuses none. One trap came from stellar-core's source and from no sample: at protocol 20 a classic transaction could carry Soroban resources.

These rules prove amounts. [Other values](unproven-values.md) reached replies too.

## Cost

`BenchmarkProveChain`, 200,000 transactions, in core-µs a transaction, alternated on three cores of a loaded machine:

| Version | Runs |
|---|---|
| Without the check | 14.9, 19.4, 21.2, and later 21.0, 20.5, 18.9 |
| With it, deriving every event | 38.5, 45.9, 44.8 |
| Deriving events only for the two operations where that can fail (chosen) | 40.1, 36.2, 36.2 |

About half of the check is the SDK's decoding of envelopes and results. Views would avoid that, but the check would then no longer be the code that serves the data. Executed ledgers pay nothing.

## Repair with sources that differ

A repair used whichever source answered, and the leader refused the segment until that happened to be the right one for every ledger. Pinning the source in the catalog
fails when a checkpoint came from several, or its URL has changed. A lease now carries the stitched content digests. After a mismatch the worker fetches every source's copy, amends it
from the ledger that it has just proven, and searches: each source alone, then one change of source, and so on, up to 16 GiB hashed. The digest is the proof, so no state is rolled back.
Sources that differ in every ledger and alternate often within a checkpoint remain out of reach; the repair then halts and names them.

## The repair at protocol 24

The ledger that upgrades to 24 archives by the rule of 23, because stellar-core scans before it applies the ledger and restarts the scan only for the upgrade to 23.

A repaired entry that is restored within the same checkpoint is missing from that checkpoint's hot archive. The first guess was to copy its RESTORED value. But stellar-core
stamps that with the restoring ledger, and all 478 real repairs have another `lastModifiedLedgerSeq` than the value that they replace; 69 differ in nothing else. The older record in the live list
may have been merged away. So the field is searched against the header hash, rehashing only the rest of level 0 for each candidate. For the real entries that is up to 3 million candidates
over up to 215 KB, projected at some minutes of one core. Two such entries multiply, which is out of reach. Whether the public network has any is unknown.

## RESTORED marks

A restoration of an entry that is still in the live list gives the same bucket records as an update, so a source could add or drop its marks, and the raw meta was served with them.
The manual listed that as unprovable, which was wrong: the TTL before the change decides it. The prover now requires three things of each list of changes.

| Rule | Forgery that it refuses |
|---|---|
| An entry and its TTL are marked together | A mark added to an unchanged entry, or taken from one of the pair |
| A marked TTL had expired, or is absent | An extension presented as a restoration |
| From protocol 23, an expired TTL is written without a mark only beside its temporary entry | A restoration presented as an extension |

The rules follow from stellar-core's `processOpLedgerEntryChanges`. Keys are hashed only in a list that has a mark or an expired TTL. The value of a TTL that is marked and then extended
in the same operation stays unproven, like every value between two changes.

## One pass, and summaries

The check was 48% of the proof. It walked the canonical meta three times, for the transactions, their changes and the final entries, and the SDK decoded every envelope and result:
8.5 µs for a contract call, mostly its footprint and arguments, which no movement reads.

| Option | Result |
|---|---|
| Derive movements from views | A second implementation, so the check would no longer be the code that serves the data |
| Decode only the fields that the same code reads, into reused memory (chosen) | Sources, fees and operation types come from the cursor. The SDK decodes the bodies and results that move something |

Only an envelope and a result that the cursor measures itself take that path. A test requires that the SDK decodes every such value, also after each word is replaced, so the readers still accept
whatever the check does. Any other form, and any transaction that changes an authorization, is decoded whole. Both are covered by the header's hashes, so a source gains no freedom.
Another test compares the movements, the changes and every field that the check reads with those of the whole decoding, on all recorded ledgers and a generated chain.

The cursor now also measures contract calls, fee-bump results and keys, which the codec and the index use too. `ParseAsset` tried each event's asset as a pool's address first, and the SDK recorded a stack trace for that failure: 0.8 µs a transaction.

`BenchmarkProveChain` on the contract ledgers of `mainnet.json` cut to 2M transactions, with the lake and the merges, took 38.1 core-µs a transaction before and 31.5 after, side by side, once. The changes were not timed apart.
In profiles of two whole syncs, the proof went from 35 to 22 µs. With 7 for the lake, 4 for merges and about 21 for the writer, that is a projected 55, so **the goal of 45 is still missed.**

Of the proof, lookups are now a fifth, the check 38% and parsing 15%. Not built, with projected gains: validating a lake's object with the cursor instead of the SDK (1 µs, for a second grammar
on untrusted input), a cache of entries across ledgers (1 µs, since the costly keys are new ones), and a list instead of a map for the differences (0.5 µs, but quadratic in a transaction's trades).
