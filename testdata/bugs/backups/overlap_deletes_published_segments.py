#!/usr/bin/env python3
"""A backup run deletes segments that a later run has published; both exit 0, and the backup cannot be restored (C6).

The S3 server enforces conditional writes. Two nodes follow the same chain and are backed up to one prefix.
The run of the second node publishes its manifest, and its DELETE requests are slow. Meanwhile the first node
is backed up again. With --no-trigger the DELETE requests finish before that run starts.
"""
from harness import *


def check():
    network, server = start_network(generate_chain(ledger_count=1023), "200ms"), S3Server()
    flags, location = ["--mirror", network.url + "/archive", "--network", network.url], server.get_url("backup")
    first_node = Node("first-node", *flags)
    watermark = first_node.require_synced()["watermark"]
    require(first_node.wait_for_status(lambda status: status["watermark"] > watermark + 10), "the first node does not follow")
    run_checked("backup", "--node", first_node.url, "--output", location)
    time.sleep(1)
    second_node = Node("second-node", *flags)
    second_node.require_synced()
    is_deleting, is_released = threading.Event(), threading.Event()

    def delay_deletion(request):
        if request.command == "DELETE" and "/segments/" in request.key and HAS_TRIGGER and not is_deleting.is_set():
            is_deleting.set()
            is_released.wait(30)

    server.hook = delay_deletion
    earlier_run = start_process("earlier-run", "backup", "--node", second_node.url, "--output", location)
    require(wait_until(lambda: is_deleting.is_set() or earlier_run.poll() is not None, 30), "the earlier run has not published")
    time.sleep(0.5)
    later_exit_code, output = run_command("backup", "--node", first_node.url, "--output", location)
    is_released.set()
    log("exit codes of the earlier and the later run:", [earlier_run.wait(30), later_exit_code])
    require(first_node.get_status()["watermark"] < 1279, "the chain has left the segment 1024..1279; the machine is too slow")
    for process in (first_node.process, second_node.process, network):
        kill_process(process)
    verify_exit_code, verify_output = run_command("verify", "--backup", location)
    log("verify --backup:", verify_exit_code, get_last_lines(verify_output))
    restored = Node("restored", *get_restore_flags(output if later_exit_code == 0 else earlier_run.log_path.read_text()))
    is_restored = restored.wait_until_synced(20)
    log("restore with the printed flags:", describe_status(restored.get_status()))
    return verify_exit_code != 0 or not is_restored


run_script(check)
