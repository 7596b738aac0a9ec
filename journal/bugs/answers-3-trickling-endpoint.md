# Followers stayed on an endpoint whose replies trickled

## Found by

A model acting as an independent tester.

## Symptom

At 100 bytes a second from the first of two endpoints, the watermark stood still without an error.

## Cause

Each byte reset the only timeout of a call.

## Fix

After 10 s without an answer, the next endpoint races the slow one, and the winner is preferred. A deadline was rejected, since no call would then finish on a slow link.

## Test

`TestTricklingReplyIsRacedByTheNextEndpoint`.

## Cost

A page that takes over 10 s is requested twice.
