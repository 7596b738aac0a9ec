# Status showed too high a rate after a pause, and no work done after a restart

## Found by

A model acting as an independent tester.

## Symptom

After a pause of the coordinator for 20 s, a mirror with a cap of 62 kB/s showed 378 kB/s. Directly after a restart, the page showed "Work done 0.0%" beside a watermark.

## Cause

The bytes of the pause were reported after the first measurement, and divided by the next 200 ms. The share of the work was that of a measurement from before the inventories.

## Fix

A gap between measurements and the following 3 s are one interval, also for a new leader and for the rate of a clone. The same run then showed at most 95 kB/s.

That excess also occurred without a pause, up to 115 kB/s, and had two causes. Each concurrent transfer read and counted 32 KiB before it waited for the cap; a read is now 50 ms of the cap, and counts after the wait.
And the bytes of a report were attributed to the last 200 ms; each process now has its own rate, over the time between its reports. The highest rate of a run with a pause was then 53 kB/s, where the workers' share of the cap was 42.

Status includes the work up to the watermark. A first attempt did that in the periodic measurement, and the first replies still had 0.

## Test

`TestMirrorRateStaysTrueAfterAPause` and `TestWorkDoneIncludesTheWatermarkBeforeAnyInventory`.
`TestConcurrentTransfersNeverExceedALowCap` and `TestMirrorRateIsSteadyBetweenReports` fail without the later fix.

## Cost

The rates are unchanged for 3 s after a pause, and 0 for 3 s under a new leader.
