"""G4, W8, operations.md ("another chain: Correct the flag"): `settings set network=URL` names an endpoint of another network, with another passphrase, for 4 s.
The command must refuse it, or the node must be `synced` again once the setting is corrected and every process is restarted.

With --no-trigger the URL is a second endpoint of the node's own network.
"""
from harness import *

OTHER_LEDGER_COUNT = int(os.environ.get("OTHER_LEDGER_COUNT", 2047))


def check():
    own_url, other_url = serve_network(generate_skewed_chain(), "1s"), serve_network(generate_skewed_chain(OTHER_LEDGER_COUNT, seed=2), "1s")
    directory, query_url = create_directory(), f"http://127.0.0.1:{allocate_port()}"
    config, processes = directory / "ledgersync.toml", {}
    coordinator_address = f"127.0.0.1:{allocate_port()}"
    run_checked("init", "--output", directory, "--coordinator-addresses", coordinator_address, "--mirror", own_url + "/archive", "--network", own_url)
    commands = {
        "coordinator": ["coordinator", "--internal-listen", coordinator_address],
        "store": ["store", "--name", "store-0", "--listen", query_url[7:], "--internal-listen", f"127.0.0.1:{allocate_port()}"],
        "worker-0": ["worker"], "worker-1": ["worker"],
    }

    def start_cluster():
        for name, command in commands.items():
            processes[name] = subprocess.Popen([BINARY, *command, "--config", config, "--data", directory / name, "--admin-listen", f"127.0.0.1:{allocate_port()}"],
                                               stdout=open(directory / f"{name}.log", "a"), stderr=subprocess.STDOUT)

    def stop_cluster():
        for process in processes.values():
            process.kill()
            process.wait()

    def wait_until_synced(timeout):
        deadline, status = time.monotonic() + timeout, None
        while time.monotonic() < deadline:
            code, body = send_request(query_url + "/v1/status", timeout_seconds=3)
            if (status := json.loads(body) if code == 200 else None) and status["state"] == "synced" and status["watermark"] >= get_tip(own_url) - 2:
                return True, status
            time.sleep(0.2)
        return False, status

    cleanup.callback(stop_cluster)
    start_cluster()
    assert wait_until_synced(30)[0], "".join(path.read_text() for path in directory.glob("*.log"))
    temporary_url = other_url if HAS_TRIGGER else start_rpc_proxy(lambda request, call: forward_call(own_url, call))
    log("settings set:", run_command("settings", "set", "--config", config, f"network={temporary_url}", timeout_seconds=120))
    time.sleep(4)
    log("correction:", run_command("settings", "set", "--config", config, f"network={own_url}", timeout_seconds=120))
    is_synced, status = wait_until_synced(15)
    log("after the correction:", describe_status(status))
    stop_cluster()
    start_cluster()
    is_synced, status = wait_until_synced(int(os.environ.get("TIMEOUT_SECONDS", 30)))
    if (exit_code := processes["coordinator"].poll()) is not None:
        return False, f"the restarted coordinator exited with {exit_code}: {(directory / 'coordinator.log').read_text().strip().splitlines()[-1][:400]}"
    return is_synced, f"after the correction and a restart: {describe_status(status)}; the network's tip is {get_tip(own_url)}; /readyz {send_request(query_url + '/readyz')[0]}"


run_case(check)
