# `TestIdleConnectionsAreReplacedAtTheLimit` failed with EOF

## Found by

Runs of the test suite.

## Symptom

Once in a full run, after connections had got a write timeout.

## Cause

The test built its listener without the constructor, so the timeout was zero and raced with the reply.

## Fix

The test uses the constructor.

## Test

The test itself.

## Cost

None.
