"""C4: sync --clone-from exits 1 if the source is syncing and its watermark is still 0. With --no-trigger its watermark is 255."""
from harness import *


def check_clone():
    chain, is_released = generate_chain(ledger_count=1023), threading.Event()
    blocked_path = get_checkpoint_path("transactions", 63 if HAS_TRIGGER else 319)
    mirror_url = start_proxy(start_network(chain, "0").url, lambda request: blocked_path in request.path and not is_released.wait())
    trust_flags = ["--trusted-hashes", chain / "trusted-hashes.json"]
    source = Node("source", "--mirror", mirror_url + "/archive", *trust_flags)
    require(source.wait_for_status(lambda status: status["watermark"] == (0 if HAS_TRIGGER else 255)), "the source has no status with the expected watermark")
    log("source:", describe_status(source.get_status()))
    clone = Node("clone", "--clone-from", source.url, *trust_flags)
    wait_until(lambda: clone.process.poll() is not None, 5)
    is_released.set()
    source.require_synced()
    if clone.process.poll() is not None:
        log(f"exit code {clone.process.poll()}: {get_last_lines(clone.read_log())}")
        return True
    return not clone.wait_until_synced(30)


run_script(check_clone)
