#!/usr/bin/env python3
"""sync exits 1 if it is started again at once after SIGKILL, because its stores still hold the --listen socket.

Only the sync process is killed, 40 times, since it is a race. Expected: every restart resumes. With --no-trigger: a pause of 1 s before each restart.
"""
from harness import *


def check():
    flags = [*get_source_flags(generate_chain()), "--stores", 3]
    node = Node("node", *flags)
    node.require_synced()
    for attempt in range(40):
        node.process.kill()
        node.process.wait()
        time.sleep(0 if HAS_TRIGGER else 1)
        node.start(*flags)
        if wait_until(lambda: node.process.poll() is not None, 1):
            log(f"restart {attempt}: exit code {node.process.returncode}: {get_last_lines(node.read_log(), 1)}")
            return True
        node.require_synced()
    return False


run_script(check)
