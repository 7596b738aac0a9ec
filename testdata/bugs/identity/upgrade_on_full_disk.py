#!/usr/bin/env python3
"""A store of format version 1 whose disk is full does not start with this version, so it serves nothing.

LEDGERSYNC_FORMAT_1_BINARY names a build of format version 1. The store's directory is a tmpfs, so the script needs the right to mount.
Expected: the store serves its segments, as one of format version 2 does (D2, G6). With --no-trigger: BINARY writes the node.
"""
from harness import *


def check():
    first_binary = os.environ["LEDGERSYNC_FORMAT_1_BINARY"] if HAS_TRIGGER else BINARY
    chain, store_directory = generate_chain(ledger_count=1023, binary=first_binary), WORK_DIRECTORY / "node/store-0"
    node = Node("node", *get_source_flags(chain), binary=first_binary)
    node.require_synced()
    node.stop()
    store_directory.rename(WORK_DIRECTORY / "saved")
    store_directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", store_directory], check=True)
    try:
        shutil.copytree(WORK_DIRECTORY / "saved", store_directory, dirs_exist_ok=True)
        with contextlib.suppress(OSError):
            (store_directory / "filler").write_bytes(bytes(32 << 20))
        require(shutil.disk_usage(store_directory).free == 0, "the tmpfs is not full")
        node.start(*get_source_flags(chain))
        is_served = wait_until(lambda: send_request(node.url + "/v1/ledgers/300", timeout_seconds=2)[0] == 200, 15)
        log(f"ledger 300 is served: {bool(is_served)};", get_last_lines((node.directory / "logs/store-0.log").read_text(), 1))
        return not is_served
    finally:
        node.kill()
        subprocess.run(["umount", store_directory], check=True)


run_script(check)
