# The first guard of the cold start missed two cases, and withheld in a third

## Found by

A model acting as an independent tester of that guard.

## Symptom

1. Restored copies of c11488c6's directories reported 2072 after 2132.
2. Beside an outdated record, successors took a majority without `--unsafe`. The cut-off side answered 2075 after 2103.
3. `sync` with more stores and coordinators sometimes had no status on its original directory.

## Cause

Three [wrong guesses](../cold-start-guard.md#wrong-guesses): about format 3, about the last voters, and about empty disks.

## Fix

1. A record of format 3 with a network counts as following.
2. If a later record may exist, any two displaced or unheard members count as a quorum.
3. A voter that has not restarted, and a store that only the configuration names, raise no doubt.

## Test

`consensus/restored_release_copy_lowers_watermark.py`, `successors_beside_outdated_voters_answer_stale.py` and `added_members_withhold_unfinished_sync.py`; `TestRecordOfFormat3CountsAsFollowingIfItHasANetwork`,
`TestAnyTwoSuccessorsNeedConsentIfTheVotersMayBeOutdated`, `TestRivalColdStartTrustsNewVotersThatHaveYetToWrite` and `TestEmptyStoreThatOnlyTheConfigurationNamesWithholdsNothing`.

## Cost

After the upgrade, a node with a network has no status until it has reached the tip, even during its first sync.
