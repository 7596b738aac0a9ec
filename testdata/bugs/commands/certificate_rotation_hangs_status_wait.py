#!/usr/bin/env python3
"""A running command with --config refuses the node on each new connection after the documented rotation of its certificate.

`status --wait --config` waits for a sync. The certificate is rotated, and the store is then killed, which sync restarts.
The node becomes synced, but the command never returns. --no-trigger leaves the certificate unchanged. It needs go.
"""
from harness import *


def check_bug() -> list[str]:
    chain, directory, is_released = Chain(**SMALL_CHAIN), create_directory(), threading.Event()
    certificate_path, key_path = create_certificate(directory)
    next_paths = create_certificate(create_directory())

    def serve_file(handler: MirrorHandler, path: str) -> None:
        category, checkpoint = parse_path(path)
        if category == "transactions" and checkpoint > 511 and not is_released.is_set():
            return handler.send_status(503)
        handler.send_file(chain.read_file(path))

    node = start_node("--mirror", Mirror(serve_file).url, *chain.all_hashes_flags, "--tls-certificate", certificate_path, "--tls-key", key_path)
    config_path = directory / "ledgersync.toml"
    config_path.write_text(f'[sync]\nlisten = "{node.address}"\ntls_certificate = "cert.pem"\ntls_key = "key.pem"\n')
    require_within(lambda: run_command("status", "--config", config_path)[0] == 0, "the node reports its status")
    waiter = start_process("waiter", "status", "--wait", "--config", config_path)
    time.sleep(2)
    if HAS_TRIGGER:
        for source_path, target_path in zip(next_paths, (certificate_path, key_path)):
            source_path.replace(target_path)
    time.sleep(2)
    require(waiter.poll() is None, "the command waits")
    os.kill(node.list_child_pids("store")[0], signal.SIGKILL)
    is_released.set()
    run_checked("status", "--wait", "--timeout", "60s", "--config", config_path)
    log("a new command reports that the node is synced")
    wait_until(lambda: waiter.poll() is not None, 30)
    if waiter.poll() == 0:
        return []
    return [f"30 s later the first command has exit code {waiter.poll()}: {get_last_lines(waiter.log_path.read_text(), 1)}"]


run_script(check_bug)
