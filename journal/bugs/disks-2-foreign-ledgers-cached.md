# Peers cached the ledgers of a store on another chain's directory

## Found by

A model acting as an independent tester.

## Symptom

A store started on a fork's directory before the coordinator. Its peers served those ledgers, and still did from their caches once the node was `synced`.

## Cause

Stores read from each other without the leader's admission, and only the store that had the files cleared its cache.

## Fix

Requests between stores carry the [node ID](storage-2-foreign-record-merged.md), and a store of another node refuses them. A directory of an earlier release has no ID, and still gave 1,076 wrong ledgers. It is now [not opened](leader-7-foreign-directory-without-leader.md) before a leader admits it.

## Test

`identity/foreign_ledgers_stay_in_caches.py`, also with `--released`, and `TestOnlyAnAdmittedDirectoryIsServedWithoutALeader`.

## Cost

Not measured.
