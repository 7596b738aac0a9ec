"""After a power loss of the whole node, the stores must serve the stitched ledgers that they hold while the cold start waits for a member.

Needs root, loop devices and mkfs.ext4. With --no-trigger the processes are only killed, and no unsynced write is lost.
"""
import concurrent.futures
import fcntl
import struct

from harness import *

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
OBSERVATION_SECONDS = 20


def mount_disk(name: str) -> Path:
    """Mounts the ext4 image of a member with the default options. The first call creates it."""
    image_path, path = WORK_DIRECTORY / f"{name}.image", WORK_DIRECTORY / f"{name}.disk"
    if not image_path.exists():
        path.mkdir()
        subprocess.run(["mkfs.ext4", "-q", "-b", "4096", image_path, "256M"], check=True, stdout=subprocess.DEVNULL)
        cleanup.callback(subprocess.run, ["umount", "-l", path])
    subprocess.run(["mount", "-o", "loop", image_path, path], check=True)
    return path


def cut_power(cluster: Cluster, names: list[str]) -> None:
    """Kills every process, and discards the unsynced writes of the named members."""
    cluster.send_signal(signal.SIGSTOP, *cluster.list_nodes())
    for name in names:
        descriptor = os.open(WORK_DIRECTORY / f"{name}.disk", os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
    cluster.kill()
    for name in names:
        subprocess.run(["umount", WORK_DIRECTORY / f"{name}.disk"], check=True)
        mount_disk(name)


def check() -> list[str]:
    cluster = StorageCluster(write_chain(PUBLIC_CHAIN), store_count=3, init_flags=["--segment-ledgers", 64])
    members = cluster.coordinators + cluster.stores
    cluster.data_directories = {name: mount_disk(name) / "data" for name in members}
    watermark = cluster.start().require_synced()["watermark"]
    ledgers = range(63, watermark + 1, 64)
    for name in cluster.stores:
        require(cluster.query_store(name, "/v1/watermark")[1]["ledger"] == watermark, f"{name} reports the watermark {watermark}")
        require(all(cluster.check_ledger(name, ledger) == "correct" for ledger in ledgers), f"{name} serves every ledger")
    time.sleep(6)  # Every periodic flush has run.
    cut_power(cluster, members if HAS_TRIGGER else [])
    log({name: {file: (cluster.data_directories[name] / file).stat().st_size for file in ("stitched", "digests")} for name in cluster.stores})
    cluster.start(*cluster.coordinators, "s0", "s1")  # s2 stays absent, and each segment has a copy on s0 or s1.
    require_within(lambda: all(cluster.query_store(name, "/healthz")[0] == 200 for name in ("s0", "s1")), "the stores listen")
    held = [ledger for ledger in ledgers if any(first <= ledger <= last for first, last in list_segment_ranges(cluster.data_directories["s0"]))]
    if wait_until(lambda: cluster.check_ledger("s0", held[0]) == "correct", OBSERVATION_SECONDS):
        time.sleep(3)
    with concurrent.futures.ThreadPoolExecutor(len(held)) as pool:
        refused = [ledger for ledger, result in zip(held, pool.map(lambda ledger: cluster.check_ledger("s0", ledger), held)) if result != "correct"]
    if refused:
        log(cluster.query_store("s0", f"/v1/ledgers/{refused[0]}", timeout_seconds=12))
    cluster.start("s2").require_synced()
    require(all(cluster.check_ledger("s0", ledger) == "correct" for ledger in ledgers), "s0 serves every ledger after the cold start")
    return [f"s0 refuses {len(refused)} of the {len(held)} segments that it holds, at or below the watermark {watermark}: {refused}"] * bool(refused)


run_script(check)
