# A lake export writes into another chain's lake before it refuses it

## Found by

A model acting as an independent tester.

## Symptom

With the same passphrase and another chain, `export` exited 1 after it had added over 100 objects.

## Cause

Groups ran in parallel, and only one that overlapped an existing object noticed.

## Fix

`ownership.CheckOutput` compares the highest intact object first. It finds it by listing, so the lake may start anywhere and needs no manifest.

## Test

`TestExportLeavesPartialOutputOfAnotherChainUnmodified`.

## Cost

A lake that starts above the node's watermark is refused until the node reaches it.
