# `status` failed if the token file was a pipe

## Found by

A model acting as an independent tester, in the fix that makes `--config` ask the right node.

## Symptom

`status --token-file /dev/stdin` exited 2 with "it is empty", and `status --wait` never succeeded.

## Cause

That fix locates the node for each request, and read the token again with it.

## Fix

A command reads its token file once.

## Test

`TestTokenFileIsReadOnce` and `commands/status_reads_token_pipe_twice.py`.

## Cost

None.
