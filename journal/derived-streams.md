# Serving large derived buckets

**Problem.** A derived bucket was written to a temporary file and proven before its first byte. That took 8.4 s for 1 GB, and the mirror client gives up after 10.
`HEAD` and cancelled requests did the same work, and nothing bounded the files.

| Option | Why not, or what it costs |
|---|---|
| Clients follow the growing file | Shares the work, but a download needs free disk, and a slow client holds it |
| Choose the gzip writer from the sizes of the inputs | Deletions leave no lower bound, and a wrong choice changes the file's bytes |
| Buffer 256 MiB to choose it | 256 MiB of memory for each download |
| **Merge up to 256 MiB and discard it, then stream** | That much is merged twice, once for all requests. Each download merges for itself |

Only the last was built. Inputs are verified by their checksums as they are read, and the gzip trailer is withheld unless the hash matches. The mirror client
starts a large file with a range from byte 0 and accepts the whole file instead, so such a range is streamed too. Other ranges still need the file.

## Measured

`large-state`, one store and `curl` on 3 cores of a loaded machine, one run each. Both versions returned the archive's bytes.

| Request | Release 3b8b471 | Streamed |
|---|---|---|
| `GET` of 822 MB: first byte; last byte | 7.5; 8.6 s | 2.2; 9.1 s |
| `GET` of 266 MB, just below the limit of the serial writer | 3.0; 5.1 s | 2.4; 7.2 s |
| The store's CPU time for both | 19.7 s | 22.7 s |
| `HEAD` of 822 MB | 7.9 s, and 14.3 s of CPU | 2 ms |
| CPU time for two requests that are cancelled after 0.7 s | 15.9 s | 1.8 s |

The second row is the worst case of the repeated merge.
