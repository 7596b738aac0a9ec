#!/usr/bin/env python3
"""A complete lake without a manifest is never read from a server that answers 403 for absent objects, as S3 does without s3:ListBucket.

Expected: synced. With --no-trigger the server answers 404.
"""
from harness import *


def check_sync() -> tuple[bool, str]:
    chain = generate_skewed_chain(255)
    lake = write_lake(chain)
    manifest = json.loads((lake / ".config.json").read_text())
    (lake / ".config.json").unlink()

    class LakeHandler(Handler):
        def do_GET(self) -> None:
            path = lake / self.path.partition("?")[0].lstrip("/")
            self.send_reply(*((200, path.read_bytes()) if path.is_file() else (403 if HAS_TRIGGER else 404,)))

    lake_url = f"{start_server(LakeHandler)}#ledgers_per_batch=64&batches_per_partition={manifest['batchesPerPartition']}"
    node = start_node("--engine", "meta", "--mirror", chain / "archive", "--trusted-hash", get_trusted_hash(chain, 255), "--meta-source", lake_url, "--transient-timeout", "5s")
    status = node.wait_while_running(timeout_seconds=25)
    assert node.process.poll() is None, node.read_all_logs()
    return status is not None, describe_status(node.get_status())


run_case(check_sync)
