# Copies of slow leases slowed a sync that one link limited

## Found by

A model acting as an independent tester.

## Symptom

A mirror that needed 45 s for all transactions files sent them more than three times, and the sync took 151 s. No release had this bug.

## Cause

[A slow lease is copied](a-l-6-trickling-lease.md) to an idle worker. On a shared link each copy made every lease slower, and so caused more copies.

## Fix

While several workers are overdue and none has delivered its last segment on time, a copy waits 16 times as long. It still starts, since a worker that has had no lease may have a faster link.

Comparing the workers' byte rates was rejected, because a worker that replay limits has a low rate too.

## Test

`TestNoLeaseIsCopiedSoonIfOneLinkLimitsEveryWorker`. `storage/copies_slow_down_shared_link.py` took 68 s and 2 leases instead of 151 s and 6, in one run each.

The remaining excess came from [hedges](../mirror-bytes.md#hedges-on-a-full-link).

## Cost

A single slow lease is still copied once. If the only two workers with leases both have slow links, an unused one takes over after about 5 minutes.
