# A second check of the security promises

**Problem.** [Tokens](query-tokens.md) and [the workers' key](worker-key.md) had been tested only by their author. A second model listed what `docs/security.md` promises, and checked each promise against local processes.

| Promise | Check | Result |
|---|---|---|
| Each route needs its scope | 2,744 requests: every path of `openapi.json`, the other routes, and encoded or unclean forms, with 7 methods and 7 credentials | Held. Without a token there are only the probes, CORS preflights and redirects to a clean path |
| A token file gives the intended tokens, or a message | 45 files, reloaded by SIGHUP: byte order marks, CRLF, UTF-16, case, typographic quotes, pasted hashes, dates, single lines | **Failed** for single lines; see 1 |
| Expiry and limits | An expiry 2 s ahead; 20 requests a second for 2 s; a batch of 50; a stream under a limit of 1 | Held: 401 after the time; 59 of 4,205 admitted, with the burst of 20; `Retry-After: 50`; 429 until the stream closed |
| No secret in a log, status or error | Debug logs, the access log, status, audit, timeline, metrics and the backup, with misplaced, wrong, expired and unscoped tokens, and a clone token with URL syntax in it | Held. The clone token is in the members' `record` files, which have mode 0600. The test of the guides now repeats the search |
| Rotation fails no request | `TestEverySecretRotatesDuringASyncWithKills`: tokens, certificate and secret during a sync, with 14 restarts, of which 7 are kills | Held. Status 503 is permitted after a kill, and the two runs that were read had none in 7,029 requests. The manual's `status --wait` between restarts would wait for the whole sync, and is corrected |
| SIGHUP ends no role | A signal every millisecond, from 0 to 160 ms after the start, and during the stop | **Failed** in the first 10 to 20 ms; see 2 |
| A worker reaches only its routes | 2,432 requests: every internal path in the source, with 8 suffixes and 4 methods, at a store and a coordinator | Held |
| A worker cannot delete or replace stitched data | Reading the permitted routes | **Failed**; see 3 and 4 |
| The files of ad0d03ff work | A cluster that its `init` and binary made, with TLS and a bare token with a byte order mark, spaces, `#` and quotes, then `upgrade` | Held, with the same digest |
| A clone needs only the scope `clone` | Also with 5 requests a second and 2 at once | Held. While it is throttled, a clone without a network may briefly report that the passphrase is not known |

## 1. A comment was a token

A file whose only line was `#revoked`, `#[[token]]` or `[[Token]]` was a bare token with every scope. Commenting out a bare token thus left it valid for whoever added the `#`.
Treating every such line as a comment would lock out a node of ad0d03ff whose generated password starts with `#`. So it is a comment if the rest has only the characters of words, hex and base64. Both errors remain possible, but the likely one now refuses.

## 2. SIGHUP before `main`

Package initialization takes about 20 ms, and `main` can install a handler only after it. With a SIGHUP to `sync` every 2 ms, a sync of 63 ledgers had not ended after 150 s; it now takes under a second.
A blocked signal mask does not help, since the runtime unblocks SIGHUP. SIGUSR1 would still be fatal until the runtime has started. `sync` now passes the request on as SIGWINCH, whose default action is none.
For a process of its own the window remains. systemd counts that end as clean, so the units have `RestartForceExitStatus=SIGHUP`; they are validated, but have not been run.

## 3. An upload replaced a stitched bucket

`PUT /store/objects/{id}` checks only page checksums, and replaced any earlier file of that ID. A well-behaved worker asks first, so no test had noticed. One request to each holder would have destroyed every replica.
Now only an object whose hash the store has proven replaces an intact one. The store decides when it publishes the file, since an upload can start before the true object exists. Proving every upload would instead hash each large bucket once more during the sync.

## 4. A further copy of stitched ledgers is believed

This is from the code, and is not fixed. A store that lacks a stitched segment accepts one with the same receipt after checking only its checksums. The reread before a surplus copy is deleted checks no more.
So a holder of the workers' secret can craft a copy that is served, and that may outlast a true one. `verify` recomputes the hashes, and replay can restore the ledgers.

| Option | Why not |
|---|---|
| Recompute the hashes of each upload at or below the watermark | Every repair would pay about a third of a replay on the stores' cores, and a large object could outlast the upload's stall timeout |
| Recompute them before any copy is given up | Every drain and move would pay that |
| Have the leader tell the stores which stitched ranges may be uploaded | Probably right, but it changes the protocol, and still believes repairs and the full segment that replaces short ones |

The same holder can already upload false new history, so the remedy after a leak is unchanged. The manual states the limit.
