"""sync does all its work, and then exits 1 without a report, if --audit-report is a bind-mounted file, as with docker -v FILE:FILE.

Expected: a report, or exit code 2 with the cause before any work. --no-trigger omits the mount.
"""
from harness import *


def check_report():
    chain, host_path, report_path = generate_chain(ledger_count=255), WORK_DIRECTORY / "host.json", WORK_DIRECTORY / "report.json"
    host_path.touch(), report_path.touch()
    script = ('mount --bind "$1" "$2" || exit 99; ' if HAS_TRIGGER else "") + 'shift 2; exec "$@"'
    exit_code, output = run_command(
        "--mount", "sh", "-c", script, "sh", host_path, report_path, BINARY, "sync", "--data", WORK_DIRECTORY / "node", "--listen", f"127.0.0.1:{allocate_port()}",
        *get_source_flags(chain), "--exit-when-synced", "--audit-report", report_path, binary="unshare")
    if HAS_TRIGGER and exit_code == 2 and "mount point" in output:
        return (WORK_DIRECTORY / "node").exists()
    require((WORK_DIRECTORY / "node").exists(), f"sync did not start: {output}")
    log(f"exit code {exit_code}: {get_last_lines(output, 1)}")
    return exit_code != 0 or "content_digest" not in (host_path if HAS_TRIGGER else report_path).read_text()


run_script(check_report)
