#!/usr/bin/env python3
"""`sync` with more stores and coordinators sometimes withholds the watermark of an unfinished sync, on its original directory.

Promise: an unfinished sync withholds its watermark only after lost, empty or copied disks of its voters. `sync` may be run again with
other counts.
Trigger: a sync with one coordinator and one store halts, and is run again with three of each. That is a race, so the script makes up to
ATTEMPT_COUNT attempts. --no-trigger adds only the stores.
Expected: status with the earlier watermark. Actual: 503 until the sync ends, which a halted one does not.
"""
from harness import *

ATTEMPT_COUNT = 30


def main() -> bool:
    chain = write_chain(PUBLIC_CHAIN)
    (chain / "archive" / get_checkpoint_path("transactions", 1151)).unlink()
    for attempt in range(ATTEMPT_COUNT):
        node = Node(f"node-{attempt}", *get_source_flags(chain), worker_count=1)
        require(node.wait_while_running(lambda status: status["state"] == "halted"), "the sync halts")
        node.stop()
        node.start(*node.flags, "--stores", 3, "--coordinators", 3 if HAS_TRIGGER else 1)
        if not node.wait_while_running(lambda status: True, 15):
            reply = send_request(node.url + "/v1/status")[1]
            log(f"attempt {attempt}:", reply[:200])
            return bool(require(b"withheld" in reply, "the cause is a withheld watermark"))
        node.stop()
        shutil.rmtree(node.directory)
    return False


run_script(main)
