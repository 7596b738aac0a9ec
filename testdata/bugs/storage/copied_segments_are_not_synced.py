"""Segments that were copied back into a stopped store count as replicas without an fsync.

segments/ is replaced by a copy, as from a file backup or another replica. --no-trigger empties the rest of the store's directory.
Expected: each copied file that the synced node still has in segments/ was synced.
"""
from harness import *


def check_fsync():
    chain, directory, trace_path = generate_chain(ledger_count=1023), WORK_DIRECTORY / "node", WORK_DIRECTORY / "trace"
    arguments = ["sync", "--data", directory, "--listen", "127.0.0.1:0", "--workers", 2, "--exit-when-synced", *get_source_flags(chain)]
    run_checked(*arguments)
    segment_directory = directory / "store-0/segments"
    segment_directory.rename(WORK_DIRECTORY / "saved")
    if not HAS_TRIGGER:
        shutil.rmtree(directory / "store-0")
    shutil.copytree(WORK_DIRECTORY / "saved", segment_directory)
    copied_inodes = {os.fstat(os.open(path, os.O_RDONLY)).st_ino for path in segment_directory.glob("*.segment")}  # An open descriptor prevents the reuse of its inode.
    run_checked("-f", "-y", "-o", trace_path, "-e", "trace=fsync,fdatasync,syncfs,sync", BINARY, *arguments, binary="strace")
    trace = trace_path.read_text()
    log("synced paths:", sorted(set(re.findall(r"store-0/([^>]*)>", trace))))
    adopted = [path.name for path in segment_directory.glob("*.segment") if path.stat().st_ino in copied_inodes]
    unsynced = [name for name in adopted if f"/{name}>" not in trace]
    log(f"{len(adopted)} copied files are in use, {len(unsynced)} of them without an fsync")
    return bool(unsynced) and "syncfs" not in trace


run_script(check_fsync)
