# A read waits for a silent store although another holder can answer

## Found by

The simulated run `zone-2134` on 5b493681.

## Symptom

A zone was cut off 59 ms after another had restarted. A search for a transaction ended with 503 after 5.009 s, while later searches at the same store were answered from 1.4 s on.

## Cause

A read asked each store once in an attempt. The first attempt lasts 1 s, and the second lasts until the read's timeout of 5 s.
Both asked the restarted holder before a leader had marked its segments as stitched, the second by 0.2 s. That attempt then waited 4 s for the holder that was cut off.

## Fix

While a call is pending, an attempt asks this store and the other peers again once a second. The pending call is kept, so a slow peer still has the whole timeout.
Limiting every attempt to 1 s was rejected, since it would fail each read that takes a peer longer.

## Test

`TestPendingReadIsAnsweredByAHolderThatRestarts` and `TestPendingReadIsAnsweredLocallyAfterALateMark`, for a search and a ledger. All four cases fail without the fix.
With the fix applied to 5b493681, the run has the same log up to 23.1 s, 2 s after the cut, and queries are unavailable for 2.03 s (emulated).

## Cost

A read that has been pending for about 2 s asks the other stores up to three more times, or four if its first attempt failed at once.
