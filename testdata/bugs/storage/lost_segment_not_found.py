#!/usr/bin/env python3
"""/v1/clone/segments answers 404 not_found for stitched ledgers whose only copy is lost. /v1/ledgers/N answers 503.

The script also checks that `backup` does not exit 0. With --no-trigger: no segment is deleted.
"""
from harness import *


def check():
    chain = generate_chain(ledger_count=1023)
    node = Cluster("node", *get_source_flags(chain)).start()
    node.require_synced()
    node.stop("store-0", "worker-0", "worker-1")
    if HAS_TRIGGER:
        next((node.directory / "store-0").glob("segments/0000000256-*.segment")).unlink()
    node.start("store-0")
    time.sleep(2)
    log(describe_status(node.wait_for_status(lambda status: True)))
    status_code, body = send_request(node.url + "/v1/clone/segments?from=256&to=511")
    log("/v1/clone/segments:", status_code, body[:200] if status_code != 200 else "", "; /v1/ledgers/300:", send_request(node.url + "/v1/ledgers/300")[0])
    exit_code, output = run_command("backup", "--node", node.url, "--output", WORK_DIRECTORY / "backup")
    log(f"backup: exit code {exit_code}:", get_last_lines(output, 1))
    return status_code == 404 or (HAS_TRIGGER and exit_code == 0)


run_script(check)
