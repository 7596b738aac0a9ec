# A transient error in opening the catalog discarded it

## Found by

A model acting as an independent tester.

## Symptom

After one `EMFILE` or `EACCES` the catalog was rebuilt from the stores, and the counters of the audit report restarted.

## Cause

Every error but a full disk counted as damage. So did any fatal error of a running etcd, a failure to list the log, and three kills within the first second of a start.

## Fix

An error that names a limit, a permission or a lock ends the process and keeps the directory. An I/O error or a crash in etcd is counted, and only three in a row discard it, since a bad sector must not cause an endless loop. The runtime's crash output tells a crash from a kill, and one in etcd from one elsewhere. Content that fails a check is discarded at once, as before.

72 starts with an injected failure of each kind of system call on each file found one more case: etcd reports a failed `stat` as a missing database.

## Test

`TestLockedFileKeepsTheCatalog`, `TestKillsDuringTheStartKeepTheCatalog`, `TestOnlyFailuresOfTheDirectoryAreCounted`, and `consensus/catalog_discarded_on_open_error.py`.

## Cost

Damage that no check detects takes three restarts instead of one. Not measured.
