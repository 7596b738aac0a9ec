#!/usr/bin/env python3
"""M5: a repair halts with "no good copy of the stitched meta", although the trusted lake that supplied the segment is unchanged.

That lake has forged fees. A correct lake is added before the repair. With --no-trigger none is added.
"""
from common import *


def check_repair():
    chain = generate_chain(ledger_count=703, load=8)
    forged_lake, lake = write_lake(chain), write_lake(chain)
    assert run_helper("mutate", forged_lake, 64, 511, "fee")
    flags = ["--mirror", chain / "archive", "--engine", "meta", "--trusted-hash", get_trusted_hash(chain, 703), "--meta-source", f"file://{forged_lake}#trusted=true"]
    node = Node(*flags)
    assert node.wait_until(), node.read_logs()
    node.stop()
    for path in node.data_directory.glob("store*/segments/*.segment"):
        path.unlink()
    node = Node(*flags, *(["--meta-source", lake] if HAS_TRIGGER else []), data_directory=node.data_directory)
    status = node.wait_until(lambda status: status["state"] == "synced" and all(fetch(f"{node.url}/v1/ledgers/{ledger}")[0] == 200 for ledger in (100, 400, 703)), 35)
    return bool(status), describe_status(node.get_status())


run_case(check_repair)
