#!/usr/bin/env python3
"""A new node syncs a chain that contradicts a --trusted-hash, if a later ledger of the same checkpoint is anchored too.

Expected: sync exits or halts. With --no-trigger the hash is that of the chain, and the node must sync.
"""
import gzip
import json
import time
from pathlib import Path

from harness import *

TRUSTED_LEDGER = 230  # within the last complete checkpoint, 192..255


def read_ledger_hash(chain: Path) -> str:
    content = gzip.decompress((chain / "archive/ledger/00/00/00/ledger-000000ff.xdr.gz").read_bytes())
    for _ in range(TRUSTED_LEDGER - 192):
        content = content[4 + (int.from_bytes(content[:4], "big") & 0x7FFFFFFF):]
    return content[4:36].hex()


def check_sync(chain: Path, trust_flags: list[object]) -> list[str]:
    trusted_hash, port = "ab" * 32 if HAS_TRIGGER else read_ledger_hash(chain), allocate_port()
    process = spawn_process([BINARY, "sync", "--data", create_directory() / "node", "--listen", f"127.0.0.1:{port}", "--workers", 2,
                            "--mirror", chain / "archive", "--trusted-hash", f"{TRUSTED_LEDGER}:{trusted_hash}", *trust_flags])

    def get_final_state() -> str | None:
        status_code, body = send_request(get_local_url(port, "/v1/status"), timeout_seconds=30)
        state = "exited" if process.poll() is not None else json.loads(body)["state"] if status_code == 200 else None
        return state if state in ("synced", "halted", "exited") else None

    if require_within(get_final_state, "sync has a final state", timeout_seconds=90) == "synced":
        time.sleep(3)  # A comparison after stitching may be asynchronous.
    if (state := get_final_state()) != "synced":
        require(HAS_TRIGGER, f"state is {state}, expected synced")
        return []
    actual_hash = json.loads(send_request(get_local_url(port, f"/v1/ledgers/{TRUSTED_LEDGER}"), timeout_seconds=30)[1])["hash"]
    exit_code = run_binary("audit", "--node", f"http://127.0.0.1:{port}").returncode
    return [] if actual_hash == trusted_hash else [
        f"with {trust_flags[0]}, the node is synced and audit exits {exit_code}; ledger {TRUSTED_LEDGER} has the hash {actual_hash}, expected {trusted_hash}"]


def find_violations() -> list[str]:
    chain, network_port = get_source_flags(write_chain(dict(ledgers=270, accounts=20)))[1].parent, allocate_port()
    spawn_process([BINARY, "sim", "network", "--data", chain, "--listen", f"127.0.0.1:{network_port}"])
    require_within(lambda: send_request(get_local_url(network_port, "/"), timeout_seconds=30)[0] != 0, "the network answers", 10)
    return (check_sync(chain, ["--trusted-hashes", chain / "trusted-hashes.json"])
            + check_sync(chain, ["--network", f"http://127.0.0.1:{network_port}"]))


run_script(find_violations)
