#!/usr/bin/env python3
"""Horizon queries get 503 during the documented rotation of the cluster secret, which promises that no query fails.

Three coordinators and three stores follow a network. Each restart follows docs/security.md.
--no-trigger runs the same steps, but counts no query that overlaps the restart of the leading coordinator.
"""
import collections

from harness import *

# The bug needs a ledger to close during a change of leader.
ROTATION_COUNT = 3


def check_bug() -> list[str]:
    cluster = QueryCluster(write_chain(SMALL_CHAIN), 3, 3, close_interval="250ms", thread_count=2).start()
    cluster.require_synced()
    account = find_busiest_account(cluster.query_ports[0], range(1000, 1020))
    paths = [f"/horizon/accounts/{account}", f"/horizon/accounts/{account}/payments?order=desc", "/horizon/fee_stats", f"/v1/accounts/{account}"]
    balancer, balancer_lock, replies, is_finished = {0, 1, 2}, threading.Lock(), [], threading.Event()

    def send_queries(path: str) -> None:
        while not is_finished.wait(0.005):
            with balancer_lock:
                store_index = random.choice(list(balancer))
            start_time = time.monotonic()
            status_code, body = cluster.send_query(path, store_index=store_index)
            replies.append((start_time, time.monotonic(), path, status_code, body[-110:] if status_code != 200 else b""))

    leader_restarts = []

    def restart_process(name: str) -> None:
        is_leader, start_time = name == cluster.get_leader(), time.monotonic()
        if name in cluster.stores:
            with balancer_lock:
                balancer.remove(cluster.stores.index(name))
            time.sleep(1)
        cluster.stop(name)
        quorum_count = cluster.read_log(name).count("msg=quorum")
        cluster.start(name)
        if name not in cluster.workers:
            require_within(lambda: cluster.read_log(name).count("msg=quorum") > quorum_count, f"{name} logs quorum")
        run_checked("status", "--wait", "--config", cluster.config_path)
        time.sleep(2)
        if name in cluster.stores:
            with balancer_lock:
                balancer.add(cluster.stores.index(name))
        if is_leader:
            leader_restarts.append((start_time, time.monotonic()))

    require_within(lambda: all(cluster.send_query("/readyz", store_index=index)[0] == 200 for index in balancer), "every store is ready")
    for path in paths:
        threading.Thread(target=send_queries, args=(path,), daemon=True).start()
    for step, names in [("add", cluster.list_nodes()), ("retire", cluster.coordinators + cluster.stores)] * ROTATION_COUNT:
        run_checked("secret", step, "--config", cluster.config_path)
        for name in names:
            restart_process(name)
    is_finished.set()
    failures = collections.Counter(
        (path.replace(account, "ID"), status_code, body) for start_time, end_time, path, status_code, body in list(replies)
        if status_code != 200 and (HAS_TRIGGER or not any(start_time <= last and end_time >= first for first, last in leader_restarts)))
    log(f"{len(replies)} queries, {len(leader_restarts)} restarts of the leader")
    return [f"{count} times {failure}" for failure, count in failures.items()]


run_script(check_bug)
