# Zero-padded numbers were octal

## Found by

A model acting as an independent tester.

## Symptom

`scan --to 0250` checked up to ledger 191, and exited 0 although a file of the requested range was missing. Every integer flag and its variable was affected.

## Cause

pflag parses integers with base 0.

## Fix

`config.UseDecimalIntegers` removes the leading zeros for every integer flag of every command. Query parameters, lists of integers and other arguments were already decimal.

## Test

`TestZeroPaddedIntegerFlagsAreDecimal` visits every command and fails without the fix. `reports/zero_padded_ledger_is_octal.py` and its control pass.

## Cost

A value that was meant as octal, such as `--segment-ledgers 0400`, changes its meaning. The prefixes `0x` and `0o` still work.
