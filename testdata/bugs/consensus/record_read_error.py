#!/usr/bin/env python3
"""A read error in one of the four slots of `record` keeps a store from starting.

strace fails the first read of the file with EIO at each start, as one bad sector does; any further read would succeed.
Expected: the store starts from another slot (D7). With --no-trigger: the first slot is overwritten with zeros instead.
"""
from harness import *


def check():
    node = Cluster("node", *get_source_flags(generate_chain(ledger_count=511))).start()
    node.require_synced()
    node.stop("store-0")
    record_path = node.directory / "store-0/record"
    if not HAS_TRIGGER:
        with open(record_path, "r+b") as file:
            file.write(bytes(4096))
    injection = ["-e", "inject=pread64:error=EIO:when=1"] if HAS_TRIGGER else []
    for attempt in range(3):
        tracer = start_process(f"traced-{attempt}", "-f", "-qq", "-P", record_path, "-e", "trace=pread64", *injection, BINARY,
                               *node.get_arguments("store-0"), binary="strace")
        require(wait_until(lambda: tracer.poll() is not None or send_request(node.url + "/v1/ledgers/300")[0] == 200, 30), "the store neither exits nor serves")
        if tracer.poll() is None:
            return False
        log(f"store: exit code {tracer.returncode}:", get_last_lines(tracer.log_path.read_text(), 2))
    return True


run_script(check)
