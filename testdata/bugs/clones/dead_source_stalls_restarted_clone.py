#!/usr/bin/env python3
"""C4, G7: a finished clone without a mirror takes 10 minutes to catch up after a downtime of over one segment, once its source is shut down.

The flags are those of the example in docs/backup.md, and the endpoint retains every ledger. The downtime is emulated by
a restart with an endpoint that is 700 ledgers ahead. --no-trigger leaves the source running, at its old watermark.
OBSERVE_SECONDS (45) limits the wait, CLOSE_INTERVAL (5s) is that of the endpoint, and `timeouts` lowers the node's to 10 s.
"""
from harness import *


def check_restart() -> bool:
    chain = generate_chain(ledger_count=1535, accounts=50, load=[[0, 0.5]])
    network = start_network(chain, os.environ.get("CLOSE_INTERVAL", "5s"), "--retention", 100000)
    trust_flags = ["--trusted-hash", get_trusted_hash(chain, 831)]
    source = Node("source", "--mirror", chain / "archive", *trust_flags)
    flags = ["--clone-from", source.url, "--content-digest", f"831:{source.require_synced()['content_digest']}"]
    flags += ["--transient-timeout", "10s", "--publish-grace", "10s"] if "timeouts" in sys.argv else []
    clone = Node("clone", *flags, *trust_flags)
    clone.require_synced()
    clone.stop()
    if HAS_TRIGGER:
        source.stop()
    clone.start(*flags, "--network", network.url)
    deadline, has_advanced = time.monotonic() + int(os.environ.get("OBSERVE_SECONDS", 45)), None
    while not has_advanced and time.monotonic() < deadline:
        has_advanced = clone.wait_for_status(lambda status: status["watermark"] >= 1535, 15)
        require(clone.process.poll() is None, clone.read_log())
        log(describe_status(clone.get_status()))
    return not has_advanced


run_script(check_restart)
