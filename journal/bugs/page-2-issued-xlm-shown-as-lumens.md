# The page showed an issued XLM as lumens

## Found by

A model acting as an independent tester.

## Symptom

A payment of an issued asset with the code XLM was summarized as "Payment 0.0600000 XLM".

## Cause

The summary of an operation printed only the code.

## Fix

It prints the issuer of every asset, as the page's other lists do. A pool's name, which has only codes, adds the start of the issuer to an issued XLM.

## Test

`TestPageKeepsAssetsOfOneCodeApart`.

## Cost

None known; not measured.
