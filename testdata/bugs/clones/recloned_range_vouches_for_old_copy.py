#!/usr/bin/env python3
"""K12: once the leader has cloned a range again, replay trusts the false pending merges in the copy that 3b8b471 cloned.

LEDGERSYNC_FORMAT_2_BINARY is a build of 3b8b471. It clones a backup whose state file of checkpoint 1087 has two outputs swapped.
At the upgrade that copy is absent, and the leader clones the range from the repaired backup. Then the old copy returns in place
of the new one, and all later segments are lost. Expected: they are replayed from the intact mirror, with the archive's state files.
With --no-trigger the coordinator restarts before that replay.
"""
from harness import *
from forged_state_file import swap_pending_merges

SEGMENT_PATTERN = "0000001024-*.segment"


def check_state_file() -> bool:
    old_binary = require(os.environ.get("LEDGERSYNC_FORMAT_2_BINARY"), "LEDGERSYNC_FORMAT_2_BINARY is not set")
    chain, backup = generate_chain(ledger_count=2047, upgrades=[[0, 10]], binary=old_binary), WORK_DIRECTORY / "backup"
    flags = get_source_flags(chain)
    source = Node("source", *flags, "--segment-ledgers", 64, binary=old_binary)
    source.require_synced()
    run_checked("backup", "--node", source.url, "--output", backup, binary=old_binary)
    source.kill()
    backup_segment = next(backup.rglob(SEGMENT_PATTERN))
    intact_content = backup_segment.read_bytes()
    swap_pending_merges(backup_segment)
    cluster = Cluster("clone", *flags, "--clone-from", backup, "--replicas", 1, store_count=3, worker_count=1, binary=old_binary)
    cluster.start().require_synced()
    cluster.stop()
    backup_segment.write_bytes(intact_content)

    def list_later_segments(directory: Path) -> list[Path]:
        return [path for path in directory.rglob("*.segment") if int(path.name[:10]) > 1087]

    old_path = next(cluster.directory.glob(f"store-?/segments/{SEGMENT_PATTERN}"))
    old_content = old_path.read_bytes()
    old_path.unlink()
    cluster.upgrade()
    cluster.start()
    cluster.require_synced()
    require_within(lambda: any(cluster.directory.glob(f"store-?/segments/{SEGMENT_PATTERN}")), "the range is cloned again")
    cluster.send_signal(signal.SIGSTOP, "worker-0")
    for path in list_later_segments(backup):
        path.unlink()
    order = sorted(cluster.stores, key=lambda name: name == old_path.parents[1].name)
    for name in order:
        cluster.stop(name)
        for path in [*list_later_segments(cluster.directory / name), *(cluster.directory / name / "segments").glob(SEGMENT_PATTERN)]:
            path.unlink()
        if name == order[-1]:
            old_path.write_bytes(old_content)
        cluster.start(name)
        time.sleep(3)
    if not HAS_TRIGGER:
        cluster.kill("coordinator-0")
        cluster.start("coordinator-0")
    cluster.send_signal(signal.SIGCONT, "worker-0")
    status = cluster.wait_until_synced(20)
    log(describe_status(cluster.get_status()))
    path = get_checkpoint_path("history", 1151)
    reply = get_json(f"{cluster.url}/archive/{path}")
    is_false = bool(reply) and reply["currentBuckets"] != json.loads((chain / "archive" / path).read_text())["currentBuckets"]
    log(f"{path} is served with false pending merges: {is_false}")
    return is_false or not status


run_script(check_state_file)
