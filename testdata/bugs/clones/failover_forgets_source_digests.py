#!/usr/bin/env python3
"""A coordinator's restart during an outage of the source makes a clone stitch a lake's other meta, and halt permanently as other_digest.

The source has answered, and the clone has stitched ledgers 1..767 by its digests. The source then answers 503 for 25 s.
The lake's meta of ledgers 900..905 differs from the source's in values that no hash covers.
Expected: the clone waits for the source, and is then synced. With --no-trigger the coordinator keeps running during the outage.
"""
from harness import *

DIGEST_LEDGER, OUTAGE_SECONDS = 1450, 25


def check_clone() -> bool:
    chain = generate_skewed_chain(ledger_count=1535, load=8)
    source_lake, clone_lake = write_lake(chain), write_lake(chain)
    require(run_xdrtool("mutate", source_lake, 900, 905, "intermediate"), "the lakes differ")
    network_url = serve_network(chain, "1s", 2048)
    source = start_node("--mirror", chain / "archive", "--engine", "meta", "--meta-source", source_lake,
                        "--trusted-hash", get_trusted_hash(chain, 1471), worker_count=1)
    source.require_synced()
    digest = run_checked("digest", "--node", source.url, "--ledger", DIGEST_LEDGER).strip()
    outage_end_times = []

    def refuse_during_outage(request: Handler) -> bool:
        if not outage_end_times and request.path.startswith("/v1/clone/segments") and "from=768" in request.path:
            time.sleep(1)  # The earlier segments finish meanwhile.
            outage_end_times.append(time.monotonic() + OUTAGE_SECONDS)
        return bool(outage_end_times) and time.monotonic() < outage_end_times[0] and request.send_reply(503)

    cluster = Cluster("clone", "--engine", "meta", "--clone-from", start_proxy(source.url, refuse_during_outage), "--content-digest", digest,
                      "--network", network_url, "--mirror", network_url + "/archive", "--meta-source", clone_lake, worker_count=1).start()
    require_within(lambda: outage_end_times, "the outage starts")
    require(cluster.wait_for_status(lambda status: status["watermark"] > 0, 5), "the clone has stitched ledgers of the source")
    if HAS_TRIGGER:
        cluster.kill("coordinator-0")
        cluster.start()
    time.sleep(outage_end_times[0] - time.monotonic())
    status = cluster.wait_until_synced(20)
    log("after the outage:", describe_status(cluster.get_status()))
    return not status or run_command("digest", "--node", cluster.url, "--expect", digest)[0] != 0


run_script(check_clone)
