# Two large downloads at 300 kB/s or less still aborted each other

## Found by

A model acting as an independent tester.

## Symptom

Neither of two clients that retried finished a statement. Commit 3652da2 serves them.

## Cause

The oversized reply was preempted whenever one write lasted 500 ms, and the aborted client was the next waiter.

## Fix

A reply is no longer preempted once its finished writes have waited 500 ms, which shows a slow client that reads. Nor is one that has itself replaced another. So of competing downloads at any permitted rate, one finishes in each turn.

Never preempting was rejected: a stalled client cannot be told from the slowest permitted one for 30 s, and waiters fail after 10 s. So a client below about 64 kB/s could still lose an attempt in its first blocked write, until [replies moved to the disk](load-5-slow-clients-aborted.md).

## Test

`TestOversizedDownloadsThatRetryFinishAtAnyRate` and `limits/steady_downloads_abort_each_other.py`.

## Cost

A slow oversized download makes other oversized requests 503 for as long as it lasts, and a protected one that stalls for 30 s.
