# The test of the history budget exceeded its request timeout

## Found by

A model that ran `go test ./...` with `GOMAXPROCS=32` on 12 cores, beside other tests.

## Symptom

In `TestHistoryRequestsStayWithinTheBudgetWhenLedgersExceedTheirEstimate`, 3 of 32 requests got 503 after waiting a minute for query memory.

## Cause

The budget makes the requests run in turn, and each read sleeps for 5 ms. That takes 13 s alone, with 1.7 s of processor time. Each wake-up
also waits for the processor, which the package's other parallel tests keep busy, and the last request waits for the sum. The test took 73 s.

## Fix

The test no longer runs in parallel with the others of its package. Its timeout, requests and assertions are unchanged.

## Test

The test itself.

## Cost

The package's tests take up to 13 s longer.
