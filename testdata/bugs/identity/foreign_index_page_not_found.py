#!/usr/bin/env python3
"""A block of another index file passes the checksum of an open one, so stitched transactions are "not found" (404).

Three stores, two replicas. The second 4 KiB page of an index file of s0 is overwritten while s0 runs.
Trigger: by the page at the same offset of another index file, as after a lost or misdirected write. Control: by random bytes.
Packed blocks vary in size, so those of two files rarely align. The trigger therefore also writes the page as it is if they do:
with blocks of the other file, under that file's checksums, and with the offsets, sizes and first ledgers of this file's blocks.
"""
import collections
from harness import *

# docs/format.md specifies the layout of a run.
PAGE_BYTES, CHECKSUM_BYTES, TRAILER_BYTES, ENTRY_BYTES, FENCE_BYTES = 4096, 4, 20, 28, 32
PARTITION_ROW_BYTES, SEGMENT_ROW_BYTES, RUN_MAGIC = 44, 16, 0x5849534C
Block = collections.namedtuple("Block", "offset end first_prefix first_ledger")


def compute_crc32c(content, seed):
    state = seed ^ 0xFFFFFFFF
    for byte in content:
        state ^= byte
        for _ in range(8):
            state = state >> 1 ^ (0x82F63B78 if state & 1 else 0)
    return state ^ 0xFFFFFFFF


def replace_first_ledger(payload, ledger):
    """Returns payload with the base ledger that puts its first entry in ledger."""
    fields = int.from_bytes(payload, "little")
    width, base_ledger = fields >> 20 & 63, fields >> 26 & 0xFFFFFFFF
    new_base_ledger = ledger - (fields >> 58) % (1 << width) & 0xFFFFFFFF
    return (fields ^ (base_ledger ^ new_base_ledger) << 26).to_bytes(len(payload), "little")


class IndexFile:
    """The content, the salt and the data blocks of the first partition of the run at path."""

    def __init__(self, path):
        self.content = path.read_bytes()
        magic, _, partition_count, segment_count = struct.unpack_from("<4I", self.content, len(self.content) - TRAILER_BYTES)
        self.salt = magic ^ RUN_MAGIC
        directory_bytes = partition_count * PARTITION_ROW_BYTES + segment_count * SEGMENT_ROW_BYTES + CHECKSUM_BYTES
        fence_offset, block_count = struct.unpack_from("<QI", self.content, len(self.content) - TRAILER_BYTES - directory_bytes + ENTRY_BYTES)
        self.blocks, offset = [], 0
        for start in range(fence_offset, fence_offset + block_count * FENCE_BYTES, FENCE_BYTES):
            first_prefix, first_ledger, size_bytes = struct.unpack_from("<Q16xIH", self.content, start)
            self.blocks.append(Block(offset, offset + size_bytes, first_prefix, first_ledger))
            offset += size_bytes
        first = self.blocks[0]
        require(self.encode_block(self.get_payload(first), first) == self.content[: first.end], f"{path} has an unknown layout")

    def get_payload(self, block):
        return self.content[block.offset : block.end - CHECKSUM_BYTES]

    def encode_block(self, payload, block):
        """Returns payload as this file would store it at the offset and with the size of block."""
        payload = payload.ljust(block.end - block.offset - CHECKSUM_BYTES, b"\0")
        return payload + struct.pack("<I", compute_crc32c(payload, self.salt ^ block.offset))


def check():
    node = StorageCluster(write_chain({**MEDIUM_CHAIN, "ledgers": 6143}), init_flags=["--segment-ledgers", 64])
    node.start()
    node.require_synced()
    node.kill("mirror")
    target, *others = (node.directory / name / "index/0000000000000000.run" for name in node.stores)
    require(wait_until(lambda: all(Path(f"{path}.parity").exists() for path in (target, *others)), 10), "no index file was written")
    port = node.get_port("s0", "query")

    own, source = IndexFile(target), IndexFile(others[0])
    # A search that reads a block across the page's edge repairs the page, so only the keys of the blocks within it are requested.
    indexes = [index for index, block in enumerate(own.blocks[:-1]) if PAGE_BYTES <= block.offset and block.end <= 2 * PAGE_BYTES]
    require(indexes and own.blocks[indexes[-1] + 1].first_prefix >> 61 == 0, "the second page has no block of transaction hashes")
    foreign_page = source.content[PAGE_BYTES : 2 * PAGE_BYTES]
    aligned_page = bytearray(foreign_page)
    payload = min((source.get_payload(block) for block in source.blocks if block.first_prefix >> 61 == 0), key=len)
    for block in own.blocks[indexes[0] : indexes[-1] + 1]:
        require(len(payload) + CHECKSUM_BYTES <= block.end - block.offset, f"the other file has no block that fits {block}")
        aligned_page[block.offset - PAGE_BYTES : block.end - PAGE_BYTES] = source.encode_block(replace_first_ledger(payload, block.first_ledger), block)
    low_prefix, high_prefix = own.blocks[indexes[0]].first_prefix + (1 << 16), own.blocks[indexes[-1] + 1].first_prefix
    hashes = [item["hash"] for ledger in range(2, 6144) for item in json.loads(send_request(get_local_url(port, f"/v1/ledgers/{ledger}/transactions"), timeout_seconds=12)[1])["transactions"]]
    hashes = [digest for digest in hashes if low_prefix <= int(digest[:16], 16) >> 3 < high_prefix]

    def count_codes():
        return collections.Counter(send_request(get_local_url(port, f"/v1/transactions/{digest}"), timeout_seconds=12)[0] for digest in hashes)

    require(set(count_codes()) == {200}, "a transaction is not found before the fault")
    not_found_count = 0
    for page in 3 * [aligned_page, foreign_page]:  # A pass of the scrub may repair the page during one round.
        with open(target, "r+b") as file:
            file.seek(PAGE_BYTES)
            file.write(page if HAS_TRIGGER else os.urandom(PAGE_BYTES))
        codes = count_codes()
        log(f"GET /v1/transactions/HASH of {len(hashes)} stitched transactions:", dict(codes), describe_status(node.get_status()))
        not_found_count += codes[404]
        if not target.exists():  # The store has replaced the file.
            break
    return not_found_count > 0


run_script(check)
