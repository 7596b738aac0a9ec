# Open: A worker exceeds a budget of 128 MiB on large ledgers of the public mix

## Found by

A model acting as an independent tester.

## Symptom

On 383 ledgers of 600 transactions, a worker peaked at 149 MiB of anonymous memory with `--engine replay`, and at 475 MiB with `meta`. The tester measured 274 and 751 MiB before [the earlier fix](load-7-small-worker-budget.md).

## Cause

Not profiled. `fetchInput` holds a whole checkpoint with its meta, whatever the budget.

## Fix

None was attempted. The input would have to be fetched and verified in parts of a checkpoint.

## Test

`limits/public_mix_exceeds_worker_budget.py` is an expected failure.

## Cost

None.
