"""K3 (B7, W1): without store_names, a new store resets the watermark to 0 once the catalog and the members file are lost.

--no-trigger keeps the members file.
"""
from common import *


def main(is_triggered: bool) -> bool:
    cluster = Cluster(coordinator_count=1, store_count=1)
    cluster.start_nodes()
    watermark = cluster.wait_until_synced()["watermark"]
    cluster.kill_nodes()
    cluster.wipe_disks("c0")
    if is_triggered:
        Path(f"{cluster.config_path}.members").unlink(missing_ok=True)
    cluster.start_nodes("c0", "s1")
    return check_watermark_fall(cluster, watermark, "s1")


run_script(main)
