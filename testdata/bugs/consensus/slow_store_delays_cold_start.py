#!/usr/bin/env python3
"""D2, W5: the only coordinator restarts while one of three stores has an fsync of 3 s. Expected: a status within 15 s.

--no-trigger delays each fsync by 1 ms. Needs strace.
"""
from harness import *


def main() -> bool:
    cluster = NetworkCluster(coordinator_count=1, store_count=3, worker_count=2, close_interval=os.environ.get("CLOSE_INTERVAL", "1s"))
    cluster.start()
    require(cluster.wait_for_status(lambda status: status["watermark"] > PUBLIC_CHAIN["ledgers"] + 3, 60), "the node follows the tip")
    healthy_name, _, slow_name = sorted(cluster.stores, key=lambda name: max(path.name for path in (cluster.directory / name).glob("segments/*.segment")))
    cluster.processes["tracer"] = subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=fsync,fdatasync", "-e",
                                                    "inject=fsync,fdatasync:delay_enter=" + ("3000ms" if HAS_TRIGGER else "1ms"), "-p", str(cluster.processes[slow_name].pid)])
    time.sleep(int(os.environ.get("SLOW_SECONDS", 10)))
    cluster.kill("c0")
    cluster.start("c0")
    start_time = time.time()
    status = cluster.wait_for_status(lambda status: True, 50, healthy_name)
    log(f"status {bool(status)} after {time.time() - start_time:.1f} s", (cluster.directory / f"{slow_name}.log").read_text()[-900:])
    return time.time() - start_time > 15


run_script(main)
