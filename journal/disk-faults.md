# Failed reads and blocked disks

## Problems

With `pread` failing for 3 s, a store deleted all 256 of its intact segments, because `EIO` counted as damage and damage meant deletion.
One store of three with a blocked `fsync` stalled the node for 184 s: it kept reporting, and kept telling workers that their uploads advanced.

## Failed reads

| Option | Result |
|---|---|
| Only stop counting `EIO` as damage | A bad sector would count as a replica forever, and a controller that returns wrong bytes for a moment would still erase the store |
| Keep a damaged file in the inventory until it is replaced | The coordinator sees enough copies and repairs nothing |
| **Move it to a quarantine** | Chosen. It leaves the inventory at once, is checked again with a growing interval, and is deleted only when this store or a peer has a verified copy |

A segment that gives only `EIO` goes there after a minute. An unreadable index file uses the mechanism of outdated key rules: it stays until each of its segments has a new run.

## Blocked disks

| Option | Result |
|---|---|
| Stop the keep-alives of an upload that waits for the disk | Adds the client's 3 s to the detection, and leaves the record, the index and shutdown blocked |
| End the store's session | Hides the cause, and takes the store's readable copies out of status |
| **A watchdog around the file system** | Chosen. A modification fails after 2.5 s without any completed sync, and later ones fail at once until it returns, so none is reordered |

Wrong guess: that a fixed limit would do. A disk whose syncs always take 4 s would never store a segment, and an existing test requires that it does.
Twice the duration of the last late call was wrong too: a second blockage then cost twice the first. The limit now doubles with each late call, and
the only store of a node reports the blockage but keeps waiting.

Measured once, with three stores and 300 ms closes: with every sync of one store delayed by 14 s (`strace -e inject`), the watermark stood still for
2.4 s and status named the directory and the call. Pausing the same store cost 2.8 s.

## Errors that do not count, and a worker's cache

A read that fails for lack of descriptors or memory says nothing about the disk, so it never leads to a quarantine.

A worker does not sync its bucket cache. A bucket is verified when it is opened. Later damage is reported when a lookup or a merge meets it, unless the lookup can answer from the intact records.
