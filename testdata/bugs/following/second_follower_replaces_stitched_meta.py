"""M5, Q16, B2: --network is a load balancer with two servers whose meta differs in a value that no hash covers. One lags by 20 ledgers, and the other has small, slow pages.
A worker restarts and reaches the second. engines.md: "the first stitched copy stays", so the meta and the content digest of a synced ledger must not change.

With --no-trigger both servers have the same meta.
"""
import hashlib
from harness import *

LAG_LEDGERS, PAGE_LEDGERS, PAGE_SECONDS = 20, 2, 0.6


def check():
    chain = generate_skewed_chain(load=8)
    lake, network_url = write_lake(chain), serve_network(chain, "1s")
    run_xdrtool("mutate", create_directory(), 0, 0, "intermediate")  # builds the helper
    rewriter = subprocess.Popen([WORK_DIRECTORY / "xdrtool", "filter", "intermediate"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    cleanup.callback(lambda: (rewriter.kill(), rewriter.wait()))
    rewriter_lock, uses_second_server = threading.Lock(), threading.Event()

    def handle_call(request, call):
        if not hasattr(request, "is_second_server"):  # A connection stays with one server.
            request.is_second_server = uses_second_server.is_set()
        if not request.is_second_server:
            return forward_with_lag(network_url, call, LAG_LEDGERS)
        if call["method"] != "getLedgers":
            return forward_call(network_url, call)
        time.sleep(PAGE_SECONDS)
        reply = forward_call(network_url, {**call, "params": {**call["params"], "pagination": {"limit": min(call["params"]["pagination"]["limit"], PAGE_LEDGERS)}}})
        for ledger in reply.get("result", {}).get("ledgers", []) if HAS_TRIGGER else []:
            with rewriter_lock:
                rewriter.stdin.write(ledger["metadataXdr"] + "\n")
                ledger["metadataXdr"] = rewriter.stdout.readline().strip()
        return reply

    while get_tip(network_url) < 514 + LAG_LEDGERS:
        time.sleep(0.2)
    node = start_node("--mirror", network_url + "/archive", "--network", start_rpc_proxy(handle_call), "--engine", "meta", "--meta-source", lake, worker_count=2)
    assert node.wait_while_running(), node.read_all_logs()
    time.sleep(3)
    uses_second_server.set()
    os.kill(node.list_child_pids("worker")[0], signal.SIGKILL)

    def read_ledger(sequence):
        code, body = send_request(f"{node.url}/v1/ledgers/{sequence}")
        return (json.loads(body)["content_digest"][:12], hashlib.sha256(send_request(f"{node.url}/v1/meta?from={sequence}&to={sequence}")[1]).hexdigest()[:12]) if code == 200 else None

    first_replies, reported_digests, next_ledger, deadline = {}, {}, 512, time.monotonic() + 20
    while time.monotonic() < deadline:
        if status := node.get_status():
            reported_digests[status["watermark"]] = status["content_digest"][:12]
            while next_ledger <= status["watermark"] and (reply := read_ledger(next_ledger)):
                first_replies[next_ledger], next_ledger = reply, next_ledger + 1
        time.sleep(0.05)
    export_code, export_output = run_command("export", "--node", node.url, "--format", "data-lake", "--output", create_directory() / "lake", timeout_seconds=120)
    log("export:", export_code, export_output.strip().splitlines()[-1])
    os.kill(node.list_child_pids("store")[0], signal.SIGKILL)  # Its cache may have the first copy.
    time.sleep(1)
    assert node.wait_while_running(lambda status: status["watermark"] >= next_ledger - 1), node.read_all_logs()
    last_replies = {ledger: read_ledger(ledger) for ledger in first_replies}
    assert all(last_replies.values())
    changed = [ledger for ledger in first_replies if last_replies[ledger] != first_replies[ledger]]
    for ledger in changed:
        log(f"ledger {ledger} (content digest, hash of meta): first {first_replies[ledger]}, later {last_replies[ledger]}; digest in status at that watermark {reported_digests.get(ledger)}")
    return not changed and export_code == 0, f"{len(changed)} of {len(first_replies)} synced ledgers changed after they were served: {changed}; export exit code {export_code}"


run_case(check)
