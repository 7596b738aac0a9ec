#!/usr/bin/env python3
"""C4: sync --clone-from exits 1 with "not a history archive" while its source is starting and has not found its passphrase yet.

The source's mirror delays the header files. With --no-trigger it delays the first transactions file, so the source has its
passphrase and watermark 0.
"""
from harness import *


def check_clone():
    chain, is_released = generate_chain(ledger_count=1023), threading.Event()
    delayed_path = "/ledger/" if HAS_TRIGGER else get_checkpoint_path("transactions", 63)
    mirror_url = start_proxy(start_network(chain, "0").url, lambda request: delayed_path in request.path and not is_released.wait())
    trust_flags = ["--trusted-hashes", chain / "trusted-hashes.json"]
    source = Node("source", "--mirror", mirror_url + "/archive", *trust_flags)
    require(source.wait_for_status(lambda status: status["watermark"] == 0), "the source has no status")
    log("source:", describe_status(source.get_status()))
    clone = Node("clone", "--clone-from", source.url, *trust_flags)
    wait_until(lambda: clone.process.poll() is not None, 12)
    is_released.set()
    source.require_synced()
    if clone.process.poll() is not None:
        log(f"exit code {clone.process.poll()}: {get_last_lines(clone.read_log())}")
        return True
    return not clone.wait_until_synced(30)


run_script(check_clone)
