# Atomic output

## Problem

`--output` promised a file that appears only once it is complete. Where no rename can replace the file, as at a mount point, it was overwritten in place.
That needed preallocation, a zeroed head and a lock, and a kill during the copy still lost the earlier output.

## Decision

The kernel has no atomic replacement for such a file, so the command refuses it before the work starts. `sync` checks `--audit-report` at its start, since its work takes hours.

| Case | Detection | Rejected alternative |
|---|---|---|
| Read-only or absent directory | Create and remove a temporary file | `access(2)` misses a full disk and some network file systems |
| Mount point | `link(2)` to a temporary name fails with `EXDEV` | Equal device numbers miss a bind mount of the same file system. `statx` needs Linux 5.8 |
| Another user's file in a sticky directory, or an immutable file | `rmdir(2)` on the file fails with `EPERM` before `ENOTDIR` | Comparing owners misses capabilities |
| A nonempty file behind `/dev/fd/N` | Refused unless the descriptor appends | Truncating it loses the earlier output if the command fails |
