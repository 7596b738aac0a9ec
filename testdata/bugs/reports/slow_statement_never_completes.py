#!/usr/bin/env python3
"""`statement` fails if the node needs over 60 s for the first 128 KiB of rows, because the node sends nothing until then.

The account has under 128 KiB of rows. strace delays each read of the store, in place of a history with many more ledgers to scan.
A plain HTTP client without a timeout shows that the node is making progress. With --no-trigger: the delay is a tenth.
"""
from concurrent.futures import ThreadPoolExecutor

from harness import *

READ_DELAY_MS = int(os.environ.get("READ_DELAY_MS", 700))


def check():
    chain = generate_chain(ledger_count=65535, accounts=400, zipf=0, load=[[0, 1]])
    node = Cluster("node", *get_source_flags(chain), "--segment-ledgers", 64)
    node.extra_flags["store-0"] += ["--cache-mb", 1]
    node.start().require_synced(90)
    for account in (item["source_account"] for ledger in range(65000, 65535) for item in get_json(f"{node.url}/v1/ledgers/{ledger}/transactions")["transactions"]):
        url = f"{node.url}/v1/accounts/{account}/statement?format=csv"
        if 90 << 10 < len(expected := send_request(url)[1]) < 128 << 10:
            break
    else:
        raise ScriptError("no account has a statement of 90 to 128 KiB")
    delay_us = READ_DELAY_MS * (1000 if HAS_TRIGGER else 100)
    segment_flags = [word for path in (node.directory / "store-0").glob("segments/*.segment") for word in ("-P", path)]
    start_process("tracer", "-f", "-qq", "-o", "/dev/null", *segment_flags, "-e", "trace=pread64", "-e", f"inject=pread64:delay_enter={delay_us}", "-p", node.processes["store-0"].pid, binary="strace")
    time.sleep(1)

    def download():
        start_time = time.monotonic()
        status_code, body = send_request(url, timeout_seconds=140)
        log(f"HTTP client: status {status_code} after {time.monotonic() - start_time:.0f} s, {len(body)} bytes")
        return body

    with ThreadPoolExecutor() as pool:
        body = pool.submit(download)
        exit_code, output = run_command("statement", account, "--node", node.url, "--output", WORK_DIRECTORY / "statement.csv", timeout_seconds=140)
        log(f"statement: exit code {exit_code}:", get_last_lines(output, 1))
        require(body.result() == expected and exit_code is not None, "the node did not complete the statement, or the command did not end")
    return exit_code != 0


run_script(check)
