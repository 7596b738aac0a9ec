# Splitting the store

`segmentstore.Store` and `store.server` had grown by one field for each feature, and any method could change any field. The fields of
`StoreCommand` were executed in the order of their declaration. The split changes no stored byte, and no order of syncs and renames.

## Counts

Measured with `go/ast` at a9364653 and after the split, without tests. The last five rows cover `wire/protocol`, `store`, `segmentstore` and the new packages.

| | Before | After |
|---|---|---|
| Methods and fields of `segmentstore.Store` | 154 and 33 | 66 and 20 |
| Methods and fields of `store.server` | 94 and 39 | 19 and 27 |
| Fields of `StoreReport` | 28 | 19 |
| Fields of `StoreCommand` | 21 | 3, with 9 in its state and 5 in its requests |
| Lines of package `store` | 3,978 | 2,281 |
| Lines of package `segmentstore` | 3,560 | 3,085 |
| Lines | 8,996 | 10,385 |
| `&&` and `\|\|` for each 1,000 lines | 24.5 | 12.6 |
| `if` with three or more terms | 30 | 0 |
| `if` with two terms | 96 | 71 |
| `if` that starts with a call, or an assignment to anything but `err` | 17 | 0 |

The code is 15% longer: options, constructors, imports and the separate `if` statements. Many of the 71 guard a nil pointer or exempt
one error, as in `err != nil && !errors.Is(err, fs.ErrNotExist)`, where a second `if` would state no second reason.

## The parts

| Package or type | Job | Its state |
|---|---|---|
| `localdisk` | Whether the disk accepts another file | Reservations, the full disk, the last failed write |
| `objectfiles` | The objects and their layouts | Sizes, transfers, times of use |
| `segmentstore.entryTable` | The members, and the queue of their changes | The map and its totals |
| `segmentFiles`, `loader` | Paths, opening and renaming; what `Open` reads | The directory's mutex and its shared sync |
| `checksumFiles`, `contentChecker`, `receiptProver` | The three kinds of proof | Unsaved checksums, slots |
| `suspectSet`, `ForeignDirectory` | Files that are not served | Failing and quarantined files |
| `segmentstore.Converter`, `mergeproof` | The two migrations that run beside a serving store | Their progress and marks |
| `credit`, `storehttp` | Flow control of uploads; replies of the internal port | The queue of uploads |
| `bucketserver` | Deep buckets for workers, and their objects | The cache, the mirrors, the cores' slots |
| `cloneserver` | Files for clones and backups | Slots, connections to peers |
| `membership`, `foundFiles`, `replicaChecker`, `transferServer`, `historyServer`, `sourceRelay` | The rest of package `store` | |

`Store` keeps what must change the table, the index and the files together: put, read, remove, quarantine and scrub. The lock order is
a range's mutex, the table's, and then that of one other part. `objectfiles` calls back into the store only without its own mutex.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Requests of a command | One struct for each kind: copies, removals, reads. `applyCommand` gives the order and its reasons | One list of tagged requests, run in the leader's order. The order is an invariant of the store, and every sender would have to keep it |
| Disk flags | `DiskHealth`, with `IsFull` and `HasBlockedWrite` now exclusive | One enumeration. A disk can be full and slow, or fail reads and writes, at once |
| Segments that open after the server | `segmentstore.Future`, which each part is given | Creating the parts once the identity is known. A store answers for buckets and the consensus before that |
| The scrub | Methods of `Store` | A type of its own. It would have no state but a pointer to the store |
| The conversion of old segments | A type above `Store`, which `Store` does not call | Package `migration`. That runs before a store serves, and a rewrite of every segment would keep the store away for as long |

## What remains

- `session` embeds `*server`, since a command touches nearly every part.
- `bucketserver`, `mergeproof` and `storehttp` are tested through whole stores, in package `store`.
- Apart from imports and test fixtures, a search for repeated runs of six lines finds two pairs, alike only in shape. They were left.
- Three durations now derive from the heartbeat, with their values unchanged: the shortest time of a full disk, the timeout of a merge's proof,
  and the keep-alive of a backup. The others are retention times, or belong to the kernel.

## Differences in behaviour

- `Replicated` takes effect before the `Prepare`, copies and deletions of its command, not between the deletions and the files that are set aside.
- An absent object is reported as "no such object", not "no such segment".
