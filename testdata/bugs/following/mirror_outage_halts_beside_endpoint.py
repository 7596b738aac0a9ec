#!/usr/bin/env python3
"""B9, B14: a node that is over one segment behind halts as no_good_copy during a mirror outage, although its endpoint has every ledger.

The mirror answers 503. The node waits for transient_timeout, here 10 s, reports the halt, and about 15 s later syncs from the
endpoint. The bug shows if `status --wait` exits 3, or with `exit` if `sync --exit-when-synced` does.
--no-trigger makes the mirror answer 404.
"""
from harness import *


def check_sync() -> bool:
    chain = generate_chain(ledger_count=1535, accounts=50, load=[[0, 0.5]])
    network = start_network(chain, "1s", "--retention", 100000)
    node = Node("node", "--mirror", chain / "archive", "--trusted-hash", get_trusted_hash(chain, 500))
    node.require_synced()
    flags = get_restore_flags(run_checked("backup", "--node", node.url, "--output", WORK_DIRECTORY / "backup"))
    node.stop()
    mirror_url = start_proxy(network.url + "/archive", lambda request: request.send_reply(503 if HAS_TRIGGER else 404))
    flags += ["--mirror", mirror_url, "--network", network.url, "--transient-timeout", "10s", "--publish-grace", "10s"]
    if "exit" in sys.argv:
        exit_code, output = run_command("sync", "--data", WORK_DIRECTORY / "clone", "--listen", "127.0.0.1:0", "--workers", 2, "--exit-when-synced", *flags)
    else:
        clone = Node("clone", *flags)
        exit_code, output = run_command("status", "--node", clone.url, "--wait", "--timeout", "80s")
        log("the node syncs without the mirror:", describe_status(clone.require_synced(60)))
    log(f"exit code {exit_code}:", get_last_lines(output, 1))
    require(exit_code in (0, 3), output[-800:])
    return exit_code == 3


run_script(check_sync)
