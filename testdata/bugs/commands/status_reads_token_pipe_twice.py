#!/usr/bin/env python3
"""`status` fails if --token-file is a pipe, as in `--token-file <(vault ...)` or `--token-file /dev/stdin`. `digest` accepts the same pipe.

Expected: exit code 0. With --no-trigger the token is in a regular file.
"""
from harness import *

TOKEN = "0123456789abcdef0123456789abcdef"


def check_token_pipe() -> list[str]:
    cluster = QueryCluster(generate_chain(ledger_count=127), worker_count=1, token=TOKEN).start()
    cluster.require_synced()
    token_path = "/dev/stdin" if HAS_TRIGGER else cluster.directory / "token"

    def run_client(*arguments: str) -> subprocess.CompletedProcess:
        result = subprocess.run([BINARY, *arguments, "--node", cluster.url, "--token-file", token_path],
                                input=TOKEN + "\n", capture_output=True, text=True, timeout=60, env=ENVIRONMENT)
        log(*arguments, "-> exit", result.returncode, get_last_lines(result.stderr, 1))
        return result

    require(run_client("digest").returncode == 0, "digest accepts the token")
    commands = [["status"], ["status", "--wait", "--timeout", "10s"]]
    return [f"{' '.join(command)} fails with a valid token" for command in commands if run_client(*command).returncode != 0]


run_script(check_token_pipe)
