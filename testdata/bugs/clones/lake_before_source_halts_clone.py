#!/usr/bin/env python3
"""K41: a clone whose source is unreachable for its first 20 s stitches a lake's other meta, and halts permanently as other_digest.

The lake's meta of ledger 100 differs from the source's in a value that no hash covers. The source is intact, and has the digest.
Expected: the clone is synced with --content-digest once the source answers. With --no-trigger the source is always reachable.
"""
from harness import *

DIGEST_LEDGER, OUTAGE_SECONDS = 600, 20


def check_clone() -> bool:
    chain = generate_skewed_chain(ledger_count=703, load=8)
    source_lake, clone_lake = write_lake(chain), write_lake(chain)
    require(run_xdrtool("mutate", source_lake, 100, 100, "intermediate"), "the lakes differ")
    network_url = serve_network(chain, "1s")
    source = start_node("--mirror", chain / "archive", "--engine", "meta", "--meta-source", source_lake,
                        "--trusted-hash", get_trusted_hash(chain, 639), worker_count=1)
    source.require_synced()
    digest = run_checked("digest", "--node", source.url, "--ledger", DIGEST_LEDGER).strip()
    outage_end_time = time.monotonic() + OUTAGE_SECONDS * HAS_TRIGGER
    source_url = start_proxy(source.url, lambda request: time.monotonic() < outage_end_time and request.send_reply(503))
    cluster = Cluster("clone", "--engine", "meta", "--clone-from", source_url, "--content-digest", digest, "--network", network_url,
                      "--mirror", network_url + "/archive", "--meta-source", clone_lake, worker_count=1).start()
    time.sleep(max(0, outage_end_time - time.monotonic()))
    log("at the end of the outage:", describe_status(cluster.get_status()))
    if not cluster.wait_until_synced(25):
        log("25 s later:", describe_status(cluster.get_status()))
        cluster.kill()
        if not cluster.start().wait_until_synced(15):
            log("after a restart:", describe_status(cluster.get_status()), get_last_lines(cluster.read_log("coordinator-0"), 1))
            return True
    return run_command("digest", "--node", cluster.url, "--expect", digest)[0] != 0


run_script(check_clone)
