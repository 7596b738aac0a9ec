"""A store takes another node's digests file as proof of that node's segments, although its own record contradicts it.

Promise: P53, a segment of another node "is never served" (docs/guarantees.md); P25, never a wrong answer; P60.
Trigger: while the coordinator is down, one of three stores restarts with segments/ and digests of a node of a fork, as after a restore
of its data from the wrong copy. It keeps its identity.json and its record. With --no-trigger it gets only the fork's segments/.
Expected: every store gives the true ledger and transaction, or 503. Actual: ledgers of the fork, and "not found".
"""
from harness import *


def check() -> list[str]:
    chain = write_chain(PUBLIC_CHAIN)
    fork = sync_fork_node(chain, PUBLIC_CHAIN, 2047)
    node = StorageCluster(chain)
    node.start().require_synced()
    ledgers = range(200, 2000, 150)
    hashes = [transaction["hash"] for transaction in list_transactions(node.get_port("s1", "query"), ledgers)][::4]
    time.sleep(2)
    node.kill("c0")
    node.stop("s0")
    shutil.rmtree(node.directory / "s0/segments")
    shutil.copytree(fork.directory / "s0/segments", node.directory / "s0/segments")
    if HAS_TRIGGER:
        shutil.copy(fork.directory / "s0/digests", node.directory / "s0/digests")
    node.start("s0")
    wait_for_answer_or_refusal(node, "s0")
    time.sleep(2)
    violations = []
    for name in filter(node.is_running, node.stores):
        if wrong_ledgers := [ledger for ledger in ledgers if node.check_ledger(name, ledger) == "wrong"]:
            violations.append(f"{name} serves the fork's ledgers {wrong_ledgers}")
        if denied := [value for value in hashes if node.query_store(name, f"/v1/transactions/{value}")[0] == 404]:
            violations.append(f"{name} answers 404 for {len(denied)} of {len(hashes)} stitched transactions")
    return violations


run_script(check)
