# Empty disks took the names of a majority that still ran

## Found by

A model acting as an independent tester.

## Symptom

Two of three stores were paused, and others started under their names. The first two later reported 2051, after the node had reported 2079.

## Cause

A cold start sealed members by name. The seal of a successor does not end the former process's raft node.

## Fix

That cold start needs `member remove --lost --unsafe`. If the statement is false, [no fix exists](../cold-start-guard.md#a-replaced-majority), and the case is a known issue.

## Test

`consensus/k4_replaced_majority_answers_stale.py`, the simulator's kind `new-hosts`, and `TestEmptyDisksAtOtherAddressesTakeAMajorityOnlyWithConsent`. The two scripts `consensus/unsafe_removal_*` are expected failures.

## Cost

One command after a majority has moved to new addresses without its disks. `sync` needs none.
