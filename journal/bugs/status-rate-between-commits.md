# Status showed a rate up to 150 times too low

## Found by

A model acting as a new user of the status page.

## Symptom

A sync with two workers, `max_mbit_s=2` and a live network ran at about 47 ledgers a second. In 24 of 61 readings the rate was 1.7 or less, beside "31 s left".

## Cause

Chunks commit whole segments. The rate's window was 3 s at the start, so it could fall between two commits, and then held only the follower's ledgers.

## Fix

While there is work, the window reaches back until it holds 1,024 ledgers, four default segments. The rate is unknown until a checkpoint's worth is committed.

Counting replayed ledgers was rejected without a measurement: they also advance by checkpoints, and not at all while the chunks load their snapshots.

Measured once, both builds at the same time, on a generated chain of 12,000 ledgers with the flags above. Each took about 110 s, and was read once a second. These are the readings after the first 4,000 ledgers:

| Build | Unknown | Lowest known rate |
|---|---|---|
| Before | 15 | 2.0 |
| After | 0 | 41.9 |

## Test

`TestRateSpansSeveralCommitsOfASlowSync`.

## Cost

In a sync below about 300 ledgers a second, the rate follows a change later: after 22 s at 47 a second.
