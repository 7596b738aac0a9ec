# Proving the first protocols with `--engine meta`

## Problem

Before protocol 8, defects of stellar-core created and destroyed lumens, so no rule on envelopes and results determines an operation's changes. The prover checked none,
and a lake could [falsify statements and events](bugs/forged-changes-before-protocol-8.md). [The first design](unproven-values.md) listed that among what no proof can reach,
and assumed that execution would need the transactions files. Both were wrong: the meta holds the hashed transaction set, and the replay engine executes those protocols.

## Options

Only the last was built. The others were rejected by reading.

| Option | Result |
|---|---|
| Give the engine an executor up to protocol 7 | Closes each ledger once. Every chain starts at protocol 0, so each such node would need transactions files, and its provenance would change |
| Apply the rules of protocol 8, with exceptions for each defect | The defects depend on stellar-core's caches. Modeling them is execution |
| Execute beside the prover, and refuse a differing copy | Blames the source. But a difference that is due to an old producer would halt a node with true meta |
| Execute beside the prover, and store the executed meta (chosen) | Fetches, provenance and halts stay as they were. The digest is that of the default engine |

The second session starts from a clone of the prover's bucket list, and follows it ledger by ledger. It needs the offers, which a prover's shallow state omits,
so a chunk that starts before protocol 8 loads a whole snapshot.

If execution fails, the ledger keeps the source's meta, with a warning. A meta source thus remains the remedy for a `diverged` halt. A source cannot provoke that,
since the execution reads only the anchored header, the hashed set and the proven state. A repair still selects the stitched meta by its digest.

## Cost

Measured in three alternated runs of `sync --engine meta`, on four cores of a loaded machine, with 4,095 ledgers of 30 transactions at protocol 4. The digests were equal.

| | Before | After |
|---|---|---|
| Wall time, s | 1.37, 1.58, 1.42 | 2.38, 2.45, 2.16 |
| CPU time, s | 3.5, 3.3, 3.1 | 6.4, 6.1, 5.9 |

That is about 23 µs more CPU time a transaction. Ledgers from protocol 8 on are not executed. The whole snapshots were not measured at the public network's size,
and the sizing model does not count this cost.
