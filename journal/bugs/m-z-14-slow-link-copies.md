# Copies between stores over a very slow link rarely finished

## Found by

A model acting as an independent tester.

## Symptom

At 50 KB/s, 1 and 12 of 32 segments were copied in 150 s, although twice their size was sent.

## Cause

The stall timer of 3 s saw only decrypted bytes. With 16 copies on the link, one TLS record of 16 KiB took 5 s, so every copy timed out and started again.

## Fix

Every byte that arrives on the connection, below TLS, is progress. That covers all bulk requests to a store, and replaces the rule for informational responses. Fewer concurrent copies would only have moved the limit.

## Test

`TestPartOfATLSRecordIsProgress`. `storage/slow_link_copies.py` passes in 53 s, of which the link needs about 50.

## Cost

One timer reset for each read of a socket. Not measured.
