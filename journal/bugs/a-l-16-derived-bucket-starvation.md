# Requests for derived buckets starved

## Found by

A model acting as an independent tester.

## Symptom

Of nine clients that kept requesting deep derived buckets, some waited for tens of seconds while the others were served hundreds of times.

## Cause

A free slot always went to the newest waiter, so that clients which time out and retry would still finish.

## Fix

Slots go to the newest and the oldest waiter in turn. A request with N older waiters waits for at most 2N + 1 grants, and every second slot still goes to a request with its whole timeout ahead.

## Test

`TestClientsThatRepeatTheirRequestsStarveNoWaiter`. `TestClientsThatTimeOutAndRetryAllFinish` is unchanged.

[Ranges that never finished](a-l-16-resumed-range.md) had another cause.

## Cost

Under overload, some slot time goes to requests that then time out. Not measured.
