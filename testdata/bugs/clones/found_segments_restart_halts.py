#!/usr/bin/env python3
"""A restore from files in a new store's segments/ never finishes after one restart of the coordinator (C5, G7, B5, B6).

The restore has the --content-digest that backup prints, and no source of transactions. The worker is paused
only to make the moment of the restart independent of the machine's speed.
With --no-trigger the coordinator is not restarted.
"""
from harness import *

LAST_LEDGER, SEGMENT_COUNT = 32767, 128


def check():
    chain, backup = generate_chain(ledger_count=LAST_LEDGER), WORK_DIRECTORY / "backup"
    source = Node("source", *get_source_flags(chain))
    source.require_synced(90)
    flags = get_restore_flags(run_checked("backup", "--node", source.url, "--output", backup))
    source.kill()
    shutil.rmtree(chain)
    # What remains of the backup is a mirror of header files.
    restored = Cluster("restored", "--mirror", backup, *flags[2:], worker_count=1)
    store_directory = restored.directory / "store-0"
    store_directory.mkdir()
    shutil.move(backup / "segments/0000", store_directory / "segments")
    restored.start()
    require(wait_until(lambda: (store_directory / "identity.json").exists() and {(1, 255), (256, 511)} <= set(list_segment_ranges(store_directory)), 30, 0.001), "no found segment was stored")
    restored.processes["worker-0"].send_signal(signal.SIGSTOP)
    time.sleep(2)
    watermark, found_count = restored.get_status()["watermark"], len(list((store_directory / "found").rglob("*.segment")))
    log(f"watermark {watermark}; found/ has {found_count} of {SEGMENT_COUNT} segments")
    require(0 < watermark < LAST_LEDGER, f"the watermark is {watermark}, expected a partial restore")
    if HAS_TRIGGER:
        restored.stop("coordinator-0")
        restored.start("coordinator-0")
    restored.processes["worker-0"].send_signal(signal.SIGCONT)
    is_synced = restored.wait_until_synced(30)
    status = restored.get_status()
    log(f"state {status['state']}, watermark {status['watermark']}; halt: {(status.get('halt') or {}).get('message', '')[:100]}")
    log("errors of the clone:", [error["message"][:160] for error in status["errors"] if error["party"] == "clone_source"])
    return not is_synced


run_script(check)
