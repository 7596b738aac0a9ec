"""S6: an HTTP lake answers every request with 429 and Retry-After: 30. Each process must send it nothing for 30 s after its first such answer.

With --no-trigger the manifest is served, and only the objects get the 429.
"""
from harness import *


def check():
    chain = generate_skewed_chain()
    lake, refusal_times, is_limited = write_lake(chain), [], threading.Event()

    class LakeHandler(Handler):
        def do_GET(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            path = lake / self.path.split("?")[0].lstrip("/")
            if is_limited.is_set() and (HAS_TRIGGER or path.name != ".config.json"):
                refusal_times.append(time.monotonic())
                return self.send_reply(429, headers={"Retry-After": 30})
            self.send_reply(200, path.read_bytes()) if path.is_file() else self.send_reply(404)

        do_POST = do_GET

    is_limited.set()
    node = start_node("--mirror", chain / "archive", "--trusted-hashes", chain / "trusted-hashes.json", "--engine", "meta", "--meta-source", start_server(LakeHandler), worker_count=1)
    assert node.wait_while_running(lambda status: status["state"] == "syncing"), node.read_all_logs()
    time.sleep(2)  # for the first request of each fetch
    start_time = time.monotonic()
    time.sleep(20)
    count = sum(refusal_time > start_time for refusal_time in refusal_times)
    return count == 0, f"{count} requests in 20 s within the Retry-After period; {len(refusal_times)} in all"


run_case(check)
