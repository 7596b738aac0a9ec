#!/usr/bin/env python3
"""The restore of an intact backup halts with exit code 3 if each S3 request takes 50 ms (C2, C3).

The backup is that of a following node, and ends with over 130 short segments. With --no-trigger S3 has no latency.
"""
from harness import *


def check_behavior() -> bool:
    chain, s3 = generate_chain(ledger_count=1023), S3Server()
    network = start_network(chain, "60ms")
    node = Node("source", "--mirror", network.url + "/archive", "--network", network.url)
    require(node.wait_for_status(lambda status: status["watermark"] >= 1200), "the source does not follow")
    kill_process(network)
    flags = get_restore_flags(run_checked("backup", "--node", node.url, "--output", s3.get_url("backup")))
    node.kill()
    segment_count = sum(key.endswith(".segment") for key in s3.objects)
    require(segment_count > 134, f"the backup has {segment_count} segments, expected over 134")
    run_checked("verify", "--backup", s3.get_url("backup"))
    s3.hook = lambda request: time.sleep(0.05 if HAS_TRIGGER else 0)
    log(f"restoring {segment_count} segments")
    exit_code, output = run_command(
        "sync", "--data", WORK_DIRECTORY / "restored", "--listen", "127.0.0.1:0", "--workers", 2, "--exit-when-synced",
        "--trusted-hashes", chain / "trusted-hashes.json", *flags, timeout_seconds=150)
    log(f"sync exits {exit_code}:", get_last_lines(output))
    return exit_code != 0


run_script(check_behavior)
