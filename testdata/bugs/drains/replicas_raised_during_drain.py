"""`settings set replicas=3` and `store drain` run at once on three stores. One must be refused, since together they stop the watermark.

With --no-trigger the two commands run one after the other.
"""
import concurrent.futures

from harness import *

ATTEMPT_COUNT = 5


def check() -> list[str]:
    cluster = NetworkCluster(coordinator_count=1, close_interval="250ms")
    cluster.start().require_synced()
    commands = [("store", "drain", "s2"), ("settings", "set", "replicas=3")]
    for attempt in range(ATTEMPT_COUNT):
        # The paused stores delay the commit, as a slow disk or link would, for less than the failure timeout.
        cluster.send_signal(signal.SIGSTOP, "s0", "s1")
        threading.Timer(0.6, cluster.send_signal, [signal.SIGCONT, "s0", "s1"]).start()
        with concurrent.futures.ThreadPoolExecutor(2 if HAS_TRIGGER else 1) as pool:
            futures = []
            for command in commands:
                futures.append(pool.submit(cluster.run_admin, *command))
                time.sleep(0.15)
        if all(future.result().returncode == 0 for future in futures):
            time.sleep(3)
            tip = cluster.get_tip()
            if not cluster.wait_for_status(lambda status: status["watermark"] > tip, 20):
                return [f"both commands exit 0 in attempt {attempt}, and the watermark stands: {describe_status(cluster.get_status())}"]
        require(cluster.run_admin("store", "drain", "--cancel", "s2").returncode == 0, "the drain is cancelled")
        require(cluster.run_admin("settings", "set", "replicas=2").returncode == 0, "replicas is 2 again")
        cluster.require_synced()
    return []


run_script(check)
