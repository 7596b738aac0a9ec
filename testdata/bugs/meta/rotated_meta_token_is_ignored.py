#!/usr/bin/env python3
"""After the token of an RPC meta source has expired, workers keep sending it, although `settings apply` has given them the new one.

The source is another node, whose token file changes during the sync. --no-trigger also restarts the workers.
"""
from harness import *

SYNC_TIMEOUT_SECONDS = 45


def check_bug() -> list[str]:
    chain, token_path = write_chain(MEDIUM_CHAIN), WORK_DIRECTORY / "tokens.toml"

    def write_token(secret: str, limits: str = "") -> None:
        token_path.write_text(f'[[token]]\nname = "default"\nsecret = "{secret}"\nscopes = ["query"]\n{limits}')

    write_token("old-secret", "requests_per_second = 10\n")  # The limit keeps the sync from ending before the token changes.
    source = start_node(*get_source_flags(chain), "--token-file", token_path)
    run_checked("status", "--wait", "--node", source.url, "--token-file", token_path)
    source_url = f"http://user:old-secret@{source.address}/rpc"
    cluster = Cluster("node", *get_source_flags(chain), "--engine", "meta", "--meta-source", source_url, "--segment-ledgers", 64).start()
    require(cluster.wait_for_status(lambda status: status["watermark"] > 0), "the sync starts")
    write_token("new-secret")
    time.sleep(20)  # By then the duplicate of each stalled lease waits too.
    require(cluster.get_status()["state"] == "syncing", "the sync waits for the meta source")
    cluster.config_path.write_text(cluster.config_path.read_text().replace("old-secret", "new-secret"))
    require(cluster.run_admin("settings", "apply").returncode == 0, "the settings are applied")
    if not HAS_TRIGGER:
        cluster.stop(*cluster.workers)
        cluster.start()
    if cluster.wait_until_synced(SYNC_TIMEOUT_SECONDS):
        return []
    status = cluster.get_status()
    log("sources:", [(mirror["url"], mirror.get("last_error")) for mirror in status["mirrors"]])
    return [f"{SYNC_TIMEOUT_SECONDS} s after the new token was applied, the node has {describe_status(status)}"]


run_script(check_bug)
