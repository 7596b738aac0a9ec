#!/usr/bin/env python3
"""`check` exits 0 although one source belongs to a network with another passphrase (E6).

With --no-trigger the second source of each case is a copy of the same chain, and `check` must exit 0.
"""
from harness import *


def check_behavior() -> bool:
    chain, other, backup = generate_chain(), generate_chain("other", seed=9 if HAS_TRIGGER else 5), WORK_DIRECTORY / "backup"
    run_checked("sim", "lake", "--data", other)
    network, other_network, flags = start_network(chain, "0"), start_network(other, "0", name="other-network"), get_source_flags(chain)
    node = Node("node", *flags)
    node.require_synced()
    run_checked("backup", "--node", node.url, "--output", backup)
    cases = {
        "the only backup and the only network": ["--clone-from", backup, "--network", other_network.url],
        "the second network": [*flags, "--network", network.url, "--network", other_network.url],
        "the second mirror": [*flags, "--mirror", other / "archive"],
        "the only meta source": [*flags, "--meta-source", other / "lake"]}
    exit_codes = {name: run_command("check", *arguments)[0] for name, arguments in cases.items()}
    log(exit_codes)
    return any((exit_code == 0) == HAS_TRIGGER for exit_code in exit_codes.values())


run_script(check_behavior)
