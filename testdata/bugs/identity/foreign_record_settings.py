#!/usr/bin/env python3
"""A store that is seeded with a copy of another node's store directory replaces the node's settings, and second replicas are deleted.

Both nodes are of one chain. The other has one store and one replica, and its settings were changed once.
Trigger: s0 is replaced by a copy of that node's directory. Control: by a copy of only its segments/, as docs/backup.md describes.
"""
from harness import *


def check():
    chain = write_chain(MEDIUM_CHAIN)
    other = StorageCluster(chain, store_count=1, replica_count=1)
    other.start()
    other.require_synced()
    require(other.run_admin("settings", "set", "store_timeout=10m").returncode == 0, "settings set failed")
    other.kill()
    node = StorageCluster(chain)
    node.start()
    before = node.require_synced()
    node.kill("mirror", "s0")
    shutil.rmtree(node.directory / "s0")
    part = "s0" if HAS_TRIGGER else "s0/segments"
    shutil.copytree(other.directory / part, node.directory / part)
    node.start("s0")
    time.sleep(6)
    after = require(node.get_status(), "no status")
    for status in (before, after):
        log("replicas", status["replicas"], "mirrors", [mirror["url"] for mirror in status["mirrors"]], describe_status(status))
    return after["replicas"] != 2 or len(after["mirrors"]) != 1


run_script(check)
