#!/usr/bin/env python3
"""Q14: `balances --accounts` drops customer rows without a message: #N/A from a failed lookup, and leading rows with an empty account.

--no-trigger uses N/A, and moves the empty row to the end. Both files are then refused, as documented.
"""
from harness import *


def find_violations():
    manifest, source_flags = extract_payments_fixture()
    node, account, path, violations = start_synced_node(*source_flags), manifest["exchange"], create_directory() / "customers.csv", []
    if HAS_TRIGGER:
        contents = [f"account,customer\r\n{account},Alice\r\n#N/A,Bob\r\n#REF!,Carol\r\n", f"customer,account\r\nBob,\r\nCarol,\r\nAlice,{account}\r\n"]
    else:
        contents = [f"account,customer\r\n{account},Alice\r\nN/A,Bob\r\n", f"customer,account\r\nAlice,{account}\r\nBob,\r\n"]
    for content in contents:
        path.write_bytes(content.encode())
        result = run_binary("balances", "--accounts", path, "--node", node.url)
        if result.returncode == 0 and not result.stderr:
            violations.append(f"exit 0 and no message for {content.replace(account, 'G...')!r}, expected a refusal that names the line")
    return violations


run_script(find_violations)
