"""B5: a leader that the stores reach, but no worker, is never replaced, and the watermark stops.

The workers' configuration has a proxy in place of the leading coordinator, and that proxy stops forwarding.
Expected: a coordinator that the workers reach leads. With --no-trigger the proxy keeps forwarding.
"""
from harness import *


def main():
    cluster = NetworkCluster(close_interval="200ms")
    workers = [name for name in cluster.list_nodes() if name[0] == "w"]
    cluster.start()
    cluster.require_synced()
    time.sleep(4)  # every coordinator is a voter by then
    leader, config_path = cluster.get_leader(), cluster.config_path
    proxy = TcpProxy(cluster.get_port("proxy"), cluster.get_port(leader))
    cluster.kill(*workers)
    cluster.config_path = config_path.with_name("workers.toml")
    cluster.config_path.write_text(config_path.read_text().replace(cluster.get_address(leader), cluster.get_address("proxy")))
    cluster.start(*workers)
    advance_watermark(cluster, 10)
    proxy.is_blocked, start_time = HAS_TRIGGER, time.time()
    cluster.kill(*workers)  # A follower would continue without a leader.
    cluster.start(*workers)
    watermark = require(cluster.get_status(), "status after the fault")["watermark"]
    status = cluster.wait_for_status(lambda status: status["watermark"] > watermark + 10, 30)
    log(f"the leader was {leader}; after {time.time() - start_time:.1f} s:", describe_status(status or cluster.get_status()))
    return not status


run_script(main)
