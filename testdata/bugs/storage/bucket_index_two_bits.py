#!/usr/bin/env python3
"""Known bug a-l 7: two flipped bits in one tag of a worker's open bucket file give wrong meta, which is stitched without any error.

Two nodes follow one network. The flips hide records whose older version differs only in overwritten fields (a data entry's value), so every header hash matches.
Trigger: two bits of each such tag are flipped in the follower's files of one node. Control: one bit, which the parity detects.
"""
from harness import *

CHAIN = {"seed": 21, "ledgers": 8191, "accounts": 3000, "zipf": 1.1, "failed_tx_fraction": 0.1, "mix": "public", "upgrades": [[0, 19]], "load": [[0, 10], [1, 10]]}
FOOTER_BYTES, SLOT_BYTES = 84, 16
LIVE_ENTRY, DEAD_ENTRY, INIT_ENTRY = 0, 1, 2
DATA_TYPE = 3


def get_key(data):
    """Returns the LedgerKey at the start of data for an account, trust line, offer or data entry, or None."""
    entry_type, field = struct.unpack_from(">I", data)[0], struct.unpack_from(">I", data, 40)[0] if len(data) >= 44 else 0
    size = {0: 0, 1: {1: 44, 2: 52, 3: 36}.get(field), 2: 8, 3: 4 + (field + 3) // 4 * 4}.get(entry_type)
    return None if size is None else data[: 40 + size]


def list_silent_records(archive, checkpoint):
    """Returns (bucket hash, record index) of each newest record that differs from the next older one only in what a transaction overwrites."""
    versions = {}
    for level in json.loads((archive / get_checkpoint_path("history", checkpoint)).read_text())["currentBuckets"]:
        for digest in (digest for digest in (level["curr"], level["snap"]) if int(digest, 16)):
            data, offset, index = gzip.decompress((archive / get_bucket_path(digest)).read_bytes()), 0, 0
            while offset < len(data):
                length, kind = struct.unpack_from(">Ii", data, offset)
                payload, offset = data[offset + 8 : offset + 4 + (length & 0x7FFFFFFF)], offset + 4 + (length & 0x7FFFFFFF)
                if kind in (LIVE_ENTRY, DEAD_ENTRY, INIT_ENTRY):
                    content = None if kind == DEAD_ENTRY else payload[4:]
                    versions.setdefault(get_key(content or payload), []).append((digest, index, content))
                    index += 1
    return [found[0][:2] for key, found in versions.items() if key and len(found) > 1 and found[0][2] and found[1][2] and (key[3] == DATA_TYPE or found[0][2] == found[1][2])]


def check():
    chain, published, network_port, tip = write_chain(CHAIN), create_directory(), allocate_port(), CHAIN["ledgers"]
    records = require(list_silent_records(chain / "archive", tip), "the snapshot has no suitable record")
    nodes = [StorageCluster(chain, store_count=1, replica_count=1, mirror_flags=["--overlay", published], init_flags=["--remote-level", 11]) for _ in range(2)]
    for node in nodes:
        node.start()
        node.require_synced()
        node.kill("c0", "w0")

    def start_network(close_interval):
        arguments = ["sim", "network", "--data", chain, "--publish", published, "--close-interval", close_interval, "--retention", 100000, "--listen", f"127.0.0.1:{network_port}"]
        process = spawn_process([BINARY, *arguments], published / "network.log")
        require(wait_until(lambda: send_request(get_local_url(network_port, "/"), timeout_seconds=12)[0], 30), "the network does not answer")
        return process

    slow_network = start_network("1s")  # The flips must precede the ledger that changes a hidden record.
    for node in nodes:
        node.extra_flags["c"] = ["--network", f"http://127.0.0.1:{network_port}", "--min-settings-revision", "1000"]
        node.start("c0", "w0")
    damaged, reference = nodes
    require(damaged.wait_for_status(lambda status: status["watermark"] > tip, 30), "the node does not follow")
    flip_count = 0
    for digest, index in records:
        for path in (damaged.directory / "w0").rglob(f"*{digest}*"):
            with open(path, "r+b") as file:
                file.seek(-FOOTER_BYTES, os.SEEK_END)
                offset = struct.unpack_from("<q", file.read(), 48)[0] + index * SLOT_BYTES
                value = os.pread(file.fileno(), 1, offset + 1)[0]
                flip_count += os.pwrite(file.fileno(), bytes([value ^ (3 if HAS_TRIGGER else 1)]), offset + 1)
    require(flip_count, "the worker has no file of these buckets")
    kill_process(slow_network)
    start_network("50ms")
    last = tip + 256
    for node in nodes:
        require(node.wait_for_status(lambda status: status["watermark"] >= last, 60), f"ledger {last} was not reached")
    replies = [[json.loads(send_request(node.get_url("s0", "query") + f"/v1/ledgers/{ledger}", timeout_seconds=12)[1]) for node in nodes] for ledger in range(tip + 1, last + 1)]
    different = [own["sequence"] for own, expected in replies if own["meta_xdr"] != expected["meta_xdr"]]
    log(f"{flip_count} tags damaged; ledgers with other meta than the undamaged node's: {different}")
    log("content digests:", [reply["content_digest"][:16] for reply in replies[-1]], "verify: exit", damaged.run_verify("s0").returncode, describe_status(damaged.get_status()))
    return bool(different)


run_script(check)
