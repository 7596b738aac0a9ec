"""A second backup run exits 0 although a segment that it keeps is damaged. With --no-trigger that file is deleted instead."""
from harness import *


def check_behavior() -> bool:
    node, directory = Node("node", *get_source_flags(generate_chain())), WORK_DIRECTORY / "backup"
    node.require_synced()
    run_checked("backup", "--node", node.url, "--output", directory)
    path = min(path for path in (directory / "segments").rglob("*") if path.is_file())
    if HAS_TRIGGER:
        flip_bit(path, 1000)
    else:
        path.unlink()
    return run_command("backup", "--node", node.url, "--output", directory)[0] == 0 and run_command("verify", "--backup", directory)[0] == 1


run_script(check_behavior)
