# `sync` exited 1 if it was started at once after SIGKILL

## Found by

A model acting as an independent tester.

## Symptom

About one restart in five failed with "address already in use". Without `--listen` it took another port.

## Cause

The stores hold the query port briefly after `sync` has ended.

## Fix

The file `running` holds the query address until the children are stopped. A run that finds it waits up to 5 s until that address and the directories of the children are free. A lock that the children inherit was rejected: an exiting process may release it before the socket.

## Test

`TestSyncWaitsForTheQueryPortOfAKilledRun`, and `commands/restart_after_kill.py`.

## Cost

If another program has taken the port after a kill, the start is 5 s later.
