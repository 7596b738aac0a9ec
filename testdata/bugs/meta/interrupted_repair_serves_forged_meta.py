"""M3, M5, B2, B8: the only copy of a segment is lost. The lake, which is not trusted, now has a false fee in one ledger and a false final balance in a later ledger
of the same checkpoint. The repair must halt, and the first ledger must be unavailable or have its original statement.

With --no-trigger the lake has only the false fee.
"""
from harness import *


def check():
    chain = generate_skewed_chain(1023)
    true_lake, lake = write_lake(chain), create_directory() / "lake"
    shutil.copytree(true_lake, lake)
    node = start_node("--mirror", chain / "archive", "--trusted-hashes", chain / "trusted-hashes.json", "--engine", "meta", "--meta-source", lake)
    assert node.wait_while_running(), node.read_all_logs()
    forgery = run_xdrtool("mutate", lake, 270, 271, "fee")[0]
    if HAS_TRIGGER:
        assert run_xdrtool("mutate", lake, 300, 305, "final-balance")
    account, ledger = forgery["account"], forgery["ledger"]
    paths = [f"/v1/accounts/{account}/statement?from={ledger}&to={ledger}&format=csv", f"/v1/meta?from={ledger}&to={ledger}", f"/v1/ledgers/{ledger}/transactions"]
    events_call = {"jsonrpc": "2.0", "id": 1, "method": "getEvents", "params": {"startLedger": ledger, "endLedger": ledger + 1}}

    def read_replies():
        return {**{path: send_request(node.url + path) for path in paths}, "getEvents": send_request(node.url + "/rpc", events_call)}

    expected = read_replies()
    assert all(code == 200 for code, _ in expected.values())
    node.stop()
    (segment_path,) = node.directory.rglob("0000000256-0000000511-*.segment")
    segment_path.unlink()
    node.start_again()
    status = node.wait_while_running(lambda status: status.get("halt"))
    assert status, node.read_all_logs()
    time.sleep(2)
    actual, status = read_replies(), node.get_status()
    log(describe_status(status), "; unavailable", status["unavailable_ranges"], "; provenance", status["provenance"])

    def list_wrong_replies(replies):
        return [name.split("?")[0].rpartition("/")[2] for name, (code, body) in replies.items() if code == 200 and body != expected[name][1] and b'"error"' not in body[:40]]

    wrong = list_wrong_replies(actual)
    for label, replies, others in (("expected", expected, actual), ("actual", actual, expected)) if "statement" in wrong else ():
        log(label, *[line.decode()[:260] for line in replies[paths[0]][1].splitlines() if line not in others[paths[0]][1].splitlines()][:3])
    shutil.copytree(true_lake, lake, dirs_exist_ok=True)
    assert node.wait_while_running(), node.read_all_logs()
    time.sleep(int(os.environ.get("SETTLE_SECONDS", 10)))
    wrong_when_synced = list_wrong_replies(read_replies())
    log("after the lake was corrected:", describe_status(node.get_status()), "; verify:", run_command("verify", "--node", node.url, timeout_seconds=120))
    return not wrong and not wrong_when_synced, f"replies with forged content during the halt: {wrong}; once the node is synced again: {wrong_when_synced}"


run_case(check)
