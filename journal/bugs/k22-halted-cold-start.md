# A cold start hid a halt

## Found by

A model acting as an independent tester.

## Symptom

After a cold start with one store of three lost, a halted node answered 503. At 3652da2 its text named the halt. After the cold start was made to wait for every store, it no longer did.

## Cause

A halt was known only from failed leases, and a leader that waits for stores grants none.

## Fix

The catalog keeps the message and the boundary of the lowest halt, and the 503 names it beside the absent store, unless a store's watermark is beyond it. After the store returns or is drained, status shows the halt as before.

The reply stays 503. Status with a watermark is impossible here: a rollback of the catalog and of both stores gives the same inputs, while the absent store holds a higher watermark. A lost catalog has no halt to name.

## Test

`TestColdStartNamesTheHaltWhileItWaits` fails without the fix; `TestSavedHaltLastsUntilTheWatermarkPassesIt` covers its expiry. `halted_cold_start.py` required a 200, and is adapted: it accepts a 503 that names the missing file, and then requires the state `halted` after the drain.

## Cost

One save of the catalog for each change of the message; not measured.

## Second reading

A second model compared the script with the tester's original. The 503 is a right change of the interface, but the script accepted any status without comparing its watermark.
It now waits the original 80 s for a status, or for a 503 that names both the file and the absent store. It then requires the state `halted` and no lower watermark, also in its control.
`failure_during_rejoin.py` equals its original.

The adapted script passes on 3652da2, whose 503 already named the halt, while the original fails there. It shows only the later regression, on the parent of e50e24a.
What the tester reported, a 503 instead of a status, is therefore unchanged, and stays for the reason under Fix. The original script is the expected failure `halted_node_has_no_status.py`.
