# `--data` was ignored beside a configured cluster

## Found by

A model acting as an independent tester.

## Symptom

With `LEDGERSYNC_CONFIG` set to one cluster's file, `store drain --data DIR` of another drained the first cluster's store, and exited 0.

## Cause

The directory was read only if `coordinator_addresses` was empty, whatever the origin of either value.

## Fix

A flag overrides the file and the environment. Two flags are refused, and so are two configured values that name different clusters.
A configured `data` cannot simply win: on a coordinator's machine it is that role's directory, which names no cluster.

## Test

`TestDataFlagOverridesTheConfiguredCluster`.

## Cost

A command line with a `--data` that had no effect now exits 2.
