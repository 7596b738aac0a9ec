#!/usr/bin/env python3
"""A block of another index file passes the checksum of an open one, so stitched transactions are "not found" (404).

Three stores, two replicas. The second 4 KiB page of an index file of s0 is overwritten while s0 runs.
Trigger: by the page at the same offset of another index file, as after a lost or misdirected write. Control: by random bytes.
"""
import collections
from harness import *

PAGE_BYTES, BLOCK_BYTES, ENTRY_BYTES = 4096, 2058, 13  # Blocks of transaction hashes have one size, so they align in all files.


def check():
    node = StorageCluster(write_chain({**MEDIUM_CHAIN, "ledgers": 6143}), init_flags=["--segment-ledgers", 64])
    node.start()
    node.require_synced()
    node.kill("mirror")
    target, *others = (node.directory / name / "index/0000000000000000.run" for name in node.stores)
    require(wait_until(lambda: all(Path(f"{path}.parity").exists() for path in (target, *others)), 10), "no index file was written")
    port = node.get_port("s0", "query")

    def list_prefixes(path):
        """Returns the key prefixes of the third block, which lies within the second page."""
        block = path.read_bytes()[2 * BLOCK_BYTES : 3 * BLOCK_BYTES - 4]
        return [struct.unpack_from("<Q", block, start)[0] for start in range(0, len(block), ENTRY_BYTES)]

    def list_hidden_prefixes(source):
        """Returns the prefixes whose search reads only that block. A search that reads its neighbor repairs the page."""
        foreign = list_prefixes(source)
        return {prefix for prefix in list_prefixes(target)[1:] if foreign[0] < prefix < foreign[-1]}

    source = max(others, key=lambda path: len(list_hidden_prefixes(path)))
    prefixes = require(list_hidden_prefixes(source), "the blocks of the index files have no key range in common")
    hashes = [item["hash"] for ledger in range(2, 6144) for item in json.loads(send_request(get_local_url(port, f"/v1/ledgers/{ledger}/transactions"), timeout_seconds=12)[1])["transactions"]]
    hashes = [digest for digest in hashes if int(digest[:16], 16) >> 3 in prefixes]

    def count_codes():
        return collections.Counter(send_request(get_local_url(port, f"/v1/transactions/{digest}"), timeout_seconds=12)[0] for digest in hashes)

    require(set(count_codes()) == {200}, "a transaction is not found before the fault")
    not_found_count = 0
    for _ in range(3):  # A pass of the scrub may repair the page during one round.
        with open(target, "r+b") as file:
            file.seek(PAGE_BYTES)
            file.write(source.read_bytes()[PAGE_BYTES : 2 * PAGE_BYTES] if HAS_TRIGGER else os.urandom(PAGE_BYTES))
        codes = count_codes()
        log(f"GET /v1/transactions/HASH of {len(hashes)} stitched transactions:", dict(codes), describe_status(node.get_status()))
        not_found_count += codes[404]
    return not_found_count > 0


run_script(check)
