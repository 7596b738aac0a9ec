#!/usr/bin/env python3
"""A node never gets a file that another node's /archive has published after a first 404, while a second mirror is down.

Each request after a 404 has the query parameter nocache, which the query port refuses with status 400.
The first node is still syncing when the second starts. The second has two mirrors: the first node, and a closed port.
--no-trigger puts a proxy before the first node, which removes that parameter.
"""
from harness import *

FIRST_WITHHELD_CHECKPOINT = 575
SYNC_TIMEOUT_SECONDS = 45


def check_bug() -> list[str]:
    chain = Chain(**SMALL_CHAIN)
    is_released = threading.Event()

    def serve_file(handler: MirrorHandler, path: str) -> None:
        category, checkpoint = parse_path(path)
        if category == "transactions" and checkpoint >= FIRST_WITHHELD_CHECKPOINT and not is_released.is_set():
            return handler.send_status(503)
        handler.send_file(chain.read_file(path))

    flags = [*chain.all_hashes_flags, "--network-passphrase", chain.passphrase, "--segment-ledgers", 64]
    first_node = start_node("--mirror", Mirror(serve_file).url, *flags)
    require(first_node.wait_for_status(lambda status: status["watermark"] >= 511), "the first node reaches ledger 511")

    def remove_cache_bypass(request: Handler) -> None:
        request.path = request.path.partition("?nocache=")[0]

    archive_url = (first_node.url if HAS_TRIGGER else start_proxy(first_node.url, remove_cache_bypass)) + "/archive"
    second_node = start_node("--mirror", archive_url, "--mirror", get_local_url(allocate_port()), *flags)
    require(second_node.wait_for_status(lambda status: status["watermark"] > 0), "the second node starts to sync")
    time.sleep(15)  # By then the duplicate of the stalled lease has had its first 404 too.
    is_released.set()
    first_node.require_synced()
    log("the first node is synced")
    if second_node.wait_until_synced(SYNC_TIMEOUT_SECONDS):
        log("the second node is synced")
        return []
    status = second_node.get_status()
    log("mirrors:", [(mirror["url"], mirror.get("last_error")) for mirror in status["mirrors"]])
    return [f"{SYNC_TIMEOUT_SECONDS} s after the first node has published every file, the second has {describe_status(status)}"]


run_script(check_bug)
