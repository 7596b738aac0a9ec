#!/usr/bin/env python3
"""Q14, L1: on a slow disk, `balances` fails for 9,999 accounts although it succeeds for 10,000.

strace delays each pread64 of the store by 60 ms. --no-trigger keeps the delay and lists 10,000 accounts.
"""
import http.client
import shutil
import time

from harness import *


def find_violations():
    require(shutil.which("strace"), "strace is not installed")
    node = start_synced_node(*get_source_flags(write_chain(dict(seed=5, ledgers=12287, accounts=100_000, load=[[0, 10], [1, 10]]))))
    accounts, connection = [], http.client.HTTPConnection("127.0.0.1", node.port)
    for ledger in range(2, 12288):
        connection.request("GET", f"/v1/ledgers/{ledger}/transactions?limit=4")
        transactions = json.load(connection.getresponse())["transactions"]
        accounts += [o["account"] for t in transactions if t["successful"] for o in t["operations"] if o["type"] == "create_account"][:1]
    accounts = list(dict.fromkeys(accounts))[: 9_999 if HAS_TRIGGER else 10_000]
    require(len(accounts) >= 9_999, f"the chain has only {len(accounts)} suitable accounts")
    accounts_path = create_directory() / "accounts.txt"
    accounts_path.write_text("\n".join(accounts))
    expected = run_binary("balances", "--accounts", accounts_path, "--node", node.url, check=True).stdout

    # A restart empties the store's ledger cache.
    [old_pid] = node.list_child_pids("store")
    os.kill(old_pid, signal.SIGKILL)
    [store_pid] = require_within(lambda: [pid for pid in node.list_child_pids("store") if pid != old_pid], "the store is restarted", timeout_seconds=90)
    node.require_synced(90)
    spawn_process(["strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=pread64", "-e", "inject=pread64:delay_enter=60ms", "-p", store_pid])
    time.sleep(1)
    start_time = time.monotonic()
    result = run_binary("balances", "--accounts", accounts_path, "--node", node.url, timeout_seconds=140)
    print(f"{len(accounts)} accounts: exit code {result.returncode} after {time.monotonic() - start_time:.0f} s")
    if result.returncode != 0 or result.stdout != expected:
        return [f"balances failed for {len(accounts)} accounts: {result.stderr.strip()}"]
    return []


run_script(find_violations)
