#!/usr/bin/env python3
"""A false pending merge that commit 3b8b471 has cloned is served while the node lacks the ledger that commits it (B2).

That commit did not mark such segments. The script emulates one: it forges the state file of checkpoint 511 in a stopped
clone, and deletes checksums/. It also deletes the next segment, which --no-trigger keeps.
"""
from harness import *
from forged_state_file import swap_pending_merges


def check_state_file() -> bool:
    chain, backup = generate_chain(ledger_count=1023, upgrades=[[0, 10]]), WORK_DIRECTORY / "backup"
    source = Node("source", *get_source_flags(chain))
    source.require_synced()
    flags = get_restore_flags(run_checked("backup", "--node", source.url, "--output", backup))
    source.kill()
    clone = Node("clone", *flags)
    clone.require_synced()
    clone.stop()
    swap_pending_merges(next(clone.directory.glob("store-0/segments/0000000256-*")), state_index=3)
    shutil.rmtree(clone.directory / "store-0/checksums", ignore_errors=True)
    for path in list(WORK_DIRECTORY.rglob("0000000512-*.segment")) if HAS_TRIGGER else []:
        path.unlink()
    clone.start(*flags)
    require(wait_until(lambda: send_request(clone.url + "/v1/ledgers/300")[0] == 200, 40), "the clone serves no ledger")
    path = "history/00/00/01/history-000001ff.json"
    status_code, body = send_request(f"{clone.url}/archive/{path}")[:2]
    log(f"{path} has the status {status_code}")
    return status_code == 200 and json.loads(body)["currentBuckets"] != json.loads((chain / "archive" / path).read_text())["currentBuckets"]


run_script(check_state_file)
