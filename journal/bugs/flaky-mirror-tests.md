# Two tests of the mirror pool failed on a busy machine

## Found by

CI, in `TestMirrorFaults/huge_record_beside_a_responsive_mirror` under the race detector. Pausing the test process then showed `TestFileDoesNotReturnToAMirrorThatThrottlesAfterThePrefix`, in 3 of 20 runs.

## Symptom

The first waited in vain for a rejected file, although every fetch had succeeded. The second counted two failovers instead of one.

## Cause

Every faulty reply took over 200 ms and lost to a hedge, so the pool rightly read none and reported the mirror as stalled. The test sent no further request. The simulated mirror made that likelier by compressing 1 MiB for each file.
On overloaded cores 3 of 624 cases had no rejection after their fetches. In one of them, with missing files, the root state file that tells loss from lag had stalled.

The second test's mirrors offered ranges but ignored them. After a late block the pool tried to resume, and the test counted that error as a failover.

## Fix

The simulated mirror compresses its huge record once, at its start. The first test repeats its fetches only if the pool reports the mirror as stalled. The mirrors of the second offer no ranges.

## Test

With the faulty mirror silent for its first 1.5 s, all 11 cases that expect a rejection failed before, and passed five runs after. If the pool does not list a file that fails verification, nine fail; `missing` and `gzip_bomb` are listed by other code.
The second test still fails if a probe counts the fast start of a reply.

## Cost

None.
