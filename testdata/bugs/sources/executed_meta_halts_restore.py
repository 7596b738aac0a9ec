"""CHANGELOG.md: a new node can clone a node of c11488c6, or restore its backup, and has the same content digest.

Trigger: a node of c11488c6 with --engine meta has stitched a lake's meta of a ledger before protocol 8 that differs from the
executed meta. That ledger is near the node's watermark, where a clone must replay since the pending merges are unproven.
With --no-trigger the lake is unchanged.

Expected: the clone and the restore are synced with --content-digest, as with c11488c6.
Actual: the verifier replaces the cloned meta by the executed meta, which does not give the digest, and sync exits 1 or halts.

The environment variable LEDGERSYNC_FORMAT_3_BINARY is the path of the build of c11488c6.
"""
from sources_common import *

CHAIN = {"seed": 7, "ledgers": 703, "accounts": 100, "upgrades": [[0, 4]], "load": [[0, 0], [0.8, 0], [0.81, 6], [1, 6]]}


def check() -> list[str]:
    earlier_binary = require(os.environ.get("LEDGERSYNC_FORMAT_3_BINARY"), "LEDGERSYNC_FORMAT_3_BINARY is not set")
    chain = write_chain(CHAIN)
    lake, backup = write_lake(chain), create_directory() / "backup"
    if HAS_TRIGGER:
        log(forge_lake(lake, "shifted-balance"))
    flags = [*get_source_flags(chain), "--engine", "meta", "--segment-ledgers", 256, "--meta-source", lake]
    source = start_node(*flags, binary=earlier_binary)
    source.require_synced()
    digest = run_checked("digest", "--node", source.url, binary=earlier_binary).strip()
    run_checked("backup", "--node", source.url, "--output", backup, binary=earlier_binary)
    violations = []
    for clone_source in (source.url, backup):
        node = start_node(*flags, "--clone-from", clone_source, "--content-digest", digest)
        status = node.wait_while_running(timeout_seconds=20)
        if not status or run_command("digest", "--node", node.url, "--expect", digest)[0] != 0:
            violations.append(f"--clone-from {clone_source}: {get_last_lines(node.read_log(), 2)}")
        node.kill()
    return violations


run_script(check)
