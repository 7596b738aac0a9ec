"""C8: `export --format data-lake` must refuse a lake of another chain with the same passphrase, as after a reset of a test network, and leave it unmodified.

With --no-trigger the other chain has another passphrase.
"""
from harness import *


def start_synced_node(ledger_count, seed):
    chain = generate_skewed_chain(ledger_count, seed=seed)
    node = start_node("--mirror", chain / "archive", "--trusted-hashes", chain / "trusted-hashes.json")
    assert node.wait_while_running(), node.read_all_logs()
    return node


def check():
    first, second = start_synced_node(511, 1), start_synced_node(2047, 2)
    lake = create_directory() / "lake"
    run_checked("export", "--node", first.url, "--format", "data-lake", "--ledgers-per-batch", 8, "--output", lake)
    if HAS_TRIGGER:  # Generated chains never share a passphrase, so the manifest gets that of the second.
        manifest = json.loads((lake / ".config.json").read_text())
        (lake / ".config.json").write_text(json.dumps({**manifest, "networkPassphrase": call_rpc(second.url + "/rpc", "getNetwork")["result"]["passphrase"]}))
    files_before = set(lake.rglob("*.zst"))
    for _ in range(10):  # The order of the parallel groups varies.
        exit_code, output = run_command("export", "--node", second.url, "--format", "data-lake", "--concurrency", 16, "--output", lake, timeout_seconds=120)
        if added := set(lake.rglob("*.zst")) - files_before:
            break
    return exit_code != 0 and not added, f"exit code {exit_code} ({output.strip().splitlines()[-1][-120:]}); {len(added)} objects of the other chain were added to the {len(files_before)} of the lake"


run_case(check)
