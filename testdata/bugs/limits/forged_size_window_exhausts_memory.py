"""B8, B9, B14, L5: one lake object of about 1 KB has a state size window with SAMPLE_COUNT samples. A worker with a budget of 256 MiB must refuse it within that budget.

The memory is 8 * SAMPLE_COUNT ** 2 bytes: 2 GB here, and 80 GB for 100,000 samples. With --no-trigger the forged window has 30 samples.
"""
from harness import *

PASSPHRASE = "Standalone Network ; February 2017"
SAMPLE_COUNT = int(os.environ.get("SAMPLE_COUNT", 16000)) if HAS_TRIGGER else 30
BUDGET_MIB = 256


def read_peak_memory_mib(process_id):
    with contextlib.suppress(OSError, StopIteration):
        return next(int(line.split()[1]) // 1024 for line in open(f"/proc/{process_id}/status") if line.startswith("VmHWM"))
    return 0


def check():
    directory = create_directory()
    forgery = run_xdrtool("recorded", get_reference_path("meta-chains/standalone-protocol-23.xdr.zst"), 0, PASSPHRASE, directory, f"size-window={SAMPLE_COUNT}")
    log("forgery:", forgery, "object bytes:", next((directory / "false-lake").glob(f"*--{forgery['ledger']}.xdr.zst")).stat().st_size)
    node = start_node("--mirror", directory / "archive", "--trusted-hash", forgery["trusted_hash"], "--network-passphrase", PASSPHRASE, "--engine", "meta",
                "--meta-source", directory / "false-lake", "--worker-memory-mb", BUDGET_MIB, "--publish-grace", "5s", worker_count=1)
    peak_mib, deadline, status = 0, time.monotonic() + 60, None
    while time.monotonic() < deadline and peak_mib < 6 * BUDGET_MIB and not (status and status["state"] == "halted"):
        status = node.get_status()
        peak_mib = max([peak_mib, *map(read_peak_memory_mib, node.list_child_pids("worker"))])
        time.sleep(0.1)
    log(describe_status(status))
    assert status or peak_mib > 2 * BUDGET_MIB, node.read_all_logs()
    return peak_mib < 2 * BUDGET_MIB, f"peak resident memory of the worker is {peak_mib} MiB with --worker-memory-mb {BUDGET_MIB} and {SAMPLE_COUNT} samples"


run_case(check)
