"""Q13: a command whose `--output` no rename can replace never ends if its caller holds a flock on that file. It prints nothing, and ignores SIGTERM.

The output is a nonempty file behind a descriptor. Expected: the output, or exit code 2, its path and an unchanged file.
--no-trigger takes no lock.
"""
import fcntl

from harness import *


def check_output():
    node = Node("node", *get_source_flags(generate_chain(ledger_count=127)))
    node.require_synced()
    path = WORK_DIRECTORY / "statement.csv"
    path.write_bytes(b"previous output\n")
    with path.open("r+b") as output:
        if HAS_TRIGGER:
            fcntl.flock(output, fcntl.LOCK_EX)
        arguments = ["statement", find_busiest_account(node.port, range(2, 128)), "--node", node.url]
        expected, output_path = subprocess.check_output([BINARY, *arguments]), f"/dev/fd/{output.fileno()}"
        process = subprocess.Popen([BINARY, *arguments, "--output", output_path], pass_fds=[output.fileno()], stderr=subprocess.PIPE,
                                   text=True, env={**ENVIRONMENT, "TMPDIR": str(WORK_DIRECTORY)})
        cleanup.callback(kill_process, process)
        if wait_until(lambda: process.poll() is not None, 12):
            require(process.returncode in (0, 2), f"exit code {process.returncode}")
            log(message := process.stderr.read())
            if process.returncode == 0:
                return path.read_bytes() != expected
            return output_path not in message or path.read_bytes() != b"previous output\n"
        process.terminate()
        time.sleep(4)
        log("no exit within 12 s; exit code 4 s after SIGTERM:", process.poll())
        return True


run_script(check_output)
