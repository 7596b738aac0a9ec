#!/usr/bin/env python3
"""A 503 for .config.json fixes a wrong layout for a lake whose URL has #ledgers_per_batch, and the halt outlasts the outage.

The lake answers 503 to everything for its first 8 s. Expected: synced afterwards. With --no-trigger there is no outage.
"""
from harness import *


def check_sync() -> tuple[bool, str]:
    chain = generate_skewed_chain(255)
    lake = write_lake(chain)
    manifest = json.loads((lake / ".config.json").read_text())
    objects = list(lake.rglob("*.zst"))
    (lake / "FFFFFFFF--0-639").mkdir(exist_ok=True)
    for path in objects:
        path.rename(lake / "FFFFFFFF--0-639" / path.name)
    (lake / ".config.json").write_text(json.dumps({**manifest, "batchesPerPartition": 10}))
    outage_end = time.monotonic() + (8 if HAS_TRIGGER else 0)

    class LakeHandler(Handler):
        def do_GET(self) -> None:
            path = lake / self.path.partition("?")[0].lstrip("/")
            self.send_reply(*((503,) if time.monotonic() < outage_end else (200, path.read_bytes()) if path.is_file() else (404,)))

    node = start_node("--engine", "meta", "--mirror", chain / "archive", "--trusted-hash", get_trusted_hash(chain, 255), "--meta-source", start_server(LakeHandler) + "#ledgers_per_batch=64")
    status = node.wait_while_running(timeout_seconds=40)
    assert node.process.poll() is None, node.read_all_logs()
    return status is not None, describe_status(node.get_status())


run_case(check_sync)
