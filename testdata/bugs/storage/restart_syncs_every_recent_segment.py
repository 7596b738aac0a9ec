#!/usr/bin/env python3
"""G7, D2: a store that restarts within 10 minutes of a sync calls fsync on each of its own segments in sequence, and serves nothing meanwhile.

The store has 250 segments and stops by SIGTERM. Each fsync of the restarted store takes FSYNC_MS (default 100). --no-trigger uses 1 ms.
IDLE_SECONDS=620 is the other control: the same slow disk, with segments older than 10 minutes. Needs strace.
The bug shows if the first ledger query succeeds more than 10 s after the start.
"""
from harness import *

CHAIN = {"seed": 3, "ledgers": 15999, "accounts": 50, "load": [[0, 0.2], [1, 0.2]]}


def check_bug() -> bool:
    cluster = QueryCluster(write_chain(CHAIN), coordinator_flags=["--segment-ledgers", 64]).start()
    cluster.require_synced()
    time.sleep(int(os.environ.get("IDLE_SECONDS", 2)))
    cluster.processes["store-0"].terminate()
    cluster.processes["store-0"].wait()
    delay_ms, trace_path = os.environ.get("FSYNC_MS", 100) if HAS_TRIGGER else 1, cluster.directory / "trace"
    start_time = time.monotonic()
    spawn_process(["strace", "-D", "-f", "--seccomp-bpf", "-qq", "-y", "-o", trace_path, "-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:delay_enter={delay_ms}ms",
                   BINARY, *cluster.get_arguments("store-0")], cluster.directory / "store-0.log")
    require_within(lambda: cluster.send_query("/v1/ledgers/100", timeout_seconds=1)[0] == 200, "serving", 300)
    first_reply_seconds = time.monotonic() - start_time
    calls = [line for line in trace_path.read_text().splitlines() if "sync(" in line]
    log(f"first ledger after {first_reply_seconds:.1f} s; {len(calls)} fsync calls, {sum('.segment>' in line for line in calls)} of them on segments")
    return first_reply_seconds > 10


run_script(check_bug)
