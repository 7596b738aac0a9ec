"""A kill during the rewrite of cloned segments makes the store quarantine intact ones (G6, G7, B1).

LEDGERSYNC_PROTOCOL_3_BINARY is the release 3652da2. It clones a node through a URL with a key, and the source then stops.
The tested binary serves one query of each segment, and gets SIGKILL once it has rewritten a segment without changing the file name.
--no-trigger sends SIGKILL 2 s after the last rewrite.
"""
from harness import *

KEY, LEDGER_COUNT = "qzwvkjxhbfmpdgyc", 32767


def remove_key(request: Handler) -> None:
    request.path = request.path.removeprefix(f"/{KEY}")


def list_failed_ledgers(node: Node) -> list[int]:
    return [ledger for ledger in range(255, LEDGER_COUNT + 1, 256) if send_request(f"{node.url}/v1/ledgers/{ledger}")[0] != 200]


def check_segments() -> bool:
    release = os.environ.get("LEDGERSYNC_PROTOCOL_3_BINARY")
    require(release, "LEDGERSYNC_PROTOCOL_3_BINARY is not set")
    chain = generate_chain(ledger_count=LEDGER_COUNT)
    source = Node("source", *get_source_flags(chain), binary=release)
    source.require_synced()
    flags = ["--clone-from", f"{start_proxy(source.url, remove_key)}/{KEY}", "--trusted-hashes", chain / "trusted-hashes.json"]
    node = Node("node", *flags, binary=release)
    node.require_synced()
    node.stop()
    source.stop()

    def list_inodes() -> dict[str, int]:
        return {entry.name: entry.inode() for entry in os.scandir(node.directory / "store-0/segments")}

    original_inodes = list_inodes()

    def list_overwritten_names() -> list[str]:
        return [name for name, inode in list_inodes().items() if original_inodes.get(name, inode) != inode]

    node.start(*flags)
    require(wait_until(lambda: send_request(node.url + "/v1/ledgers/2")[0] == 200, 20, 0.01), "the upgraded node does not serve")
    threading.Thread(target=list_failed_ledgers, args=(node,), daemon=True).start()
    log("rewritten under the same name:", wait_until(list_overwritten_names, 10, 0.001))
    if not HAS_TRIGGER:
        wait_until(lambda: not list_inodes().items() & original_inodes.items(), 15)
        time.sleep(2)
    node.kill()
    has_failed = False
    for run_index in range(2):
        node.start(*flags)
        require(node.wait_for_status(lambda status: status["watermark"] == LEDGER_COUNT), "the node has no status")
        log(f"run {run_index}: unreadable ledgers {(failed_ledgers := list_failed_ledgers(node))}")
        exit_code, output = run_command("verify", "--node", node.url)
        log(f"verify has exit code {exit_code}: {get_last_lines(output)}")
        if not failed_ledgers and exit_code == 0:
            break
        has_failed = True
        time.sleep(int(os.environ.get("RECOVERY_SECONDS", 8)))
        log(f"later: unreadable ledgers {list_failed_ledgers(node)}; {describe_status(node.get_status())}")
        node.stop()
    return has_failed


run_script(check_segments)
