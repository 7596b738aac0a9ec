#!/usr/bin/env python3
"""Q7, Q12: an asset code with a pasted space is accepted, and gives no holders and a statement of zero, with exit code 0.

--no-trigger passes the asset without the space.
"""
from harness import *


def find_violations():
    manifest, source_flags = extract_payments_fixture()
    node, asset, violations = start_synced_node(*source_flags), manifest["asset"], []
    for text in [" " + asset, asset.replace(":", " :"), "\u00a0" + asset, "\u200b" + asset] if HAS_TRIGGER else [asset]:
        for arguments in (["holders", text], ["statement", manifest["exchange"], "--asset", text]):
            result = run_binary(*arguments, "--node", node.url)
            if result.returncode == 0 and ",10.0000000," not in result.stdout.splitlines()[-1]:
                violations.append(f"{arguments[0]} of {text[:9]!r}...: exit 0 without the balance of 10 USD; the last line is {result.stdout.splitlines()[-1][-50:]!r}")
            require(HAS_TRIGGER or result.returncode == 0, result.stderr)
    return violations


run_script(find_violations)
