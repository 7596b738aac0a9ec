# The size and the ranges of a stored bucket

## Problem

Objects became MinLZ streams ([served-buckets.md](served-buckets.md)), so no store knew the size of the gzip file that `/archive/` serves. `HEAD` lost its `Content-Length`, and so did a `GET` above 256 MiB.
A range waited until the whole file was compressed into a temporary file, which was kept for a minute. Release ad0d03ff had stored the gzip file, and answered all of these at once.

## Options

The costs are projected from 5.9 core-seconds to compress a gigabyte.

| Option | Verdict |
|---|---|
| Compress while the object is made | It puts back the cost that MinLZ removed from the sync |
| Take the size of the mirror's file | Nothing proves that the mirror used the same writer |
| Convert objects to gzip after the sync | Clones, merges and whole snapshots would inflate again. While one replica is converted and the other is not, a read that changes stores fails |
| Always wait for the temporary file | Every scan of the archive by `HEAD` would compress every object again, on each store that it asks |
| Measure in the background | No request would wait, but every node would pay for every replica, whether or not it serves an archive |
| **Measure at the first request, on a holder, and keep the layout** | Built |

Above 256 MiB the gzip file consists of independent blocks of 1 MiB, and four blocks of the MinLZ stream make one. The layout has the end of each block in both files, and a checksum: 20 bytes for each MiB.
Any store computes a range from the blocks that it touches, with no temporary file. Sequential reads double the number of blocks that are compressed at once, up to eight.

A smaller bucket is one deflate history. Its layout has only the size, for `HEAD`, and a `GET` still waits for the temporary file, about 2 s at most.

The price is the wait of the first request. ledgersync's own client gives up after 10 s, so for the largest buckets its first attempts fail while the measurement continues.

One run on a busy machine, for a bucket of 283 MB whose file has 134 MB (measured): the first `HEAD` took 0.67 s, and one at another store 2 ms. A `GET` began after 23 ms and took 1.7 s, and ranges of up to 1 MB took 19 to 30 ms.

## A wrong hash

Stores check only the page checksums of an upload, which hold if the content was wrong before it was written. A read that hashed such an object failed, but repaired nothing.

- The measurement hashes the holder's own copy, so it quarantines that at once, and the request goes on with another replica.
- A block that is computed later must have the measured checksum. That also covers a replica that was not measured.
- A derivation reads its inputs from any replica, so it cannot tell which is wrong. It starts the deep check of their segments on all stores, at most once a minute each. It does not if a read or its output failed.

- A store or worker that loads a bucket verifies it, and tells the store that sent a wrong one. That store starts the same check.
- A gzip object of format 2 has a layout too: its measurement inflates and hashes it, and keeps a checksum for each MiB of the file. The price is the same wait of the first request.
