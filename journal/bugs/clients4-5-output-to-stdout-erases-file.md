# `--output /dev/stdout` erased a redirected file

## Found by

A model acting as an independent tester.

## Symptom

`--output /dev/stdout >> FILE` erased the earlier content, with exit code 0. In `{ echo a; COMMAND --output /dev/stdout; echo b; } > FILE`, the last line overwrote a part of the CSV.
`sync --audit-report /dev/stdout >> FILE` erased the content too.

## Cause

The path was opened again, which on Linux gives a descriptor with its own offset and without the append mode.

## Fix

A path that resolves to descriptor 1 is treated as `-`. A file behind another descriptor is still overwritten, as documented.
The audit report bypassed the first fix through a second function. `writeOutput` is now the only one.

## Test

`TestOutputToDevStdoutUsesTheInheritedDescriptor` and `TestAuditReportToDevStdoutKeepsARedirectedFile` fail without the fix. `reports/output_to_stdout_erases_file.py`, `reports/audit_report_to_stdout_erases_file.py` and their controls pass.

## Cost

As with `-`, a failed command may leave some rows in the file, and `1<> FILE` does not truncate it. `--audit-report -` means standard output, not a file named `-`.
