"""E1: sync exits 1, not 2, for flags that its coordinator refuses with exit code 2, so its service unit restarts it without end.

--content-digest is above the trusted hash. --no-trigger gives a malformed digest, which sync itself refuses.
"""
from harness import *


def check_exit_code():
    chain, directory = generate_chain(ledger_count=511), WORK_DIRECTORY / "node"
    exit_code, output = run_command(
        "sync", "--data", directory, "--listen", "127.0.0.1:0", "--workers", 2, "--mirror", chain / "archive", "--trusted-hash", get_trusted_hash(chain, 255),
        "--content-digest", "511:" + "ab" * (32 if HAS_TRIGGER else 1), "--exit-when-synced", timeout_seconds=20)
    log(f"sync exits {exit_code}: {get_last_lines(output, 1)}; files: {sorted(path.name for path in directory.glob('*'))}")
    return exit_code == 1


run_script(check_exit_code)
