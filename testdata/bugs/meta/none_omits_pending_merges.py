"""A node with --engine none serves state files without their pending merges. With --no-trigger the engine is replay."""
from harness import *


def check_behavior() -> bool:
    chain, path = generate_chain(upgrades=[[0, 11]]), get_checkpoint_path("history", 1023)
    node = Node("node", *get_source_flags(chain), "--engine", "none" if HAS_TRIGGER else "replay")
    node.require_synced()
    if HAS_TRIGGER and b"pending merges" in send_request(f"{node.url}/archive/{path}")[1]:  # refused
        return False
    return get_json(f"{node.url}/archive/{path}")["currentBuckets"] != json.loads((chain / "archive" / path).read_text())["currentBuckets"]


run_script(check_behavior)
