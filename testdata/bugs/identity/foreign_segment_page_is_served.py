#!/usr/bin/env python3
"""D4, D6, B2: a page of another segment file with the same first ledger passes the checksum, and is served as a state file with status 200.

One page of 4,096 bytes is replaced by the page at that offset of another network's segment, as by a misdirected write.
With --no-trigger it is replaced by the page of another range, which the checksum detects.
"""
from harness import *

PAGE_BYTES = 4096


def check() -> bool:
    chains = [generate_chain(f"chain-{seed}", 511, seed=seed) for seed in (5, 6)]
    node, other_node = (Node(f"node-{chain.name}", *get_source_flags(chain), "--engine", "none") for chain in chains)
    node.require_synced()
    other_node.require_synced()
    other_node.stop()
    paths = ["/archive/" + get_checkpoint_path("history", checkpoint) for checkpoint in range(319, 512, 64)]
    expected = {path: reply[1] for path in paths if (reply := send_request(node.url + path))[0] == 200}
    node.stop()
    segment_path = next(node.directory.glob("store-0/segments/0000000256-*"))
    content = segment_path.read_bytes()
    foreign_content = next(other_node.directory.glob(f"store-0/segments/{256 if HAS_TRIGGER else 1:010}-*")).read_bytes()
    path, offset = paths[0], (content.index(b'"currentBuckets"') + 1000) // PAGE_BYTES * PAGE_BYTES
    require(offset + PAGE_BYTES <= len(foreign_content), "the other segment is too short")
    node.start(*get_source_flags(chains[0]), "--engine", "none")
    node.require_synced()
    time.sleep(3)  # The scrub after the start has ended by then.
    with open(segment_path, "r+b") as file:
        file.seek(offset)
        file.write(foreign_content[offset:offset + PAGE_BYTES])
    wrong_count = 0
    for _ in range(10):
        status_code, body = send_request(node.url + path)
        wrong_count += status_code == 200 and body != expected[path]
        time.sleep(0.5)
    log(f"page at offset {offset}: {wrong_count} of 10 complete replies with status 200 have wrong bytes; the last starts with {body[:40]!r};", describe_status(node.get_status()))
    exit_code, output = run_command("verify", "--node", node.url)
    log(f"verify: exit code {exit_code}:", get_last_lines(output))
    return wrong_count > 0


run_script(check)
