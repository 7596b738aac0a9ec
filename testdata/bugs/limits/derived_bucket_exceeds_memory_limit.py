"""One download of a derived bucket must not take a store with a small cache beyond the memory limit of its cgroup.

Needs root. The script changes no cgroup: the store reads the limit from a tmpfs in a mount namespace of its own, and the script samples RssAnon.
With --no-trigger it downloads the largest transactions files instead.
"""
from harness import *

LIMIT_MIB = 512
CHAIN = {"seed": 12, "ledgers": 3199, "accounts": 30000000, "zipf": 1.1, "failed_tx_fraction": 0.01, "upgrades": [[0, 12]], "load": [[0, 500]]}


def build_limit_prefix() -> list[str]:
    rows = [line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines()]
    paths = [f"/sys/fs/cgroup/memory{path}/memory.limit_in_bytes" for _, controllers, path in rows if controllers == "memory"]
    path = Path((paths or [f"/sys/fs/cgroup{rows[-1][2]}/memory.max"])[0])
    mount_point = "/sys/fs/cgroup/memory" if paths else "/sys/fs/cgroup"
    command = f'mount -t tmpfs limit {mount_point} && mkdir -p {path.parent} && echo {LIMIT_MIB << 20} > {path} && exec "$@"'
    return ["unshare", "--mount", "sh", "-c", command, "sh"]


def check() -> list[str]:
    chain = write_chain(CHAIN)
    cluster = StorageCluster(chain, store_count=1, replica_count=1, worker_count=2)
    cluster.start().require_synced(300)
    cluster.prefixes["s0"] = build_limit_prefix()
    paths = sorted((chain / "archive" / ("bucket" if HAS_TRIGGER else "transactions")).rglob("*.gz"), key=lambda path: -path.stat().st_size)
    violations = []
    for path in paths[:2]:
        cluster.stop("s0")
        cluster.start("s0", flags=["--cache-mb", 16]).require_synced()
        replies, initial_mib = [], read_memory_mib(cluster.processes["s0"].pid)
        url = f"{cluster.url}/archive/{path.relative_to(chain / 'archive')}"
        client = threading.Thread(target=lambda: replies.append(send_request(url, timeout_seconds=120)))
        client.start()
        peak_mib = initial_mib
        while client.is_alive():
            peak_mib = max(peak_mib, read_memory_mib(cluster.processes["s0"].pid))
            time.sleep(0.02)
        require(replies[0][0] == 200, f"GET {url} has status {replies[0][0]}, expected 200")
        log(f"{path.name[:24]} of {path.stat().st_size >> 20} MiB: RssAnon grows from {initial_mib} to {peak_mib} MiB")
        violations += [f"one GET takes the store to {peak_mib} MiB under a limit of {LIMIT_MIB} MiB"] * (peak_mib > LIMIT_MIB)
    return violations


run_script(check)
