# Slow readers kept the memory of RPC bodies

## Found by

A model acting as an independent tester.

## Symptom

With 74 slow readers that had sent padded bodies, a batch of 5 KB got 503. Commit 3652da2 answers it.

## Cause

[The budget of bodies](access-2-rpc-parser-memory.md) was held until the reply was written, but did not time those writes.

## Fix

The reply is written through the body's grant too.

## Test

`TestSlowReadersLoseTheMemoryOfTheirBodies` fails without the fix. `slow_readers_hold_rpc_bodies.py` passes.

## Cost

Not measured.
