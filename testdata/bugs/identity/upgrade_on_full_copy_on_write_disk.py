#!/usr/bin/env python3
"""A store of the previous format does not start if its full disk also refuses an overwrite, as a copy-on-write file system may.

LEDGERSYNC_ETCD_BINARY, a build of ad0d03ff, writes the node. strace emulates the file system: each write to a file of the store's
directory or its temporary file fails with ENOSPC. With --no-trigger only those to temporary files fail, as on other full disks.
Expected: the store serves its ledgers, and the node is synced without a restart once the writes succeed.
"""
from harness import *


def check_start() -> bool:
    earlier_binary = require(os.environ.get("LEDGERSYNC_ETCD_BINARY"), "LEDGERSYNC_ETCD_BINARY is set")
    cluster = Cluster("cluster", *get_source_flags(generate_chain(ledger_count=255)), binary=earlier_binary).start()
    cluster.require_synced()
    cluster.stop()
    require(cluster.upgrade("coordinator-0").returncode == 0, "the configuration is upgraded")
    paths = [path for path in (cluster.directory / "store-0").iterdir() if path.is_file()]
    failing_paths = [f"{path}.tmp" for path in paths] + (paths if HAS_TRIGGER else [])
    trace_path = WORK_DIRECTORY / "trace"
    cluster.prefixes["store-0"] = ["strace", "-D", "-f", "-qq", "-o", trace_path, *(part for path in failing_paths for part in ("-P", path)),
                                   "-e", "trace=write,pwrite64", "-e", "inject=write,pwrite64:error=ENOSPC"]
    process = cluster.start().processes["store-0"]
    is_served = wait_until(lambda: process.poll() is not None or send_request(cluster.url + "/v1/ledgers/200")[0] == 200, 60)
    log(f"exit code of the store: {process.poll()};", get_last_lines(cluster.read_log("store-0"), 1))
    require("INJECTED" in trace_path.read_text(), "a write has failed")
    if process.poll() is not None or not is_served:
        return True
    tracer_id = int(re.search(r"TracerPid:\t(\d+)", Path(f"/proc/{process.pid}/status").read_text())[1])
    os.kill(require(tracer_id, "strace is attached"), signal.SIGKILL)
    return not cluster.wait_until_synced()


run_script(check_start)
