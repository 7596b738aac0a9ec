#!/usr/bin/env python3
"""Known bug a-l 18: intact segments that were placed in a new store directory are replayed from the mirror (C5).

As in TestClone/from_segments_in_a_new_directory, store-0 has the files and store-1 is empty. Both are connected
before the mirror has given the passphrase. At that moment store-0 is paused for 2 s, as on an overloaded machine,
so store-1 reports its inventory first. With --no-trigger store-0 is not paused.
"""
from harness import *


def check():
    chain, is_mirror_released = generate_chain(ledger_count=2047), threading.Event()
    source = Node("source", *get_source_flags(chain))
    status = source.require_synced()
    source.stop()

    class MirrorHandler(Handler):
        def do_GET(self):
            is_mirror_released.wait(10)
            path = chain / "archive" / self.path.lstrip("/")
            self.send_reply(200, path.read_bytes()) if path.is_file() else self.send_reply(404)

    clone = Cluster("clone", "--mirror", start_server(MirrorHandler), "--trusted-hashes", chain / "trusted-hashes.json",
                    "--content-digest", f"2047:{status['content_digest']}", store_count=2)
    shutil.copytree(source.directory / "store-0/segments", clone.directory / "store-0/segments")
    clone.start()
    time.sleep(2)
    if HAS_TRIGGER:
        clone.processes["store-0"].send_signal(signal.SIGSTOP)
    is_mirror_released.set()
    time.sleep(2)
    clone.processes["store-0"].send_signal(signal.SIGCONT)
    status = clone.require_synced(60)
    replayed = [run["range"] for run in status["provenance"] if not run.get("cloned_from")]
    log(describe_status(status), "; replayed ranges:", replayed)
    return bool(replayed)


run_script(check)
