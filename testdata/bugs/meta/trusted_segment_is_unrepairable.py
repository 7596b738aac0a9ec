#!/usr/bin/env python3
"""M5: a repair halts with "no good copy of the stitched meta", although the trusted lake that supplied the segment is unchanged.

That lake has forged fees. A correct lake is added before the repair. With --no-trigger none is added.
"""
from harness import *


def check_repair():
    chain = generate_skewed_chain(ledger_count=703, load=8)
    forged_lake, lake = write_lake(chain), write_lake(chain)
    assert run_xdrtool("mutate", forged_lake, 64, 511, "fee")
    flags = ["--mirror", chain / "archive", "--engine", "meta", "--trusted-hash", get_trusted_hash(chain, 703), "--meta-source", f"file://{forged_lake}#trusted=true"]
    node = start_node(*flags)
    assert node.wait_while_running(), node.read_all_logs()
    node.stop()
    for path in node.directory.glob("store*/segments/*.segment"):
        path.unlink()
    node = start_node(*flags, *(["--meta-source", lake] if HAS_TRIGGER else []), directory=node.directory)
    status = node.wait_while_running(lambda status: status["state"] == "synced" and all(send_request(f"{node.url}/v1/ledgers/{ledger}")[0] == 200 for ledger in (100, 400, 703)), 35)
    return bool(status), describe_status(node.get_status())


run_case(check_repair)
