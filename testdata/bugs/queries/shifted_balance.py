#!/usr/bin/env python3
"""Known bug a-l 4: a clone without --content-digest serves a shifted balance, although it has a good mirror (B2, B8).

The source is a node that has taken altered meta from a data lake with #trusted=true: in the last segment, every
entry of one account has 1,000 XLM more. The clone has the true trusted hashes. With --no-trigger the lake is unmodified.
"""
import base64
import binascii
import collections
import struct

from harness import *

FIRST_FORGED_LEDGER, LAST_LEDGER, SHIFT_STROOPS = 768, 1023, 10_000_000_000
# LedgerEntryChange type (CREATED, UPDATED or STATE), lastModifiedLedgerSeq, ACCOUNT, the key type, the key and the balance.
ACCOUNT_CHANGE = re.compile(rb"\0\0\0([\0\1\3])\0\0(?!\0\0)..\0{8}((?!\0\0\0).{32})(.{8})", re.DOTALL)


def read_meta(node):
    """Returns the LedgerCloseMeta of ledgers 2 to LAST_LEDGER by ledger."""
    status_code, body = send_request(f"{node.url}/v1/meta?from=2&to={LAST_LEDGER}")
    require(status_code == 200, f"/v1/meta has the status code {status_code}")
    records, offset = {}, 0
    while offset < len(body):
        size_bytes = int.from_bytes(body[offset:offset + 4], "big") & 0x7FFFFFFF
        records[len(records) + 2], offset = body[offset + 4:offset + 4 + size_bytes], offset + 4 + size_bytes
    return records


def encode_zstd(content):
    """Returns a zstd frame of raw blocks."""
    blocks = [content[offset:offset + 65536] for offset in range(0, len(content), 65536)]
    return b"\x28\xb5\x2f\xfd\xa0" + struct.pack("<I", len(content)) + b"".join(
        (len(block) << 3 | (index == len(blocks) - 1)).to_bytes(3, "little") + block for index, block in enumerate(blocks))


def encode_account(key):
    payload = b"\x30" + key
    return base64.b32encode(payload + struct.pack("<H", binascii.crc_hqx(payload, 0))).decode()


def get_balance(node, key):
    reply = get_json(f"{node.url}/v1/accounts/{encode_account(key)}?ledger={LAST_LEDGER}")
    require(reply, "the account query has failed")
    return re.search(r'"balance": "?([0-9.]+)', json.dumps(reply))[1]


def check():
    chain, lake = generate_chain(ledger_count=LAST_LEDGER), WORK_DIRECTORY / "lake"
    reference = Node("reference", *get_source_flags(chain))
    reference.require_synced()
    run_checked("export", "--node", reference.url, "--format", "data-lake", "--output", lake)
    records = read_meta(reference)
    changes = [match for ledger in range(FIRST_FORGED_LEDGER, LAST_LEDGER + 1) for match in ACCOUNT_CHANGE.finditer(records[ledger])]
    created = {match[2] for match in changes if match[1] == b"\0"}
    key = collections.Counter(match[2] for match in changes if match[1] == b"\3" and match[2] not in created).most_common(5)[-1][0]

    def shift_balance(match):
        return match[1] + struct.pack(">q", struct.unpack(">q", match[2])[0] + SHIFT_STROOPS)

    own_change = re.compile(rb"(\0\0\0[\1\3]\0\0(?!\0\0)..\0{8}" + re.escape(key) + rb")(.{8})", re.DOTALL)

    for ledger in range(FIRST_FORGED_LEDGER, LAST_LEDGER + 1):
        meta = own_change.sub(shift_balance, records[ledger]) if HAS_TRIGGER else records[ledger]
        next(lake.rglob(f"*--{ledger}.xdr.zst*")).write_bytes(encode_zstd(struct.pack(">III", ledger, ledger, 1) + meta))
    source = Node("source", *get_source_flags(chain), "--engine", "meta", "--meta-source", f"{lake}#trusted=true")
    source.require_synced(90)
    clone = Node("clone", "--clone-from", source.url, *get_source_flags(chain))
    status = clone.require_synced()
    expected, actual = get_balance(reference, key), get_balance(clone, key)
    log(describe_status(status), "; provenance", status["provenance"])
    log(f"balance of {encode_account(key)} at ledger {LAST_LEDGER}: expected {expected}, source {get_balance(source, key)}, clone {actual}")
    return actual != expected


run_script(check)
