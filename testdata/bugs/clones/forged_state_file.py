#!/usr/bin/env python3
"""Known bug a-l 3: a clone serves a forged state file, even with the true --content-digest and a good mirror (B2, B8).

In one segment of a backup of history before protocol 12, the outputs of two pending merges of one state file
are swapped, and the page checksums are recomputed. With --no-trigger the backup is unmodified.
"""
import struct

from harness import *

FIRST_LEDGER, PAGE_BYTES, ROW_BYTES, FOOTER_BYTES = 512, 4096, 56, 268
CRC_TABLE = []
for value in range(256):
    for _ in range(8):
        value = value >> 1 ^ (0x82F63B78 if value & 1 else 0)
    CRC_TABLE.append(value)


def compute_checksum(seed, payload):
    checksum = seed & 0xFFFFFFFF ^ 0xFFFFFFFF
    for byte in payload:
        checksum = CRC_TABLE[(checksum ^ byte) & 255] ^ checksum >> 8
    return checksum ^ 0xFFFFFFFF


def swap_pending_merges(path, state_index=0):
    """Changes the state file with state_index of the segment at path, by docs/format.md."""
    stored = path.read_bytes()
    content = bytearray(b"".join(stored[offset:offset + PAGE_BYTES][:-4] for offset in range(0, len(stored), PAGE_BYTES)))
    table_offset, row_count, last, first = struct.unpack_from("<QII8xI", content, len(content) - FOOTER_BYTES + 240)
    rows = [struct.unpack_from("<IIQQ", content, table_offset + ROW_BYTES * (last - first + 1 + index)) for index in range(row_count)]
    _, _, offset, size_bytes = [row for row in rows if row[0] == 0][state_index]
    outputs = list(re.finditer(rb'"output": *"([0-9a-f]{64})"', content[offset:offset + size_bytes]))
    require(len(outputs) >= 2, "the state file has fewer than 2 pending merges")
    for target, source in (outputs[-2:], outputs[-2:][::-1]):
        content[offset + target.start(1):offset + target.end(1)] = source[1]
    pages = [bytes(content[offset:offset + PAGE_BYTES - 4]) for offset in range(0, len(content), PAGE_BYTES - 4)]
    path.write_bytes(b"".join(page + struct.pack("<I", compute_checksum(first * 0x9E3779B1 + index, page)) for index, page in enumerate(pages)))


def check():
    chain, backup = generate_chain(ledger_count=1023, upgrades=[[0, 10]]), WORK_DIRECTORY / "backup"
    source = Node("source", *get_source_flags(chain))
    source.require_synced()
    flags = get_restore_flags(run_checked("backup", "--node", source.url, "--output", backup))
    source.kill()
    if HAS_TRIGGER:
        swap_pending_merges(next(backup.rglob(f"{FIRST_LEDGER:010d}-*.segment")))
    log("verify --backup exits", run_command("verify", "--backup", backup, "--trusted-hashes", chain / "trusted-hashes.json")[0])
    clone = Node("clone", *flags, *get_source_flags(chain))
    log(describe_status(clone.require_synced()))
    file_count, differences = compare_archives(clone.url, lambda path: (chain / "archive" / path).read_bytes(), 1023)
    log(f"of {file_count} files under /archive/, these differ from the reference: {differences}")
    return bool(differences)


if __name__ == "__main__":
    run_script(check)
