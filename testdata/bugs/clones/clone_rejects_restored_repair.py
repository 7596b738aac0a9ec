#!/usr/bin/env python3
"""A clone without a content digest rejects an honest node's meta at the upgrade to protocol 24 (C2, S8).

One entry that the upgrade repairs is restored in the same checkpoint. The clone also has a good mirror.
With --no-trigger it has the source's lake too.
"""
from harness import *


def check_clone() -> bool:
    extract_fixture("restore-1")
    chain = WORK_DIRECTORY / "restore-1"
    flags, lake_flags = ["--mirror", chain / "archive", "--trusted-hash", get_trusted_hash(chain, 511)], ["--meta-source", chain / "lake"]
    source = Node("source", *flags, *lake_flags)
    source.require_synced()
    exit_code, output = run_command(
        "sync", "--data", WORK_DIRECTORY / "clone", "--listen", "127.0.0.1:0", "--workers", 2, "--exit-when-synced",
        "--clone-from", source.url, *flags, *([] if HAS_TRIGGER else lake_flags))
    log(f"sync exits {exit_code}:", get_last_lines(output))
    return exit_code != 0


run_script(check_clone)
