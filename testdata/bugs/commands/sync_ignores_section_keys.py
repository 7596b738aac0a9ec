#!/usr/bin/env python3
"""`sync` silently ignores cache_mb, scrub_mb_s and bucket_cache_mb in the sections of its roles (promise E7).

docs/configuration.md: "sync also reads the sections of its roles, except data". The file has cache_mb = 16 and query_memory_mb = 128
under [store]. A client then reads 460 MB of meta, which fills the cache. --no-trigger runs the same file with the `store` command.
The bug shows if the store's anonymous memory passes 640 MiB and no warning names the key.
"""
from types import SimpleNamespace

from harness import *

MAX_EXPECTED_MIB = 640


def find_store_process(parent):
    for path in Path(f"/proc/{parent.pid}/task").glob("*/children"):
        for pid in path.read_text().split():
            if Path(f"/proc/{pid}/cmdline").read_bytes().split(b"\0")[1] == b"store":
                return SimpleNamespace(pid=int(pid))
    raise RuntimeError("sync has no store child")


def check_bug():
    cluster = QueryCluster(write_chain({**DENSE_CHAIN, "ledgers": 511}))
    cluster.config_path.write_text(cluster.config_path.read_text().replace("\n[store]\n", "\n[store]\ncache_mb = 16\nquery_memory_mb = 128\n"))
    if HAS_TRIGGER:
        cluster.spawn("sync", ["sync", "--config", cluster.config_path, "--data", cluster.directory / "node", "--workers", 2, "--listen", f"127.0.0.1:{cluster.query_ports[0]}"])
    else:
        cluster.start()
    cluster.require_synced()
    store = find_store_process(cluster.processes["sync"]) if HAS_TRIGGER else cluster.processes["store-0"]
    peak_mib = 0
    for first in list(range(2, 512, 51)) * 2:
        cluster.send_query(f"/v1/meta?from={first}&to={first + 50}")
        peak_mib = max(peak_mib, read_memory_mib(store.pid))
    has_warning = any("cache_mb" in cluster.read_log(name) for name in cluster.processes)
    log(f"peak anonymous memory of the store {peak_mib} MiB, expected at most {MAX_EXPECTED_MIB}; a warning names cache_mb: {has_warning}")
    return peak_mib > MAX_EXPECTED_MIB and not has_warning


run_script(check_bug)
