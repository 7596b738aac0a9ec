"""L4, L5, B14: a lake with one ledger in each object answers with an endless body. That is a bad copy from 64 MiB.
The worker has a budget of 256 MiB. The script stops at 3 GiB.

With --no-trigger the endless object is that of ledger 40 instead of the first that the worker requests.
"""
from harness import *

BUDGET_MIB, ABORT_MIB = 256, 3072


def read_peak_memory_mib(process_id):
    with contextlib.suppress(OSError, StopIteration):
        return next(int(line.split()[1]) // 1024 for line in open(f"/proc/{process_id}/status") if line.startswith("VmHWM"))
    return 0


def check():
    chain = generate_skewed_chain(63)
    lake, largest_mib = write_lake(chain, 1), [0]

    class LakeHandler(Handler):
        def do_GET(self):
            path = lake / self.path.split("?")[0].lstrip("/")
            if not path.name.endswith("--2.xdr.zst" if HAS_TRIGGER else "--40.xdr.zst"):
                return self.send_reply(200, path.read_bytes()) if path.is_file() else self.send_reply(404)
            self.send_response(200)
            self.send_header("Connection", "close")
            self.end_headers()
            for sent_mib in range(1, 1 << 20):
                self.wfile.write(bytes(1 << 20))
                largest_mib[0] = max(largest_mib[0], sent_mib)

    node = start_node("--mirror", chain / "archive", "--trusted-hashes", chain / "trusted-hashes.json", "--engine", "meta", "--meta-source", start_server(LakeHandler),
                "--worker-memory-mb", BUDGET_MIB, "--publish-grace", "5s", worker_count=1)
    peak_mib, deadline, status = 0, time.monotonic() + 30, None
    while time.monotonic() < deadline and peak_mib < ABORT_MIB and not (status and status["state"] == "halted"):
        status = node.get_status()
        peak_mib = max([peak_mib, *map(read_peak_memory_mib, node.list_child_pids("worker"))])
        time.sleep(0.05)
    node.kill()
    log(describe_status(status))
    assert largest_mib[0] > 0, node.read_all_logs()
    return largest_mib[0] < 128, f"the worker read {largest_mib[0]} MiB of one object; its peak resident memory is {peak_mib} MiB with --worker-memory-mb {BUDGET_MIB}"


run_case(check)
