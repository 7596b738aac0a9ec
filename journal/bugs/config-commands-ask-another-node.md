# With `--config`, client commands asked another node

## Found by

A model acting as an independent tester.

## Symptom

A backup was restored beside the original node, and halted. `status --wait`, `verify` and `digest --expect` with the restore's `--config` exited 0. They had read the original.

## Cause

A file without `listen` gave the default port, but a node whose default port is in use takes another. Nothing compared the node that answered with the file.

## Fix

Every request of a client that `--config` has located names the identities that it expects, and every reply must confirm one. `nodeclient` checks that for each request, so no command can omit it, and a node that is replaced during a command is noticed.
A store refuses such a request for another node before any route runs. With `data`, the address comes from that directory, and `status --wait` reads it again for each poll.

| Identity | Why |
|---|---|
| `node_id` | A cluster's file has it |
| The device and inode of `data` | A copy of the directory of `sync` has the same `node_id`, secret and recorded address. A path differs between containers |
| The configuration file's directory and name | `sync --config FILE --data DIR`, as in the systemd unit, has neither of the others in its file |

| Rejected | Reason |
|---|---|
| Only read the address from the directory | It is outdated after a kill, absent before the start, and copied with the directory |
| Test the directory's lock | A test at the wrong moment makes a starting `sync` fail |
| `node_id` in status | Commands that request no status would need one more request, and a later request could reach another node |

Two nodes that are started from one file without `data` both match it. The operator commands were not affected, since they use mutual TLS with the node's secret.

## Test

`TestConfigurationSelectsOnlyItsOwnNode` and `TestOnlyTheExpectedNodeServesAndConfirmsARequest`.

## Cost

A node of an earlier version confirms nothing, so it needs `--node`.
