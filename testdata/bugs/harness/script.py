"""The life cycle of a script, which runs as `script.py BINARY [--no-trigger]`.

Exit codes: 1 if the bug shows, 0 if the behavior is right, 2 if the script itself failed.
TEST_PORT_RANGE=FIRST-LAST restricts the listening ports. KEEP_FILES=1 keeps the temporary directory, with the logs.
"""
import contextlib
import os
import random
import resource
import shutil
import signal
import socket
import sys
import tempfile
import time
import traceback
from pathlib import Path
from typing import Any, Callable, NoReturn

if len(sys.argv) < 2:
    print(__doc__)
    sys.exit(2)
BINARY = str(Path(sys.argv[1]).resolve())
HAS_TRIGGER = "--no-trigger" not in sys.argv[2:]
BUGS_DIRECTORY = Path(__file__).resolve().parents[1]
WORK_DIRECTORY = Path(tempfile.mkdtemp(prefix="ledgersync-test-"))
START_TIME = time.monotonic()
cleanup = contextlib.ExitStack()
_allocated_ports: set[int] = set()


class ScriptError(Exception):
    """A precondition of the script does not hold, so the run says nothing about the bug."""


class ScriptTimeoutError(ScriptError, TimeoutError):
    """A precondition did not hold within its timeout."""


def require(value: Any, message: str) -> Any:
    """Returns value if it is true."""
    if not value:
        raise ScriptError(f"precondition failed: {message}")
    return value


def log(*values: object) -> None:
    print(f"[{time.monotonic() - START_TIME:6.1f}]", *values, flush=True)


def run_script(check: Callable[[], Any]) -> NoReturn:
    """Runs check, stops every process, and exits. If the bug shows, check returns True or a list of violations."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    exit_code = 2
    try:
        with cleanup:
            result = check()
        for violation in result if isinstance(result, list) else []:
            log("violation:", violation)
        exit_code = 1 if result else 0
    except Exception:
        traceback.print_exc()
    finally:
        if os.environ.get("KEEP_FILES"):
            log("kept", WORK_DIRECTORY)
        else:
            shutil.rmtree(WORK_DIRECTORY, ignore_errors=True)
    log(["PASS: the behavior is right", "FAIL: the bug shows", "ERROR: the script failed"][exit_code])
    sys.exit(exit_code)


def run_case(check: Callable[[], tuple[Any, str]]) -> NoReturn:
    """Is run_script for a check that returns whether the behavior is right, and a description of it."""

    def check_and_describe() -> bool:
        is_right, description = check()
        log(description)
        return not is_right

    run_script(check_and_describe)


def create_directory(prefix: str = "tmp") -> Path:
    return Path(tempfile.mkdtemp(prefix=prefix, dir=WORK_DIRECTORY))


def allocate_port() -> int:
    """Returns a free port whose successor is free too: coordinators of earlier releases listen on both."""
    first, last = map(int, os.environ.get("TEST_PORT_RANGE", "20000-29999").split("-"))
    for _ in range(1000):
        port = random.SystemRandom().randrange(first, last, 2)
        if port in _allocated_ports:
            continue
        with contextlib.suppress(OSError), socket.socket() as probe, socket.socket() as successor_probe:
            probe.bind(("127.0.0.1", port))
            successor_probe.bind(("127.0.0.1", port + 1))
            _allocated_ports.add(port)
            return port
    raise ScriptError(f"no port from {first} to {last} is free")


def wait_until(predicate: Callable[[], Any], timeout_seconds: float, interval_seconds: float = 0.05) -> Any:
    """Returns the first true result of predicate, or None after timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        if time.monotonic() > deadline:
            return None
        time.sleep(interval_seconds)
    return result


def require_within(predicate: Callable[[], Any], description: str, timeout_seconds: float = 60) -> Any:
    """Is wait_until for a precondition."""
    result = wait_until(predicate, timeout_seconds)
    if not result:
        raise ScriptTimeoutError(f"timeout of {timeout_seconds} s: {description}")
    return result
