#!/usr/bin/env python3
"""While the only meta source is down, a good one that `settings apply` adds is not used until transient_timeout ends.

A lake answers 503 from ledger 512 on. The operator adds a second lake, and keeps the first in the configuration.
--no-trigger replaces the first lake by the second.
"""
from harness import *

SYNC_TIMEOUT_SECONDS = 45


def check_bug() -> list[str]:
    chain = write_chain(MEDIUM_CHAIN)
    lake = write_lake(chain)

    def serve_object(handler: MirrorHandler, path: str, last_ledger: int) -> None:
        match = re.search(r"--(\d+)[^/]*\.xdr", path)
        if match and int(match[1]) > last_ledger:
            return handler.send_status(503)
        handler.send_file((lake / path).read_bytes() if (lake / path).is_file() else None)

    first_url = Mirror(functools.partial(serve_object, last_ledger=511)).url
    second_url = Mirror(functools.partial(serve_object, last_ledger=4095)).url
    cluster = Cluster("node", *get_source_flags(chain), "--engine", "meta", "--meta-source", first_url, "--segment-ledgers", 64).start()
    require(cluster.wait_for_status(lambda status: status["watermark"] == 511), "the watermark reaches 511")
    time.sleep(15)  # By then the duplicate of the stalled lease waits too.
    sources = json.dumps([first_url, second_url] if HAS_TRIGGER else [second_url])
    cluster.config_path.write_text(re.sub(r"(?m)^meta_source = .*", f"meta_source = {sources}", cluster.config_path.read_text()))
    require(cluster.run_admin("settings", "apply").returncode == 0, "the settings are applied")
    if cluster.wait_until_synced(SYNC_TIMEOUT_SECONDS):
        return []
    status = cluster.get_status()
    log("sources:", [(source["url"], source["requests"], source.get("last_error")) for source in status["mirrors"]])
    return [f"{SYNC_TIMEOUT_SECONDS} s after a good meta source was added, the node has {describe_status(status)}"]


run_script(check_bug)
