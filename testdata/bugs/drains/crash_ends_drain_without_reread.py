#!/usr/bin/env python3
"""If a draining store crashes, `store drain --wait` exits 0 at once, although it has the last intact copies of some segments.

A node of two stores and two replicas shrinks to one store: `settings set replicas=1`, and then `store drain --wait`.
Bits have flipped in segments of the store that stays, and no read has found them yet. The mirror no longer has those ledgers.
Expected: after exit code 0 and the stop of the drained store, the node serves every ledger. With --no-trigger the store does not crash.
"""
from harness import *


def check_drain() -> list[str]:
    chain = generate_chain(ledger_count=20000)
    cluster = Cluster("cluster", *get_source_flags(chain), "--segment-ledgers", 64, store_count=2, worker_count=1).start()
    cluster.require_synced(40)
    cluster.stop()
    cluster.start().require_synced()
    shutil.rmtree(chain / "archive/transactions")
    segments = cluster.list_segments("store-0")
    first_ledgers = sorted(segments)[-60::10]
    for first_ledger in first_ledgers:
        flip_bit(segments[first_ledger], 5000)
    # Slow reads stand for large stores, whose rereads are still running at the crash.
    tracers = [spawn_process(["strace", "-f", "-qq", "-o", os.devnull, "-p", cluster.processes[name].pid, "-e", "trace=pread64",
                              "-e", "inject=pread64:delay_enter=400ms"]) for name in cluster.stores]
    time.sleep(2)
    require(cluster.run_admin("settings", "set", "replicas=1").returncode == 0, "replicas is lowered")
    drain = start_process("drain", "store", "drain", "--config", cluster.config_path, "--wait", "store-1")
    require(wait_until(lambda: "is draining" in drain.log_path.read_text(), 20, 0.002), "the drain starts")
    if HAS_TRIGGER:
        cluster.kill("store-1")
    has_ended = wait_until(lambda: drain.poll() is not None, 5)  # The store's restart takes 5 s.
    for tracer in tracers:
        stop_process(tracer)
    if not has_ended:
        cluster.start("store-1")
    require(drain.wait(40) == 0, f"the drain exits 0: {drain.log_path.read_text()}")
    log(get_last_lines(drain.log_path.read_text(), 1))
    cluster.stop("store-1")
    log("damaged segments that the drained store has intact:", [ledger for ledger in first_ledgers if ledger in cluster.list_segments("store-1")])
    log("verify exits", run_command("verify", "--node", cluster.url)[0])
    time.sleep(5)
    log(describe_status(cluster.get_status()))
    status_codes = {ledger: cluster.query_store("store-0", f"/v1/ledgers/{ledger}")[0] for ledger in first_ledgers}
    return [f"ledger {ledger} has the status {status_code}" for ledger, status_code in status_codes.items() if status_code != 200]


run_script(check_drain)
