"""In a rolling restart, a store has lost its index. Once `status --wait` exits 0, searches must continue while the other store restarts.

With --no-trigger the index stays.
"""
from harness import *

# Above 256 segments, a store rebuilds its index in the background.
CHAIN = {**SMALL_CHAIN, "ledgers": 272 * 64 - 1, "load": [[0, 15]]}


def check() -> list[str]:
    chain = write_chain(CHAIN)
    cluster = StorageCluster(chain, store_count=2, worker_count=2, init_flags=["--segment-ledgers", 64])
    cluster.start().require_synced(300)
    record = split_records((chain / "archive" / get_checkpoint_path("results", CHAIN["ledgers"])).read_bytes())[-1]
    path = f"/v1/transactions/{record[8:40].hex()}"
    require_json(cluster.url + path)
    cluster.stop("s0")
    if HAS_TRIGGER:
        shutil.rmtree(cluster.directory / "s0/index")
    cluster.start("s0")
    run_binary("status", "--wait", "--timeout", "100s", "--node", cluster.url, check=True)
    log(describe_status(cluster.get_status("s0")))
    cluster.stop("s1")
    start_time, reply = time.monotonic(), cluster.query_store("s0", path, timeout_seconds=12)
    require_within(lambda: cluster.query_store("s0", path)[0] == 200, "the rebuild ends", 120)
    return [f"the search fails for {time.monotonic() - start_time:.1f} s: {str(reply)[:250]}"] * (reply[0] != 200)


run_script(check)
