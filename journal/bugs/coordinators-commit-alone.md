# Three coordinators lost a watermark and a command that one would have kept

## Found by

A model acting as an independent tester.

## Symptom

The only store crashed. Status then reported 2447, and `settings set` exited 0. After the loss of the coordinators' disks, the watermark was 2445 and the setting was gone.

## Cause

The coordinators had two of the three votes, and a commit needed no store's disk.

## Fix

A watermark is proposed, a command acknowledged and an added store admitted only after [a store's write](../cold-start-guard.md#a-store-saves-it-first).

## Test

`consensus/coordinators_alone_commit_record.py`, `consensus/outdated_members_file.py`, the simulator's kind `only-store`, `TestWatermarkOfCoordinatorsWaitsForTheRecordOfAStore`,
`TestWatermarkThatOnlyCoordinatorsHaveSavedSurvivesTheirDisks`, `TestCommandFailsUntilAStoreHasSavedIt` and `TestStoreJoinsOnlyOnceAnotherStoreKnowsOfIt`.

## Cost

Commands exit 1 while no store can write, although their change may take effect.
