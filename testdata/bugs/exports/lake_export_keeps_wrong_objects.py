"""C8: `export --format data-lake` "checks it against the node's content digests" and keeps only "the valid objects".
The lake has one object with a wrong final balance. After an export with exit code 0, a sync from that lake must succeed.

With --no-trigger that object is truncated instead.
"""
from harness import *


def check():
    chain = generate_skewed_chain()
    trust_flags = ("--mirror", chain / "archive", "--trusted-hashes", chain / "trusted-hashes.json")
    node, lake = start_node(*trust_flags), create_directory() / "lake"
    assert node.wait_while_running(), node.read_all_logs()
    export_command = ("export", "--node", node.url, "--format", "data-lake", "--ledgers-per-batch", 64, "--output", lake)
    run_checked(*export_command)
    if HAS_TRIGGER:
        log("wrong ledgers:", run_xdrtool("mutate", lake, 100, 110, "final-balance"))
    else:
        os.truncate(next(lake.rglob("*--64-127.xdr.zst")), 100)
    exit_code, output = run_command(*export_command, timeout_seconds=120)
    log("export:", exit_code, output.strip().splitlines()[-1])
    if exit_code != 0:
        return True, "export refused the lake"
    status = start_node(*trust_flags, "--engine", "meta", "--meta-source", lake).wait_while_running(lambda status: status["state"] in ("synced", "halted"))
    return status["state"] == "synced", "export exited 0; a sync from its lake has " + describe_status(status)


run_case(check)
