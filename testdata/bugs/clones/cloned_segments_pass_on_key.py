"""Segments that an earlier release has cloned pass the key in their source's URL on (A4).

LEDGERSYNC_PROTOCOL_3_BINARY is the release 3652da2. It clones a node through a URL with a key in its path, and writes a backup.
With --no-trigger, the tested binary does that.
"""
from harness import *

KEY = "qzwvkjxhbfmpdgyc"


def remove_key(request: Handler) -> None:
    request.path = request.path.removeprefix(f"/{KEY}")


def has_key(directory) -> bool:
    return any(KEY.encode() in path.read_bytes() for path in directory.rglob("*") if path.is_file())


def check_copies() -> bool:
    release = os.environ.get("LEDGERSYNC_PROTOCOL_3_BINARY") if HAS_TRIGGER else BINARY
    require(release, "LEDGERSYNC_PROTOCOL_3_BINARY is not set")
    chain = generate_chain(ledger_count=511)
    source = Node("source", *get_source_flags(chain))
    flags = ["--trusted-hash", get_trusted_hash(chain, 511), "--content-digest", f"511:{source.require_synced()['content_digest']}"]
    source_url = f"{start_proxy(source.url, remove_key)}/{KEY}"
    node = Node("node", "--clone-from", source_url, *flags, binary=release)
    node.require_synced()
    run_checked("backup", "--node", node.url, "--output", WORK_DIRECTORY / "extended", binary=release)
    node.stop()
    node.start("--clone-from", source_url, *flags, "--backup-location", WORK_DIRECTORY / "direct")
    node.require_synced()
    leaks = []
    for path in ("/v1/clone/segments?from=1&to=1", "/v1/clone/manifest", "/v1/status", "/v1/audit"):
        status_code, body = send_request(node.url + path)[:2]
        require(status_code == 200, f"{path} has the status {status_code}")
        leaks += [path] if KEY.encode() in body else []
    for name in ("extended", "direct", "relayed"):
        run_checked("backup", "--node", node.url, "--output", WORK_DIRECTORY / name)
        run_checked("verify", "--backup", WORK_DIRECTORY / name, *flags[:2])
    Node("clone", "--clone-from", node.url, *flags).require_synced()
    leaks += [name for name in ("extended", "direct", "relayed", "clone") if has_key(WORK_DIRECTORY / name)]
    leaks += [] if wait_until(lambda: not has_key(node.directory / "store-0/segments"), 10) else ["the segments of the node"]
    log("the key is in", leaks)
    return bool(leaks)


run_script(check_copies)
