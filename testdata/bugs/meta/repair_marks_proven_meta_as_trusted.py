#!/usr/bin/env python3
"""M1, M4, M5: a repair beside a lake with forged fees stores the right meta, but relabels it from proven_meta to trusted_meta.

No source has #trusted=true. Status shows the new label once the catalog is rebuilt from the stores.
With --no-trigger both lakes are correct. `keep-catalog` keeps the catalog, and reads the provenance of a restored backup.
"""
from harness import *


def check_provenance():
    chain = generate_skewed_chain(load=8)
    forged_lake, lake = write_lake(chain), write_lake(chain)
    if HAS_TRIGGER:
        assert run_xdrtool("mutate", forged_lake, 64, 511, "fee")
    node = start_node("--mirror", chain / "archive", "--engine", "meta", "--meta-source", forged_lake, "--meta-source", lake, "--trusted-hash", get_trusted_hash(chain, 511))
    before = node.wait_while_running()
    assert before and [row["method"] for row in before["provenance"]] == ["proven_meta"], before
    node.stop()
    for path in node.directory.glob("store*/segments/*.segment"):
        path.unlink()
    node.start_again()
    assert node.wait_while_running(lambda status: status["state"] == "synced" and all(send_request(f"{node.url}/v1/ledgers/{ledger}")[0] == 200 for ledger in (100, 511))), node.read_all_logs()
    if "keep-catalog" in sys.argv:
        run_checked("backup", "--node", node.url, "--output", backup := create_directory() / "backup")
        node = start_node("--engine", "meta", "--clone-from", backup, "--trusted-hash", get_trusted_hash(chain, 511), "--content-digest", f"511:{before['content_digest']}")
    else:
        node.stop()
        shutil.rmtree(next(path for path in node.directory.glob("coordinator*") if path.is_dir()))
        node.start_again()
    after = node.wait_while_running()
    assert after and after["content_digest"] == before["content_digest"], node.read_all_logs()
    trusted_ranges = [row["range"] for row in after["provenance"] if row["method"] != "proven_meta"]
    return not trusted_ranges, f"the content digest is unchanged; {len(trusted_ranges)} ranges are trusted_meta: {trusted_ranges[:4]}"


run_case(check_provenance)
