#!/usr/bin/env python3
"""A cluster that took its segment size from a clone source does not survive the loss of its catalog (G3, C4).

The source has segments of 64 ledgers, and the clone's configuration has no segment_ledgers, as docs/backup.md
describes. After the clone, the source is shut down. Then the coordinator's disk is replaced, with the store up.
With --no-trigger the source has the default segment size.
"""
from harness import *


def check():
    chain = generate_chain(ledger_count=1023)
    source = Node("source", *get_source_flags(chain), "--segment-ledgers", 64 if HAS_TRIGGER else 256)
    source.require_synced()
    clone = Cluster("clone", "--clone-from", source.url, *get_source_flags(chain)).start()
    clone.require_synced()
    source.kill()
    clone.kill("coordinator-0")
    shutil.rmtree(clone.directory / "coordinator-0")
    clone.start("coordinator-0")
    is_synced = clone.wait_until_synced(20)
    log(describe_status(clone.get_status()))
    for name, process in clone.processes.items():
        if process.poll() is not None:
            log(f"{name} has exited {process.returncode}:", get_last_lines(process.log_path.read_text(), 1))
    return not is_synced


run_script(check)
