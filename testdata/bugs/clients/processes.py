"""Shared code of the reproduction scripts. Usage of each: script.py BINARY [--no-trigger].

Exit codes: 1 if the bug shows, 0 if the behavior is correct, 2 if the script itself failed.
TEST_PORT_RANGE=FIRST-LAST optionally restricts the listening ports.
"""
import contextlib
import http.client
import json
import os
import random
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BINARY = os.path.abspath(sys.argv[1]) if len(sys.argv) > 1 else None
HAS_TRIGGER = "--no-trigger" not in sys.argv
cleanup = contextlib.ExitStack()
allocated_ports = set()


def run_script(find_violations):
    """Calls find_violations, which returns a list of messages, stops all processes and exits."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with cleanup:
            if BINARY is None:
                raise ValueError("usage: script.py BINARY [--no-trigger]")
            violations = find_violations()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    for violation in violations:
        print("BUG:", violation)
    print("FAIL" if violations else "PASS")
    sys.exit(1 if violations else 0)


def require(condition, message):
    if not condition:
        raise RuntimeError(message)


def create_directory():
    return Path(cleanup.enter_context(tempfile.TemporaryDirectory(prefix="ledgersync-test-")))


def allocate_port():
    port_range = os.environ.get("TEST_PORT_RANGE")
    for _ in range(1000):
        candidate = random.randint(*map(int, port_range.split("-"))) if port_range else 0
        with contextlib.suppress(OSError), socket.create_server(("127.0.0.1", candidate)) as listener:
            port = listener.getsockname()[1]
            if port not in allocated_ports:
                allocated_ports.add(port)
                return port
    raise RuntimeError("no port is free")


def run_command(*arguments, timeout_seconds=120):
    """Runs BINARY to its end and returns the CompletedProcess."""
    return subprocess.run([BINARY, *map(str, arguments)], capture_output=True, text=True, timeout=timeout_seconds)


def run_checked_command(*arguments):
    result = run_command(*arguments)
    require(result.returncode == 0, f"{arguments[0]} exited with {result.returncode}: {result.stderr[-500:]}")
    return result.stdout


def start_process(*command, **options):
    """Starts command in its own process group, which is killed when the script ends."""
    options = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL, **options}
    process = subprocess.Popen(list(map(str, command)), start_new_session=True, **options)
    cleanup.callback(stop_process, process)
    return process


def stop_process(process):
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()
        time.sleep(0.2)  # Children exit with their parent.


def send_request(port, path, payload=None, headers=None, timeout_seconds=30):
    """Returns (status, body). Status 0 means a connection error."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_seconds)
    try:
        connection.request("GET" if payload is None else "POST", path, payload and json.dumps(payload), headers or {})
        response = connection.getresponse()
        return response.status, response.read()
    except (OSError, http.client.HTTPException):
        return 0, b""
    finally:
        connection.close()


def get_json(port, path):
    status, body = send_request(port, path)
    require(status == 200, f"GET {path}: status {status}, expected 200: {body[:300]}")
    return json.loads(body)


def call_rpc(port, method, parameters=None):
    status, body = send_request(port, "/rpc", {"jsonrpc": "2.0", "id": 1, "method": method, "params": parameters or {}})
    require(status == 200, f"{method}: status {status}, expected 200")
    return json.loads(body)


def wait_until(predicate, description, timeout_seconds=90):
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        require(time.monotonic() < deadline, f"timeout of {timeout_seconds} s while waiting until {description}")
        time.sleep(0.05)
    return result
