#!/usr/bin/env python3
"""store drain resolves the relative data of --config against the working directory, and drains another node (E7).

Two nodes run from production/ and staging/, each with data = "node" in its file. The command names the file of
staging, and runs in production/. With --no-trigger both files have absolute paths.
"""
from harness import *


def start_configured_node(name: str, chain: Path) -> Endpoint:
    directory, endpoint, address = WORK_DIRECTORY / name, Endpoint(), f"127.0.0.1:{allocate_port()}"
    directory.mkdir()
    data_path = "node" if HAS_TRIGGER else str(directory / "node")
    (directory / "ledgersync.toml").write_text(f'data = {json.dumps(data_path)}\nlisten = "{address}"\nstores = 3\nworkers = 1\n')
    start_process(name, "sync", "--config", directory / "ledgersync.toml", *get_source_flags(chain))
    endpoint.name, endpoint.url = name, f"http://{address}"
    endpoint.require_synced()
    return endpoint


def is_drained(status: dict) -> bool:
    return "store-2" not in [store["name"] for store in status["stores"]]


def check_drain() -> bool:
    chain = generate_chain(ledger_count=511)
    production, staging = start_configured_node("production", chain), start_configured_node("staging", chain)
    os.chdir(WORK_DIRECTORY / "production")
    log("store drain:", run_command("store", "drain", "--config", WORK_DIRECTORY / "staging" / "ledgersync.toml", "store-2"))
    is_production_drained = bool(production.wait_for_status(is_drained, 10))
    is_staging_drained = bool(staging.wait_for_status(is_drained, 1 if is_production_drained else 20))
    log(f"store-2 has left production: {is_production_drained}, staging: {is_staging_drained}")
    return is_production_drained or not is_staging_drained


run_script(check_drain)
