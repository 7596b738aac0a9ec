# `export` replaces the operator's `trusted-hashes.json`

## Found by

A model acting as an independent tester.

## Symptom

The file from `verify-checkpoints` became the node's own hash, even for another chain, and `scan` then accepted that chain.

## Cause

The file was written without being read.

## Fix

Its highest hash up to the watermark is compared with the node before the first write. It is replaced only if it is the single hash of an earlier export.
Merging was rejected, since it would add the node's claim to a source of trust.

## Test

`TestExportKeepsTheTrustedHashesOfTheOperator`.

## Cost

None known.
