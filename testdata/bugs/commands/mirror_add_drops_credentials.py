#!/usr/bin/env python3
"""`mirror add NAME#max_concurrency=8` removes the credentials of a mirror, and no restart of sync restores them (G4, G5).

NAME is the URL that status shows. The node must refuse the change or keep the credentials, and then repair a
deleted segment from that mirror. With --no-trigger the argument includes the credentials.
"""
import base64

from harness import *


def check_behavior() -> bool:
    chain, authorization = generate_chain(), "Basic " + base64.b64encode(b"user:example").decode()
    public_url = start_proxy(start_network(chain, "0").url + "/archive", lambda request: request.headers.get("Authorization") != authorization and request.send_reply(401))
    private_url = public_url.replace("//", "//user:example@")
    flags = ["--mirror", private_url, "--trusted-hashes", chain / "trusted-hashes.json", "--transient-timeout", "3s"]
    node = Node("node", *flags)
    name = node.require_synced()["mirrors"][0]["url"]
    exit_code, output = run_command("mirror", "add", "--data", node.directory, f"{name if HAS_TRIGGER else private_url}#max_concurrency=8")
    log(f"mirror add exits {exit_code}:", get_last_lines(output))
    node.stop()
    next(node.directory.glob("store-0/segments/0000000512-*")).unlink()
    node.start(*flags)
    status = node.wait_for_status(lambda status: status["state"] == "synced" or status.get("halt"))
    require(status, "the node is neither synced nor halted")
    log("after a restart with the credentials in --mirror:", describe_status(status))
    return status["state"] != "synced"


run_script(check_behavior)
