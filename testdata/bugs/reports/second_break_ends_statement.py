#!/usr/bin/env python3
"""`statement` gives up at the second broken connection of a download, if that is over 30 s after the first.

A proxy breaks the first two CSV replies; the second makes progress for 32 s. Expected: the complete statement.
With --no-trigger the second reply lasts 3 s.
"""
from harness import *


def check_download() -> tuple[bool, str]:
    chain = generate_skewed_chain(511)
    node = start_node("--mirror", chain / "archive", "--trusted-hash", get_trusted_hash(chain, 511))
    assert node.wait_while_running(), describe_status(node.get_status())
    transaction_hash = call_rpc(node.url + "/rpc", "getTransactions", {"startLedger": 2})["result"]["transactions"][0]["txHash"]
    account = json.loads(send_request(f"{node.url}/v1/transactions/{transaction_hash}")[1])["source_account"]
    durations_seconds = [1, 32 if HAS_TRIGGER else 3]

    class BreakingProxy(Handler):
        def do_GET(self) -> None:
            status, body = send_request(node.url + self.path)
            if "/statement" not in self.path or not durations_seconds:
                self.send_reply(status, body)
                return
            self.send_reply(status, headers={"Content-Length": len(body)})
            for index in range(durations_seconds.pop(0)):
                self.wfile.write(body[10 * index:10 * index + 10])
                time.sleep(1)
            self.close_connection = True

    expected = run_checked("statement", account, "--node", node.url)
    exit_code, output = run_command("statement", account, "--node", start_server(BreakingProxy), timeout_seconds=120)
    return exit_code == 0 and output == expected, f"exit code {exit_code}: {output[-200:]}"


run_case(check_download)
