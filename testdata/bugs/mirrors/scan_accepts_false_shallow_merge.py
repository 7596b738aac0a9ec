#!/usr/bin/env python3
"""scan exits 0 for a state file whose pending merge into level 2 lacks an entry, if a newer level supersedes that entry.

--no-trigger removes the entry from the committed bucket of that level instead, which a hash covers.
"""
from harness import *


def check_bug() -> list[str]:
    chain = write_chain({**SMALL_CHAIN, "ledgers": 255, "upgrades": [[0, 11]], "accounts": 20, "load": [[0, 4], [1, 4]]})
    state_path = chain / "archive" / get_checkpoint_path("history", 127)
    state = json.loads(state_path.read_text())
    owner, key = (state["currentBuckets"][2]["next"], "output") if HAS_TRIGGER else (state["currentBuckets"][2], "curr")
    records = split_records((chain / "archive" / get_bucket_path(owner[key])).read_bytes())
    require(len(records) > 2, "the bucket has entries")
    violations = []
    for index in range(1, len(records)):
        false_records = records[:index] + records[index + 1:]
        owner[key] = hashlib.sha256(b"".join(map(frame_record, false_records))).hexdigest()
        bucket_path = chain / "archive" / get_bucket_path(owner[key])
        bucket_path.parent.mkdir(parents=True, exist_ok=True)
        bucket_path.write_bytes(join_records(false_records))
        state_path.write_text(json.dumps(state))
        exit_code, output = run_command("scan", chain / "archive", "--trusted-hashes", chain / "trusted-hashes.json")
        if exit_code == 0:
            violations.append(f"without record {index}, scan exits 0: {get_last_lines(output, 1)}")
    return violations


run_script(check_bug)
