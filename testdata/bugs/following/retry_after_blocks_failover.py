"""S7: the first of two --network endpoints starts to answer 429 with Retry-After: 120, as a provider does whose quota is used up.
The followers must use the second endpoint within 10 s.

With --no-trigger the first endpoint answers 500 instead.
"""
from harness import *

WORKER_COUNT = int(os.environ.get("WORKER_COUNT", 3))


def check():
    network_url, is_failing = serve_network(generate_skewed_chain(), "1s"), threading.Event()

    def handle_call(request, call):
        if not is_failing.is_set():
            return forward_call(network_url, call)
        return request.send_reply(429, headers={"Retry-After": 120}) if HAS_TRIGGER else request.send_reply(500)

    node = start_node("--mirror", network_url + "/archive", "--network", start_rpc_proxy(handle_call), "--network", network_url, worker_count=WORKER_COUNT)
    assert node.wait_while_running(), node.read_all_logs()
    time.sleep(5)
    is_failing.set()
    failure_time, watermark, progress_time, longest_stall = time.monotonic(), 0, time.monotonic(), 0
    while time.monotonic() - failure_time < 60:
        status = node.get_status()
        if status["watermark"] > watermark:
            watermark, progress_time = status["watermark"], time.monotonic()
        longest_stall = max(longest_stall, time.monotonic() - progress_time)
        time.sleep(0.2)
    log(describe_status(status), "; /readyz", send_request(node.url + "/readyz")[0])
    return longest_stall < 15, f"the watermark stood still for {longest_stall:.0f} of 60 s; it is {watermark}, and the second endpoint is at {get_tip(network_url)}"


run_case(check)
