"""A retry of a blocked range that hangs is never copied (W5, S5).

A transactions file is missing, and the sync halts. Worker w0 then blocks on its disk: a named pipe replaces a file of its bucket
cache, so that open() does not return. The file is restored, w0 takes the retry and hangs, and w1 joins.
Expected: w1 copies the lease after 6 s. With --no-trigger, w0 hangs in the same way in an ordinary lease of the same range.
"""
from harness import *


def check():
    chain = Chain(seed=9, ledgers=1023, accounts=100, load=[[0, 1], [1, 1]])
    missing_path, is_repaired = get_checkpoint_path("transactions", 575), threading.Event()
    mirror = Mirror(lambda handler, path: handler.send_file(None if path == missing_path and not is_repaired.is_set() else chain.read_file(path)))
    cluster = MirrorCluster([mirror], chain.all_hashes_flags, worker_count=1).start()
    status = cluster.wait_for_status(lambda status: status["state"] == "halted" and status["halt"]["settled"], 40)
    require(status, f"no halt: {describe_status(cluster.get_status())}")
    log(describe_status(status))

    cluster.kill("w0")
    if not HAS_TRIGGER:  # A new leader knows no blocked range.
        cluster.kill("c0")
        cluster.start("c0")
    cluster.data_directories["w0"] = cluster.directory / "blocked"
    (cluster.directory / "blocked/buckets").mkdir(parents=True)
    bucket_hash = json.loads(chain.read_file(get_checkpoint_path("history", 511)))["currentBuckets"][0]["curr"]
    os.mkfifo(cluster.directory / f"blocked/buckets/{bucket_hash}.bucket")
    is_repaired.set()
    cluster.start("w0")
    require(cluster.wait_for_status(list_leases, 20), "w0 has no lease")
    time.sleep(1)
    require(cluster.get_status()["state"] != "synced", "w0 does not hang")
    cluster.start("w1")
    start_time = time.monotonic()
    status = cluster.wait_until_synced(60)
    log(f"{time.monotonic() - start_time:.0f} s after w1 started: {describe_status(status or cluster.get_status())}")
    return status is None


run_script(check)
