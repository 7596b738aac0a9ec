# Mirrors that throttle each reply took a file from each other repeatedly

## Found by

A model acting as an independent tester.

## Symptom

Two equal mirrors were fast for the first MiB of each reply. A file restarted on the other mirror several times.

## Cause

The probe measured only that first MiB.

## Fix

A mirror that has lost the file is probed for twice the bytes that it had sent, up to 128 MiB, and only the second half counts for its rate. It is probed after the others.

## Test

`TestFileDoesNotReturnToAMirrorThatThrottlesAfterThePrefix`. In one run each, `mirrors/failover_between_throttled_mirrors.py` took 8 requests and 18 s before, and 4 requests and the 15 s of one transfer after.

## Cost

Each such mirror still takes the file once, and a longer probe transfers more bytes. The tester measured 2 s for 3652da2 with these mocks, but could not reproduce the difference with nginx.
