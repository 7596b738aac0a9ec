# Open: A coordinator that starts during a DNS outage exits 2

## Found by

A model acting as an independent tester.

## Symptom

A coordinator that starts during a DNS outage exits 2.

## Cause

A failed lookup counts as an error of the configuration.

## Fix

Open. No fix has been tried.

## Test

`access/coordinator_dns_exit_2.py` runs as an expected failure.

## Cost

None.
