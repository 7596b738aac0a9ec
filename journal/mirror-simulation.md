# Mirror simulation

## Problem

Simulated mirrors share the CPU with the system that is being measured, and a checker must know exactly which files
were served wrong.

## Faults

A permanent fault is a function of the seed, the mirror's index and the path, so nothing is prepared in advance. A
random change is not always a fault: a flipped bit may hit the gzip header, padding or a state file's `server` field,
and the previous checkpoint's empty transactions file equals this one's. A checker would then expect a rejection that a
correct client never makes. So bit flips are confirmed by inflating, state files are changed inside a bucket hash, and
a fault that changes nothing is neither applied nor counted. A test compares the counted files with the bad ones for every kind.

`reset_large_bucket` closes the connection in order. A TCP reset discards the bytes still in the socket buffer, so the
client would see much less than 90%.

## CPU cost

Files are sent by `sendfile`, also under a bandwidth cap. The guess was that this makes a request cheap, but the first
measurement was 460 µs of CPU per header file, against 117 µs for client and server together on one thread. The cost
grows with the thread count, which points to the Go scheduler waking idle threads.

Measured: 31,250 header files of 8.6 KB by `curl` with 16 connections, on 32 shared cores, two or three runs each.

| `GOMAXPROCS` | Mirror CPU per request | Wall time |
|---|---|---|
| 32 | 360 to 460 µs | 2.8 to 3.1 s |
| 4 | 130 to 160 µs | 2.1 to 2.4 s |
| 2 | 93 to 122 µs | 1.7 to 2.4 s |
| 1 | 67 to 71 µs | 2.2 to 2.3 s |

`sim mirror` uses 2, or 4 for several mirrors, unless `GOMAXPROCS` is set, so that changing a large file does not take the only thread. Large files
cost 0.76 CPU-seconds per GB (measured, 32 threads). A cap of 10 Mbit/s delivered 9.7 Mbit/s over 4 s that included 150 ms of latency.

## One process for all mirrors

In a sync a request cost the mirrors about 400 µs, against 120 µs under the load of a scan. The first guess was the work of
a request. The profile had a third of the time in the Go scheduler and its monitor thread: at a few hundred requests a
second, a mirror goes idle after each request arrives, and again after its emulated latency.

Measured core-seconds of six mirrors in a sync of the standard load curve over 400,000 ledgers, on 18 shared cores,
in two series of alternating runs:

| Version | Core-seconds |
|---|---|
| Six processes | 6.48; 5.83; 6.38 |
| Header and small body in one write, and fewer calls to open a file | 6.06; 6.16; 6.07 |
| That, with one thread each | 5.25; 5.26; 5.65, and a scan took 2.6 to 3.2 s instead of 2.0 to 2.3 |
| Six processes, second series | 5.61; 7.15; 5.67 |
| One process with 2 threads | 2.79; 3.39 |
| One process with 4 threads, as kept | 3.52; 3.04 |

One write needed a wrapper around each connection and gained nothing measurable, so it was dropped. Heap headroom saved a
tenth under a scan and nothing at low rates. Four threads were kept because a busy thread gets only a share of a core
beside 30 workers. Each mirror still has its own port, latency, bandwidth, faults and counters.

The client was left alone. Apart from verifying content, `internal/source/mirror` took 1.3 of the workers' 127 core-seconds, in many
small parts, and `net/http` with its socket calls about 1.8 more.
