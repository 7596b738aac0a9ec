"""K3 (B7, W1): without store_names, a new store resets the watermark to 0 once the catalog and the members file are lost.

--no-trigger keeps the members file.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=1)
    cluster.start()
    watermark = cluster.require_synced()["watermark"]
    cluster.kill()
    cluster.wipe_disks("c0")
    if HAS_TRIGGER:
        Path(f"{cluster.config_path}.members").unlink(missing_ok=True)
    cluster.start("c0", "s1")
    return check_watermark_fall(cluster, watermark, "s1")


run_script(main)
