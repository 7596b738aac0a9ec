# A client's read queues behind the buckets of workers

## Found by

A model that traced the slow reads beside a frozen zone (S30, K25).

## Symptom

After a zone fails, its leases are reassigned, and many workers start from stored segments at once. On virtual time, with 1 MB a second on each connection,
a client's results file took 2 s beside eight buckets. Beside 100 waiting buckets, a transactions file got no memory at its holder.

## Cause

Buckets shared one HTTP/2 connection, one hedge delay and the whole budget of memory with the ledgers and files of clients. A bucket holds 16 MiB while it waits for a core,
and the budget prefers small requests, so the 64 MiB of a client's file never fitted. While a second holder runs, a hedge hides both.

## Fix

Buckets and the pages of index shards have their own connections and hedge delay, and at most half of the memory for peers.

## Test

`TestClientsReadDoesNotQueueBehindBucketsOnOneConnection` and `TestDerivedFileDoesNotQueueBehindBuckets`.

## Cost

One more connection for each pair of stores that exchanges buckets.
