"""W5, W9, B5: one store and a worker die during an upload, and the watermark waits for store_timeout (1 min to 1 h).

s0 has acknowledged a segment whose second replica is still on its way (the links to s1 and s2 are delayed for about
a second). s0 and the worker are then killed, and another worker starts. Two of three stores are healthy.
Expected: the segment is replayed within seconds. --no-trigger kills s0 and the worker before the first upload.
"""
from harness import *

OBSERVATION_SECONDS = 40


def main():
    cluster = NetworkCluster(worker_count=1)
    proxies = []
    for name in ("s1", "s2"):
        proxies.append(TcpProxy(cluster.get_port(name + "-proxy"), cluster.get_port(name)))
        cluster.extra_flags[name] = ["--advertise", cluster.get_address(name + "-proxy")]
    cluster.start(*cluster.coordinators, *cluster.stores)
    require(cluster.wait_for_status(lambda status: len(status["stores"]) == 3, 30), "three stores join")
    for proxy in proxies:
        proxy.is_blocked = True
    cluster.start("w0")
    if HAS_TRIGGER:
        require(cluster.wait_for_status(lambda status: status["stores"][0]["segments"] > 0, 30), "s0 acknowledges a segment")
    cluster.kill("s0", "w0")
    for proxy in proxies:
        proxy.reset_connections()
    cluster.start("w1")
    start_time = time.time()
    is_synced = cluster.wait_for_status(lambda status: status["state"] == "synced", OBSERVATION_SECONDS)
    log(f"after {time.time() - start_time:.1f} s:", describe_status(cluster.query_store("s1", "/v1/status")[1]))
    if not is_synced and cluster.wait_for_status(lambda status: status["state"] == "synced", 60):
        log(f"synced after {time.time() - start_time:.1f} s")
    return not is_synced


run_script(main)
