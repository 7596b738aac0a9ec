#!/usr/bin/env python3
"""What a store has read from a peer's marked segments of another chain stays in its caches after the leader has removed them.

Trigger: while the coordinator is down, s0 gets the segments and the marks of a node of a fork with the same node_id.
Control: it keeps its own. Expected: once the node is synced again, every store gives the ledgers and payments of its own chain.
"""
from harness import *

CHAIN = {**MEDIUM_CHAIN, "ledgers": 3071}
run_own_init = StorageCluster.run_init


def run_init_with_shared_id(cluster: StorageCluster, *flags: object) -> None:
    run_own_init(cluster, *flags)
    cluster.config_path.write_text(re.sub(r"(?m)^node_id = .*", 'node_id = "shared"', cluster.config_path.read_text()))


def compare_replies() -> tuple[list[str], list[str]]:
    """Returns the violations while the coordinator is down, and those after its return."""
    StorageCluster.run_init = run_init_with_shared_id
    chain = write_chain(CHAIN)
    fork = sync_fork_node(chain, CHAIN, 3071)
    node = StorageCluster(chain)
    node.start().require_synced()
    account = find_busiest_account(node.get_port("s0", "query"), range(1000, 3000, 100))
    paths = [f"/v1/ledgers/{ledger}" for ledger in range(300, 3071, 100)]
    paths += [f"/horizon/accounts/{account}/payments?limit=2&cursor={ledger << 32}" for ledger in range(300, 2900, 100)]

    def read_replies(name: str) -> list[tuple[int, Any]]:
        replies = [node.query_store(name, path, timeout_seconds=15) for path in paths]
        return [(code, re.sub(r"127\.0\.0\.1:\d+", "", json.dumps(body))) for code, body in replies]

    expected = read_replies("s0")
    time.sleep(2)
    node.kill("c0")
    node.stop("s0")
    if HAS_TRIGGER:
        shutil.rmtree(node.directory / "s0/segments")
        shutil.copytree(fork.directory / "s0/segments", node.directory / "s0/segments")
        shutil.copy(fork.directory / "s0/stitched", node.directory / "s0")
    node.start("s0")
    wait_for_answer_or_refusal(node, "s0")
    time.sleep(2)

    def list_violations() -> list[str]:
        counts = {name: sum(actual[0] != 503 and actual != reply for actual, reply in zip(read_replies(name), expected)) for name in node.stores}
        return [f"{name}: {count} of {len(paths)} replies differ" for name, count in counts.items() if count]

    without_coordinator = list_violations()
    node.start("c0")
    node.require_synced()
    time.sleep(2)
    return without_coordinator, list_violations()


if __name__ == "__main__":
    run_script(lambda: compare_replies()[1])
