# A client's read queues behind the buckets of workers

## Found by

A model that traced the slow reads beside a frozen zone (S30, K25).

## Symptom

After a zone fails, its leases are reassigned, and many workers start from stored segments at once. On virtual time, with 1 MB a second on each connection,
a client's results file took 2 s beside eight buckets. Beside 100 waiting buckets, a transactions file got no memory at its holder.

## Cause

Buckets shared one HTTP/2 connection, one hedge delay and the whole budget of memory with the ledgers and files of clients. A bucket holds 16 MiB while it waits for a core,
and the budget prefers small requests, so the 64 MiB of a client's file never fitted. While a second holder runs, a hedge hides both.

A bucket that waited 500 ms for a core was also requested from every other store, and again each second. Those queued for memory before they found that they lack it.
On 175 workers, about 4,000 slow reads made 41,000 slow calls in the 17 s after the freeze.

## Fix

Buckets and the pages of index shards have their own connections and hedge delay, and at most half of the memory for peers.
Their first attempt asks only the known holders, and a store that lacks a file says so without waiting for memory.

## Test

`TestClientsReadDoesNotQueueBehindBucketsOnOneConnection`, `TestBucketThatWaitsAtItsHolderCausesNoCallToOtherStores` and `TestDerivedFileDoesNotQueueBehindBuckets`.

## Cost

One more connection for each pair of stores that exchanges buckets. If the only known holder of a bucket is frozen, the others are asked once the leader has disconnected it.
