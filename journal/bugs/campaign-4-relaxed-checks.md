# Two checks of the harness were relaxed further than their failures required

## Found by

A model that reviewed the changes made for `worker-3` and `clone-3`, which it had not written.

## Symptom

A run passed even if status never blamed a worker whose writes had failed. A clone passed if its requests missed a mirror's outage, and its report did not list that outage.

## Cause

Both original checks were wrong: a worker may need no write, and a clone no mirror. But the replacements exempted every worker with `fail_writes`, and every outage in a clone.

## Fix

`sim worker` creates an empty file when its engine fails a write, and status must then blame that worker's disk. It matches the error's text, so a lost `%w` does not disable the check. A failed write of the segment spool is not detected.
A mirror's outage is excused only if a clone sent that mirror no request, and the report lists it.

## Test

`TestBlameIsRequiredOnceAWorkerHasFailedAWrite`, `TestOutageOfACloneMustFireIfItsMirrorIsUsed`, and the scenario `failing-writes-worker`, which also passed the original check.
`TestFailedWriteIsRecordedWithoutAWrappedError` fails if the match is `errors.Is` again.

## Cost

None.
