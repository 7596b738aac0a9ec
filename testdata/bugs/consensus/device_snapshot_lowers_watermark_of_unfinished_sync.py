#!/usr/bin/env python3
"""The restore of a snapshot of every member's device during an unfinished sync looks like a reboot, and the watermark falls.

Promise: the watermark never moves backward.
Trigger: the members' directories are on one ext4 image. The image is copied while the sync is halted at a missing file. The sync then
reaches a second missing file, and the copy is restored. --no-trigger only mounts the image again. Requires root, and a loop device.
journal/cold-start-guard.md shows why a node that reports its watermark after a reboot cannot prevent that.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=1, worker_count=1)
    image, snapshot, mount_point = (cluster.directory / name for name in ("disk.image", "snapshot.image", "disk"))
    mount_point.mkdir()
    subprocess.run(["mkfs.ext4", "-q", image, "512M"], check=True)
    subprocess.run(["mount", "-o", "loop", image, mount_point], check=True)
    cleanup.callback(subprocess.run, ["umount", "-l", mount_point])
    cluster.data_directories = {name: mount_point / name for name in ("c0", "s0")}

    def copy_while_stopped(source: Path, target: Path) -> None:
        cluster.kill()
        subprocess.run(["umount", mount_point], check=True)
        subprocess.run(["cp", "--sparse=always", source, target], check=True)
        subprocess.run(["mount", "-o", "loop", image, mount_point], check=True)

    def sync_to_halt(minimum: int) -> int:
        status = cluster.start().wait_for_status(lambda status: status["state"] == "halted" and status["watermark"] >= minimum, 90)
        return require(status, "the sync halts")["watermark"]

    first, second = (cluster.chain / "archive" / get_checkpoint_path("transactions", ledger) for ledger in (639, 1151))
    first_content = first.read_bytes()
    first.unlink()
    second.unlink()
    sync_to_halt(512)
    copy_while_stopped(image, snapshot)
    first.write_bytes(first_content)
    watermark = sync_to_halt(1024)
    copy_while_stopped(*((snapshot, image) if HAS_TRIGGER else (image, snapshot)))
    cluster.start("c0", "s0")
    return check_watermark_fall(cluster, watermark, "s0", 12)


run_script(main)
