#!/usr/bin/env python3
"""After a restore, the recovery takes its target from the endpoint that answers first, and ignores a current one that is slower.

Promise: the watermark never moves backward if a source of trust does not lag; of several endpoints, the highest tip counts.
Trigger: the node follows two endpoints. Its directories are copied, it advances, and the copies are restored. One endpoint is then
LAG_LEDGERS behind. The other is current and healthy, and delays each reply by 0.6 s (--delay=SECONDS). --no-trigger omits that delay.
Expected: no watermark below the reported one.
"""
from harness import *

LAG_LEDGERS = 100
DELAY_SECONDS = next((float(flag.split("=")[1]) for flag in sys.argv if flag.startswith("--delay=")), 0.6)


def main() -> bool:
    is_restored = threading.Event()

    def serve_lagging(request: Any, call: dict[str, Any]) -> Any:
        return forward_with_lag(cluster.get_url("network"), call, LAG_LEDGERS if is_restored.is_set() else 0)

    def serve_current(request: Any, call: dict[str, Any]) -> Any:
        time.sleep(DELAY_SECONDS if HAS_TRIGGER and is_restored.is_set() else 0)
        return forward_call(cluster.get_url("network"), call)

    flags = ["--network", start_rpc_proxy(serve_lagging), "--network", start_rpc_proxy(serve_current)]
    cluster = NetworkCluster(coordinator_count=1, store_count=1, worker_count=1, close_interval="100ms", has_network=False, init_flags=flags)
    cluster.start().require_synced()
    advance_watermark(cluster, 10)
    cluster.kill()
    cluster.save_disks("c0", "s0")
    cluster.start()
    watermark = advance_watermark(cluster, LAG_LEDGERS + 20)
    cluster.kill()
    cluster.restore_disks("c0", "s0")
    is_restored.set()
    cluster.start()
    return check_watermark_fall(cluster, watermark, "s0", 40)


run_script(main)
