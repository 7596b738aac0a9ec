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

## Compressing during the first merge

The first merge now feeds the serial writer and a temporary file, which is the reply unless the content passes 256 MiB. `large-commit`, one store on 5 cores of a loaded machine, three alternating runs.
Cells are the seconds to the first and to the last byte.

| Version | 216 MB | 1,078 MB |
|---|---|---|
| Merge, discard, stream | 2.0-2.3; 4.7-6.1 | 1.7-2.6; 10.2-12.0 |
| Compress at once | Not run | 4.2-4.5; 12.8-13.3 |
| **The same, and a second merge that only measures, if the inputs exceed 256 MiB** | 3.7; **3.9-4.0** | 2.0-2.2; 9.8-10.5 |

Wrong guess: that the serial writer keeps up with a merge. It takes twice as long, which every larger bucket then waited for. The second merge ends it early, and the large bucket costs about 1.7 s more CPU time than before.

## Clients that give up

20 clients ask for 20 different deep buckets, half a second apart. Each retries after 10 s without a byte, as the mirror client does. Two merges run at once. One run each, of 60 s.

| Version | Clients served | The last after | Store's CPU time |
|---|---|---|---|
| Merge, discard, stream | 20 | 61 s | 287 s |
| Compress at once | 3 | | 311 s |
| The newest request gets the next slot | 18 | | 279 s |
| **Also one slot for all work before the first byte** | 20 | 29 s | 118 s |

In order of arrival, each request got its slot just before its timeout. The attempt in memory had no slot, and it derives the inputs of a level 5 bucket from meta, which is most of the work.
Under a lasting overload an old request now waits until its client gives up.
