"""A lease whose input trickles is never copied, and a mirror that trickles is never reported (B14, W5, S3).

The link between worker w0 and the only mirror carries 300 B/s on each connection. w0 has the only chunk, and w1 is idle on a fast
link. transient_timeout is 15 s. Expected: w1 takes over, or status reports an error. With --no-trigger, the link of w0 carries nothing.
"""
from harness import *


def check():
    chain = Chain(seed=10, ledgers=255, accounts=1000, load=[[0, 10], [1, 10]])

    def serve_slow_file(handler, path):
        time.sleep(0 if HAS_TRIGGER else 120)
        handler.send_file(chain.read_file(path), 300)

    cluster = MirrorCluster([start_good_mirror(chain).proxied_url], [*chain.all_hashes_flags, "--transient-timeout", "15s"], worker_count=1)
    cluster.set_proxy("w0", serve_slow_file)
    cluster.start()
    require(cluster.wait_for_status(list_leases, 20), "w0 has no lease")
    cluster.start("w1")
    start_time = time.monotonic()
    status = cluster.wait_until_synced(75) or cluster.get_status()
    log(f"{time.monotonic() - start_time:.0f} s after w1 started: {describe_status(status)}")
    return status["state"] != "synced"


run_script(check)
