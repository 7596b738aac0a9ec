#!/usr/bin/env python3
"""The restore command of docs/backup.md exits 0 and reports synced without the backup's newest ledgers (C3, C4, E3).

The node has followed the network beyond the last hash of hashes.json. As documented, the restore has
--trusted-hashes hashes.json and the --content-digest that backup printed. It must reach the ledger of that digest,
or fail. With --no-trigger it also has the printed --trusted-hash.
"""
from harness import *


def check():
    chain, backup = generate_chain(ledger_count=1023), WORK_DIRECTORY / "backup"
    network, trust_flags = start_network(chain, "10ms"), ["--trusted-hashes", chain / "trusted-hashes.json"]
    source = Node("source", "--mirror", network.url + "/archive", "--network", network.url, *trust_flags)
    require(source.wait_for_status(lambda status: status["state"] == "synced" and status["watermark"] > 1500), "the source does not follow")
    flags = get_restore_flags(run_command("backup", "--node", source.url, "--output", backup)[1])
    source.kill()
    kill_process(network)
    report_path, expected = WORK_DIRECTORY / "audit.json", int(flags[5].partition(":")[0])
    exit_code, output = run_command(
        "sync", "--data", WORK_DIRECTORY / "restored", "--listen", "127.0.0.1:0", "--workers", 2, "--exit-when-synced", "--audit-report", report_path,
        *flags[:2], *trust_flags, *flags[4:], *([] if HAS_TRIGGER else flags[2:4]))
    if exit_code != 0:
        log(f"sync exits {exit_code}:", get_last_lines(output))
        return exit_code is None
    report = json.loads(report_path.read_text())
    log(f"sync exits 0; state {report['state']}, watermark {report['watermark']}; the backup and --content-digest end at {expected}; warnings: {output.count('warning')}")
    return report["watermark"] < expected


run_script(check)
