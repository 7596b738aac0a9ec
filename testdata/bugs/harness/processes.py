"""Processes and commands. Each process is killed when the script ends."""
import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path
from typing import Any, Iterable

from .script import BINARY, WORK_DIRECTORY, cleanup, require

ENVIRONMENT = {name: value for name, value in os.environ.items() if not name.startswith(("AWS_", "LEDGERSYNC_"))}
ENVIRONMENT.update(
    GOMAXPROCS="4", AWS_EC2_METADATA_DISABLED="true", AWS_ACCESS_KEY_ID="EXAMPLEKEY", AWS_SECRET_ACCESS_KEY="example-secret",
    AWS_CONFIG_FILE=str(WORK_DIRECTORY / "aws-config"), AWS_SHARED_CREDENTIALS_FILE=str(WORK_DIRECTORY / "aws-credentials"))
ALL_CORES = {"GOMAXPROCS": ""}
_default_binary = BINARY


def set_default_binary(path: str) -> None:
    """Makes the harness run the build at path wherever no binary is named."""
    global _default_binary
    _default_binary = path


def get_default_binary() -> str:
    return _default_binary


def spawn_process(command: Iterable[object], log_path: Path | None = None, environment: dict[str, str] | None = None,
                  **options: Any) -> subprocess.Popen:
    """Starts any program. Its output is appended to log_path, which is also an attribute of the result."""
    with open(log_path or os.devnull, "ab") as output:
        options = {"stdout": output, "stderr": output, "env": ENVIRONMENT | (environment or {}), **options}
        process = subprocess.Popen(list(map(str, command)), **options)
    process.log_path = log_path
    cleanup.callback(kill_process, process)
    return process


def start_process(name: str, *arguments: object, binary: str | None = None, environment: dict[str, str] | None = None) -> subprocess.Popen:
    """Starts ledgersync, with the log NAME.log."""
    return spawn_process([binary or _default_binary, *arguments], WORK_DIRECTORY / f"{name}.log", environment)


def list_children(process: subprocess.Popen) -> dict[int, list[str]]:
    """Returns the argument list of each child process by its PID."""
    rows = subprocess.run(["ps", "-ww", "-o", "pid=,args=", "--ppid", str(process.pid)], capture_output=True, text=True).stdout
    return {int(fields[0]): fields[1:] for fields in map(str.split, rows.splitlines())}


def kill_process(process: subprocess.Popen) -> None:
    """Sends SIGKILL to process and its children."""
    if process.poll() is not None:
        return
    process.send_signal(signal.SIGSTOP)
    children = list_children(process)
    for pid in children:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    process.kill()
    process.wait()
    time.sleep(0.3 if children else 0)


def stop_process(process: subprocess.Popen) -> None:
    """Sends SIGTERM, and SIGKILL after 15 s."""
    process.terminate()
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(15)
    kill_process(process)


def run_command(*arguments: object, timeout_seconds: float = 90, binary: str | None = None) -> tuple[int | None, str]:
    """Runs ledgersync. Returns the exit code, which is None after timeout_seconds, and both output streams."""
    process = start_process(f"command-{os.urandom(4).hex()}", *arguments, binary=binary)
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(timeout_seconds)
    exit_code = process.poll()
    kill_process(process)
    return exit_code, process.log_path.read_text(errors="replace")


def run_checked(*arguments: object, **options: Any) -> str:
    """Is run_command for a command that must succeed."""
    exit_code, output = run_command(*arguments, **options)
    require(exit_code == 0, f"{arguments[0]} has exit code {exit_code}, expected 0: {output[-800:]}")
    return output


def run_binary(*arguments: object, timeout_seconds: float = 120, check: bool = False,
               binary: str | None = None) -> subprocess.CompletedProcess:
    """Runs ledgersync with separate output streams. A timeout is an error of the script."""
    result = subprocess.run([binary or _default_binary, *map(str, arguments)], capture_output=True, text=True, errors="replace",
                            timeout=timeout_seconds, env=ENVIRONMENT | ALL_CORES)
    require(not check or result.returncode == 0, f"{arguments[0]} has exit code {result.returncode}, expected 0: {result.stderr[-800:]}")
    return result


def get_last_lines(text: str, line_count: int = 3) -> str:
    return " | ".join(line[:400] for line in text.strip().splitlines()[-line_count:])


def read_memory_mib(pid: int, field: str = "RssAnon") -> int:
    """Returns 0 for a process that has ended."""
    with contextlib.suppress(OSError, StopIteration), open(f"/proc/{pid}/status") as status_file:
        return int(next(line for line in status_file if line.startswith(field)).split()[1]) >> 10
    return 0


def count_descriptors(process: subprocess.Popen) -> int:
    return len(os.listdir(f"/proc/{process.pid}/fd"))
