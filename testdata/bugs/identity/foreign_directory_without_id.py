#!/usr/bin/env python3
"""B2, D7: an upgraded node admits a directory that a released build wrote for a shorter fork with the same passphrase.

The environment variable LEDGERSYNC_PROTOCOL_3_BINARY is the path of the build of 3652da2.
--at-upgrade uses a longer fork, and substitutes the directory before the first start of BINARY.
--no-trigger starts s0 on a copy of its own directory.
"""
import collections

from harness import *


def check_behavior() -> bool:
    is_at_upgrade = "--at-upgrade" in sys.argv
    set_default_binary(require(os.environ.get("LEDGERSYNC_PROTOCOL_3_BINARY"), "LEDGERSYNC_PROTOCOL_3_BINARY is not set"))
    chain = write_chain(MEDIUM_CHAIN)
    fork = sync_fork_node(chain, MEDIUM_CHAIN, 4095 if is_at_upgrade else 2047)
    node = StorageCluster(chain, trust_flags=["--trusted-hash", f"3071:{read_header(chain / 'archive', 3071)[:32].hex()}"])
    node.start()
    node.require_synced()
    node.kill()
    set_default_binary(BINARY)
    if not is_at_upgrade:
        node.upgrade()
        node.start()
        node.require_synced()
        node.kill("s0")
    own_directory = shutil.move(node.directory / "s0", node.directory / "s0.own")
    shutil.copytree(fork.directory / "s0" if HAS_TRIGGER else own_directory, node.directory / "s0")
    if is_at_upgrade:
        node.upgrade()
    segment_paths = list(node.list_segments("s0").values())
    node.start(*(() if is_at_upgrade else ("s0",)))
    wrong_count = 0
    for delay_seconds in (2, 6):
        time.sleep(delay_seconds)
        for name in node.stores:
            results = collections.Counter(node.check_ledger(name, ledger) for ledger in range(300, 2048, 256))
            log(f"GET /v1/ledgers/N at {name}:", dict(results))
            wrong_count += results["wrong"]
    removed_count = sum(not path.exists() for path in segment_paths)
    log(f"{removed_count} of {len(segment_paths)} segment files have left s0/segments;", describe_status(node.get_status("s1")))
    log("exit codes:", {name: process.poll() for name, process in node.processes.items()})
    node.kill()
    shutil.rmtree(node.directory / "s0")
    shutil.move(own_directory, node.directory / "s0")
    if is_at_upgrade:
        node.upgrade()
    node.start()
    status = node.wait_for_status(lambda status: status["state"] == "synced", 8, "s1") or node.get_status("s1")
    log("with its own directory again:", describe_status(status))
    return wrong_count > 0 or removed_count > 0 or not status or status["watermark"] != 3071


run_script(check_behavior)
