# `--audit-report` emptied the previous report before it had the new one

## Found by

A model acting as an independent tester, by reading.

## Symptom

If the leader did not answer when `sync` ended, neither report remained.

## Cause

The file was opened with truncation.

## Fix

It is replaced as the `--output` of other commands is.

## Test

`TestAuditReportReplacesThePreviousFileAtomically`.

## Cost

The report's directory must be writable.
