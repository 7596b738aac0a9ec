#!/usr/bin/env python3
"""export --format data-lake exits 0 and keeps an existing object whose meta contradicts the node's (C8).

One object of an exported lake is replaced by a well-formed one in which a balance has one flipped bit, as after an
export from a node with wrong meta. A second export must replace it or fail. With --no-trigger the new object has the true meta.
"""
import struct

from harness import *

LEDGER = 500
# LedgerEntryChange type UPDATED, lastModifiedLedgerSeq, ACCOUNT, the key type and the key. The balance follows.
ACCOUNT_UPDATE = re.compile(rb"\0\0\0\x01" + re.escape(struct.pack(">I", LEDGER)) + rb"\0{8}.{32}", re.DOTALL)


def check():
    chain, lake = generate_chain(ledger_count=1023, load=[[0, 8]]), WORK_DIRECTORY / "lake"
    node = Node("node", *get_source_flags(chain))
    node.require_synced()
    arguments = ["export", "--node", node.url, "--format", "data-lake", "--output", lake]
    run_checked(*arguments)
    meta = bytearray(send_request(f"{node.url}/v1/meta?from={LEDGER}&to={LEDGER}")[1][4:])
    updates = list(ACCOUNT_UPDATE.finditer(meta))
    require(updates, f"ledger {LEDGER} updates no account")
    if HAS_TRIGGER:
        meta[updates[-1].end() + 3] ^= 1
    batch = struct.pack(">III", LEDGER, LEDGER, 1) + meta
    # A zstd frame of one raw block.
    content, path = b"\x28\xb5\x2f\xfd\xa0" + struct.pack("<I", len(batch)) + (len(batch) << 3 | 1).to_bytes(3, "little") + batch, next(lake.rglob(f"*--{LEDGER}.xdr.zst*"))
    path.write_bytes(content)
    exit_code, output = run_command(*arguments)
    is_kept = path.read_bytes() == content
    log(f"the second export exits {exit_code}, and the object is {'kept' if is_kept else 'replaced'}:", get_last_lines(output, 1))
    return exit_code == 0 and is_kept if HAS_TRIGGER else exit_code != 0


run_script(check)
