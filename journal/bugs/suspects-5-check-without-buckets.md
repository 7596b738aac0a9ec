# `check --engine none` accepted a mirror without buckets or results

## Found by

A model acting as an independent tester.

## Symptom

`check` exited 0, and `sync` with the same flags halted at ledger 0.

## Cause

The samples covered only headers and transactions, which is what replay needs. The engine `none` fetches every category but `scp`.

## Fix

With that engine, each sample also verifies the results and the state file, and requests one byte of each bucket.

## Test

`TestCheckSamplesEveryCategoryThatTheEngineNeeds` and `commands/check_accepts_mirror_without_buckets.py`.

## Cost

Two files and one request for each bucket in each sample of `check`; not measured.
