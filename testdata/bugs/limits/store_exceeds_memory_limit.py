"""A store with default settings must keep its anonymous memory within the limit of its cgroup while one client reads ledgers in order.

Needs root. The script changes no cgroup: the store reads the limit from a tmpfs in a mount namespace of its own, and the script samples RssAnon.
With --no-trigger the store gets --cache-mb 64.
"""
from harness import *

LIMIT_MIB = 512
CHAIN = {**DENSE_CHAIN, "ledgers": 639}


def build_limit_prefix() -> list[str]:
    rows = [line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines()]
    paths = [f"/sys/fs/cgroup/memory{path}/memory.limit_in_bytes" for _, controllers, path in rows if controllers == "memory"]
    path = Path((paths or [f"/sys/fs/cgroup{rows[-1][2]}/memory.max"])[0])
    mount_point = "/sys/fs/cgroup/memory" if paths else "/sys/fs/cgroup"
    command = f'mount -t tmpfs limit {mount_point} && mkdir -p {path.parent} && echo {LIMIT_MIB << 20} > {path} && exec "$@"'
    return ["unshare", "--mount", "sh", "-c", command, "sh"]


def check() -> list[str]:
    cluster = StorageCluster(write_chain(CHAIN), store_count=1, replica_count=1)
    cluster.start().require_synced(200)
    cluster.stop("s0")
    cluster.prefixes["s0"] = build_limit_prefix()
    cluster.start("s0", flags=[] if HAS_TRIGGER else ["--cache-mb", 64])
    cluster.require_synced()
    peak_mib = 0
    for ledger in range(2, CHAIN["ledgers"] + 1):
        require(send_request(f"{cluster.url}/v1/ledgers/{ledger}")[0] == 200, f"ledger {ledger} is served")
        peak_mib = max(peak_mib, read_memory_mib(cluster.processes["s0"].pid))
    log(f"peak RssAnon: {peak_mib} MiB")
    return [f"the store has {peak_mib} MiB of anonymous memory under a limit of {LIMIT_MIB} MiB"] * (peak_mib > LIMIT_MIB)


run_script(check)
