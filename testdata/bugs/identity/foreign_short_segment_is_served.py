#!/usr/bin/env python3
"""B2: the last, short segment in a store directory of another chain keeps its mark and is served.

Three stores and two replicas. The other node has synced a fork to ledger 3007, so its last segment is 2816..3007.
Trigger: one holder of 2816..3071 is stopped, and the other restarts on a directory of that node.
Control: the fork ends at 3071, so all its segments are full.
"""
import collections
from harness import *


def check() -> bool:
    chain = write_chain(MEDIUM_CHAIN)
    other = sync_fork_node(chain, MEDIUM_CHAIN, 3007 if HAS_TRIGGER else 3071)
    source = next(name for name in other.stores if 2816 in other.list_segments(name))
    foreign_name = other.list_segments(source)[2816].name
    node = StorageCluster(chain)
    node.start()
    node.require_synced()
    restarted, absent = [name for name in node.stores if 2816 in node.list_segments(name)][:2]
    node.kill("mirror", restarted, absent)
    shutil.rmtree(node.directory / restarted)
    shutil.copytree(other.directory / source, node.directory / restarted)
    node.start(restarted)
    time.sleep(8)
    log(describe_status(node.get_status()))
    wrong_count = 0
    for name in filter(node.is_running, node.stores):
        results = collections.Counter(node.check_ledger(name, ledger) for ledger in range(2820, 3007, 40))
        log(f"ledgers 2820..2980 at {name}:", dict(results))
        wrong_count += results["wrong"]
    node.start(absent)
    time.sleep(8)
    log(f"after the return of {absent}:", describe_status(node.get_status()))
    for name in filter(node.is_running, node.stores):
        results = collections.Counter(node.check_ledger(name, ledger) for ledger in range(2820, 3007, 40))
        log(f"ledgers 2820..2980 at {name}:", dict(results))
        wrong_count += results["wrong"]
    is_kept = any((node.directory / restarted).rglob(foreign_name))
    log("the other node's last segment is kept:", is_kept, "; verify exits", node.run_verify(absent).returncode)
    return wrong_count > 0 or not is_kept


run_script(check)
