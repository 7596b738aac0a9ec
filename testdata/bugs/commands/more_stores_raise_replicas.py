#!/usr/bin/env python3
"""A second sync with a higher --stores changes an explicit --replicas 1 to 2, so the added disk gives no space.

Expected: "A second run keeps the previous ... `replicas` ... unless they are given" (docs/configuration.md).
With --no-trigger the second run has the same --stores.
"""
from harness import *


def check_replicas() -> bool:
    flags = get_source_flags(generate_chain())
    node = Node("node", *flags, "--stores", 2, "--replicas", 1)
    node.require_synced()
    node.stop()
    node.start(*flags, "--stores", 3 if HAS_TRIGGER else 2)
    status = node.require_synced()
    log(describe_status(status))
    return status["replicas"] != 1


run_script(check_replicas)
