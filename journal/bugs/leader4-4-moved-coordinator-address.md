# Open: a coordinator whose address has moved keeps leading

## Found by

A model acting as a developer, as the remainder of [an earlier fix](leader3-2-replaced-coordinators.md).

## Symptom

New connections to the only coordinator's address reached a new process, while two of three stores kept theirs to the former one.
The new leader waited for those two, and they were drained. One of them then reported 2059, below the new leader's 2089.

## Cause

The addresses are unchanged, so the new leader does not ask for `--reform`. A majority of the former leader's stores still confirms it.

## Fix

None. The new leader has the inputs of a node that has lost its coordinator's disk and two stores, and no message passes between the two sides.
Requiring `--reform` for every empty catalog would only rename the operator's statement, which the two drains already make, and would end the unattended recovery of lost disks.
A limit on the age of a connection would shorten the stale period without ending it; it was not tried.

## Test

`consensus/moved_coordinator_address.py` is an expected failure. A proxy stands for the host name.

## Cost

None.
