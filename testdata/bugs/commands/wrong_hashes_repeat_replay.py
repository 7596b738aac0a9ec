#!/usr/bin/env python3
"""With many wrong trusted hashes within one segment, that segment is replayed again and again, and sync neither exits nor halts.

Expected: sync exits after the second replay, as it does with --no-trigger, which gives one wrong hash.
"""
from harness import *


def check_replay_count() -> bool:
    chain = generate_chain()
    ledgers = [ledger for ledger in range(513, 760) if ledger % 64 != 63] if HAS_TRIGGER else [700]
    flags = [word for ledger in ledgers for word in ("--trusted-hash", f"{ledger}:{'ab' * 32}")]
    node = Node("node", "--segment-ledgers", 256, *get_source_flags(chain), *flags, "--exit-when-synced")
    if wait_until(lambda: node.process.poll() is not None, 30):
        log(f"sync exits {node.process.poll()}: {get_last_lines(node.read_log(), 1)}")
        require(node.process.poll() != 0, "sync ignores the hashes")
        return False
    status = node.get_status()
    log(f"after 30 s: state {status['state']}, watermark {status['watermark']}, errors {[(error['party'], error['message'][:100]) for error in status['errors']]}")
    return bool(status["state"] != "halted")


run_script(check_replay_count)
