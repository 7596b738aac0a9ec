# A first start did not continue after the drain of most stores

## Found by

A model acting as a developer, through the test of [durable drains](leader-9-pending-drain-lost.md).

## Symptom

With three configured stores, one started and two drained, the leader waited "for a majority of the 1 stores: [] are not connected".

## Cause

The first membership needs a majority of the expected stores. The end of the recovery cleared the list of drains, so all three were expected again.

## Fix

The record's drained stores are not expected.

## Test

`TestNewNodeFormsAfterTheDrainOfMostOfItsStores` fails without the fix.

## Cost

None.
