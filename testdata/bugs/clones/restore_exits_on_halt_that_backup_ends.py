#!/usr/bin/env python3
"""C2, B9: sync --exit-when-synced of a restore exits 3 for a transactions file whose ledgers the intact backup has.

The backup ends at about 705, and the endpoint retains 150 ledgers, which do not include the start of the segment. --no-trigger retains 256.
By default there is no mirror, and the restore is restarted with --publish-grace 2s.
With `mirror` there is no restart, and a mirror lacks the transactions file of checkpoint 575. `stale` restarts the restore beside a second
--clone-from, a node that ends at 511. PUBLISH_GRACE replaces the 2s; with the default of the product, 5m, those two take about 6 minutes.
"""
from harness import *

HAS_MIRROR, HAS_STALE_NODE = "mirror" in sys.argv, "stale" in sys.argv


def prepare_restore(close_interval: str, *extra_flags: str) -> list[object]:
    """Returns the flags of a restore whose directory is WORK_DIRECTORY/clone."""
    chain = generate_chain(ledger_count=703, accounts=50, load=[[0, 0.5]])
    network = start_network(chain, close_interval, "--retention", 150 if HAS_TRIGGER else 256)
    source = Node("source", "--mirror", network.url + "/archive", "--network", network.url)
    require(source.wait_for_status(lambda status: status["watermark"] > 704), "the source does not follow")
    printed_flags = get_restore_flags(run_checked("backup", "--node", source.url, "--output", WORK_DIRECTORY / "backup"))
    digest = printed_flags[printed_flags.index("--content-digest") + 1]
    last_ledger = int(digest.partition(":")[0])
    flags: list[object] = ["--clone-from", WORK_DIRECTORY / "backup", "--content-digest", digest, "--network", network.url, *extra_flags]
    if HAS_STALE_NODE:
        stale_node = Node("stale", "--mirror", network.url + "/archive", "--trusted-hash", get_trusted_hash(chain, 511))
        stale_node.require_synced()
        flags += ["--clone-from", stale_node.url]
    if HAS_MIRROR:
        missing_path = get_checkpoint_path("transactions", 575)
        flags += ["--mirror", start_proxy(network.url + "/archive", lambda request: missing_path in request.path and request.send_reply(404))]
    else:
        clone = Node("clone", *flags)
        require(clone.wait_for_status(lambda status: status["watermark"] > last_ledger + 1), "the restore does not follow")
        clone.stop()
        last_ledger = source.get_status()["watermark"]
    require(source.wait_for_status(lambda status: status["watermark"] > last_ledger), "the tip does not pass the stored ledgers")
    return flags


def check_exit_code() -> bool:
    flags = prepare_restore("5s" if "PUBLISH_GRACE" in os.environ else "2s", "--publish-grace", os.environ.get("PUBLISH_GRACE", "2s"))
    start_time = time.monotonic()
    exit_code, output = run_command("sync", "--data", WORK_DIRECTORY / "clone", "--listen", "127.0.0.1:0", "--workers", 2, *flags, "--exit-when-synced", timeout_seconds=400)
    elapsed_seconds = time.monotonic() - start_time
    require(exit_code in (0, 3), f"sync has exit code {exit_code}, expected 0 or 3: {get_last_lines(output)}")
    if exit_code == 3:
        log(get_last_lines(output, 5))
        require(Node("clone", *flags, "--publish-grace", "2s").wait_until_synced(60), "the halt is real: the same sources do not sync the node")
    log(f"exit code {exit_code} after {elapsed_seconds:.0f} s; the same sources sync the node")
    return exit_code == 3


if __name__ == "__main__":
    run_script(check_exit_code)
