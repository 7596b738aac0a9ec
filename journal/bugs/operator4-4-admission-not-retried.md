# A failed write of `admission` was not retried

## Found by

A model acting as an independent tester.

## Symptom

A store was upgraded on a full disk. After space was freed, status was `synced` without errors, but `admission` stayed absent. Restarted without a leader, the store answered 503.

## Cause

The store wrote the file only for a command with settings, and only reported a failure. A failed deletion after a refusal was not repeated either.

## Fix

The store keeps the write for the leader's latest decision until it succeeds, and repeats it every second, with or without a leader. A later decision replaces it. This covers the copy in `admission_directory`. A failed write of the optional copy beside the directory is still ignored.

## Test

`TestFailedWritesOfTheAdmissionAreRetried` and `identity/admission_is_not_retried.py`. Both fail without the fix. Another tester found the same for `admission_directory`: `identity/failed_admission_copy_is_resolved.py`.

## Cost

While the write fails, one attempt each second, and its error stays in status until a minute after the last failure.
