#!/usr/bin/env python3
"""`backup` to the root of a volume exits 1 without restore flags, because it cannot list lost+found (E2, C6).

As root, the script runs the command without the capabilities that override file modes, which needs setpriv.
With --no-trigger lost+found is readable.
"""
from harness import *


def check_behavior() -> bool:
    node, volume = Node("node", *get_source_flags(generate_chain())), WORK_DIRECTORY / "volume"
    node.require_synced()
    (volume / "lost+found").mkdir(0 if HAS_TRIGGER else 0o700, parents=True)
    prefix = ["setpriv", "--inh-caps=-all", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []
    result = subprocess.run([*prefix, BINARY, "backup", "--node", node.url, "--output", volume], capture_output=True, text=True, env=ENVIRONMENT, timeout=60)
    (volume / "lost+found").chmod(0o700)
    log(f"backup exits {result.returncode}; stdout {result.stdout[:40]!r}; stderr:", get_last_lines(result.stderr, 1))
    run_checked("verify", "--backup", volume, "--to", 2047)
    return result.returncode != 0


run_script(check_behavior)
