# A lake falsified sponsors before protocol 14

## Found by

A model acting as an independent tester, with `sources/forged_sponsor_before_protocol_14.py`.

## Symptom

With `--engine meta`, a lake created an entry with a sponsor, which the next operation removed. Horizon's operation had that `sponsor`, and appeared in its history.

## Cause

The prover checks sponsors only from protocol 14, which introduced them. The reader took them from the meta at any protocol.

## Fix

The reader takes a sponsor only where the envelope has opened a sponsorship for the entry's owner, or for a new claimable balance. Neither can happen before protocol 14.
A rule on the header's version was rejected, since the ledger of an upgrade has the later one. Stitched meta is cured too.

## Test

`TestAcceptedForgeriesChangeNoReply/protocol-13`, and the script.

## Cost

None.
