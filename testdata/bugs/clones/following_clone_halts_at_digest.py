#!/usr/bin/env python3
"""C1, C4: a clone with --network halts as other_digest, although its intact source has exactly the ledgers of --content-digest.

The source's meta differs from the endpoint's in a value that no hash covers (K9). The digest's ledger is inside the tip's segment,
as that of a fresh audit report is, and that segment arrives 6 s after the others (C2 allows 10 s).
Expected: the clone takes the ledgers up to the digest from its source, and then follows.
With --no-trigger the metas are equal. `direct` omits the delay, and `no-network` omits --network. With `checkpoint` the node exits 1.
`no-hash` omits --trusted-hash.
"""
from harness import *

DIGEST_LEDGER = 575 if "checkpoint" in sys.argv else 600
LAST_SEGMENT_DELAY_SECONDS = 6


def check_clone():
    chain = generate_skewed_chain(ledger_count=703, load=8)
    lake = write_lake(chain)
    if HAS_TRIGGER:
        assert run_xdrtool("mutate", lake, DIGEST_LEDGER - 10, DIGEST_LEDGER - 10, "intermediate")
    network_url = serve_network(chain, "1s")
    header_hash = call_rpc(network_url, "getLedgers", {"startLedger": DIGEST_LEDGER, "pagination": {"limit": 1}})["result"]["ledgers"][0]["hash"]
    trusted_hash = f"{DIGEST_LEDGER}:{header_hash}"
    source = start_node("--mirror", chain / "archive", "--engine", "meta", "--meta-source", lake, "--trusted-hash", trusted_hash, worker_count=1)
    status = source.wait_while_running()
    assert status and status["watermark"] == DIGEST_LEDGER, source.read_all_logs()

    class SlowProxy(Handler):
        def do_GET(self):
            if self.path.startswith("/v1/clone/segments") and "=512" in self.path:
                time.sleep(LAST_SEGMENT_DELAY_SECONDS)
            self.send_reply(*send_request(source.url + self.path))

    location = source.url if "direct" in sys.argv else start_server(SlowProxy)
    flags = ["--engine", "meta", "--clone-from", location, *([] if "no-hash" in sys.argv else ["--trusted-hash", trusted_hash]), "--content-digest", f"{DIGEST_LEDGER}:{status['content_digest']}"]
    clone = start_node(*flags, *([] if "no-network" in sys.argv else ["--network", network_url]))
    status = clone.wait_while_running(lambda status: status["state"] in ("synced", "halted"), 25)
    if status and status["state"] == "halted":
        status = clone.wait_while_running(timeout_seconds=12)
    if not status:
        log(f"exit code {clone.process.poll()};", describe_status(clone.get_status()))
        clone.kill()
        clone.start_again()
        clone.wait_while_running(timeout_seconds=10)
        return False, f"the clone is not synced; after a restart: exit code {clone.process.poll()}, {describe_status(clone.get_status())}"
    return True, f"{describe_status(status)}; provenance {[(row['range'], 'cloned_from' in row) for row in status['provenance']]}"


run_case(check_clone)
