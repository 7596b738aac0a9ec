# Replayable runs

## Problem

A seed of [the simulator](simulator.md) fixed the faults, but Go's runtime chose the order of goroutines, `select` cases, timers and map keys. The gate's 2,200 runs were so 2,200 new samples on each
machine, and it failed on runs that nobody could repeat. All figures are measured on a shared 32-core machine, at load averages of 8 to 140.

## Options

Only the last was built. The verdicts on the others come from reading the runtime.

| Option | Verdict |
|---|---|
| A single-threaded rewrite of the roles | It would test other code than the product's, without `net/http`, TLS or raft's goroutines |
| `GODEBUG` settings and a fixed random seed | No setting stops sysmon from preempting a goroutine after 10 ms, or from handing off the P in a system call |
| No sysmon and no collector | A run then keeps everything that it allocates, and the hang detector never runs |
| No sysmon, and collections at fixed points | Every goroutine of the runtime that wakes still moves the others in the run queue |
| **A run queue of the bubble's own** | Chosen. One goroutine of the bubble, the holder, is visible to the scheduler. It stays the holder until it blocks, yields or ends, so preemption, system calls, the collector and the hang detector may do what they like |

The changes are about 40 checked substitutions and four added files, applied with `go test -overlay` to the simulator's children only. The go command refuses an overlay inside the module cache, where it keeps a
downloaded toolchain, so the build sees `GOROOT` through a symbolic link. The price is a second compilation of all dependencies: about 200 core-seconds, once (the first campaign took 281, less about 70 for its runs).

The next holder is drawn uniformly from the runnable goroutines. That explores more orders than Go's queue, which is first in, first out with one slot of priority. What is lost is preemption in the middle
of a computation, which one thread had at most every 10 ms. The race step builds the same children with the race detector, and the holder adds no happens-before edge.

## What else varied

| Source | Treatment |
|---|---|
| Addresses in map keys, such as the children of a context | They depend on the timing of collections. Keys are hashed without them, so such keys collide, and a table may grow to 8,192 slots instead of splitting. The first guess, 32,768, overflowed a 16-bit product in any large map, which a test of the consensus under the overlay showed. A serial number for each key would have had to keep every key alive |
| The lock order of a `select` | **Missed at first.** A `select` starts the timers of its channels in the order of their addresses, and each start draws a tie-breaker. The package's own test found it. Channels now sort by a serial number |
| Pools, weak pointers, finalizers and cleanups | A collection has no effect on them |
| Starvation mode of `sync.Mutex` | Its clock is constant |
| The shared cache of chains | A run that has generated an input executes itself again. The run without faults has a process and a seed of its own |
| The clock in the initializer of a variable | **Missed at first.** The checker takes the origin of its history there, so the times in a violation differed between replays with equal hashes. Outside the bubble the clock now stands at the start of the run |
| Paths | A child has its own current directory, and `PWD=/proc/self/cwd` |
| Modification times | One that the kernel has set reads as the start of the run. The checker had recognized a damaged bucket by inode and time, which a replacement within one clock tick could match; it now reads the first byte |
| Cores, memory, descriptors, free space, CPU time, directory order | Constants, or absent |

The three random streams are derived anew for each holder, and maps read theirs without advancing it. So the debug log and added print statements do not change a run, which is what makes a replay useful.

## Evidence

A run's hash covers the time and bytes of every network write and log record. The replay has another directory, a full cache, `GOGC=70` instead of 300, and the debug log.

| Comparison | Runs | Different hashes |
|---|---|---|
| Seeds 1 to 5 of 15 kinds, and `scenarios/simulated/` | 84 | 0 |
| Seeds 1 to 3, after zones and Horizon's routes had landed, at a load of 140 | 48 | 0 |
| The same 48 on two cores, on tmpfs, with another umask and descriptor limit | 48 | 0 |
| Ten scenario files of full size, and seed 1 | 26 | 0 |
| Seeds 1 to 3 of 17 kinds, after the new segment format | 51 | 0 |

Of 510 further runs, `zone-8` failed. Alone and with an empty cache it failed again, with the same hash. Its cause was in the product, and is fixed.

All of these ran on one machine, so equality on another rests on the list above.

## Cost

The time of 15 runs, one of each kind, in core-seconds of user and system time. Each was measured once, and the noise is about 1.

| Change | Time | Kept |
|---|---|---|
| The overlay without the changes below | 26.1 and 28.2 | |
| Stacks start at 16 KiB and never shrink. Their growth was 4.5% of the profile | 24.2 | Yes. The hashes did not change |
| Also transparent huge pages for the heap. Page faults were 10% | 25.0 | No |
| Also TLS without ML-KEM, and no asynchronous preemption | 25.8 | No |

The profile stays flat: the query port has 9%, TLS handshakes 7%, raft's links 6% and allocation 12%. The overlay also skips `fsync` of the real bucket files. One core-second a run would need
fewer heartbeats, polls or queries, and so less coverage.
