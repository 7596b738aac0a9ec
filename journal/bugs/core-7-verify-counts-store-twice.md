# `verify` counted a store twice at a dead store's address

## Found by

A model acting as an independent tester.

## Symptom

With one of two stores lost, and the other restarted at its address, `verify` reported 16 intact copies of 8 files.

## Cause

A request to a peer had only an address, and the reply was credited to the member with that address. The deletion of quarantined and found files used the same count.

## Fix

The request names the expected store, and any other refuses it.

## Test

`TestStoreAtTheAddressOfAnotherIsCheckedOnce`, and `storage/verify_counts_one_store_twice.py`.

## Cost

A store name in each request between stores.
