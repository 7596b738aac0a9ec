# Lasting faults in the campaign

The campaign drew only faults that end or that remove a process. Testers found the stalls elsewhere: beside a party that stays connected and keeps failing, and in restores.

| Question | Options | Choice |
|---|---|---|
| Keeping each seed's scenario | Ranges of seeds would change the seeds in them | `--kinds`, with a random stream for each kind. A test pins the digest of 10,000 `mixed` seeds |
| Failing writes | A read-only mount needs root, and fails while files are open | `RLIMIT_FSIZE` of 0, set from outside. The process loses its log meanwhile |
| Failing reads | Changed files do not affect open descriptors | `strace` injects `EIO` into `pread`. Mapped buckets are not affected |
| A worker that fails every chunk | Failing writes were a wrong guess: on a small chain the buckets fit in memory, and one worker followed the tip unharmed | A signal makes the engine of `sim worker` fail. Status must blame failing writes [once one has failed](bugs/campaign-4-relaxed-checks.md) |
| A mirror fault that a clone never meets | It failed the run as `fault_not_fired` | It counts as not drawn, in clones only, and only if that mirror got no request |
| When `sim run` drains a lost store | At every wait, a build that made each failover a cold start passed `failover-lost-store` | Only after a restart that leaves no majority of the coordinators. That build now fails |

The draws found [a deadlock](bugs/campaign-1-confirm-session-deadlock.md) and [a misleading status](bugs/campaign-2-unwritable-new-store.md).

`restore-25` and `restore-28` failed with `fault_not_fired`: the restore ended before the harness had caught the stage `upload` or `commit`. Their progress rose from 3% and 55% to
the end within seconds. Seed 25 had uploaded its segments before any counted as progress, so these stages now also begin at a fraction of the source's sent segments.
Seed 28 waited for a lease that had uploaded a segment, but a clone lease ends with its upload, so the harness now remembers each one's worker.
