#!/usr/bin/env python3
"""An export to an empty S3 prefix overwrites the finished export of another chain (C8).

The writes of the first export are delayed until the second has exited 0. Both formats are tried.
With --no-trigger the same two exports run in sequence.
"""
from harness import *


def check_format(export_format: str, delayed_node: Node, other_node: Node) -> bool:
    s3, delayed_s3, is_waiting, is_released = S3Server(), S3Server(), threading.Event(), threading.Event()
    delayed_s3.objects = s3.objects

    def delay_write(request: Handler) -> None:
        if request.command == "PUT":
            is_waiting.set()
            is_released.wait(30)

    def start_delayed_export() -> subprocess.Popen:
        return start_process(export_format, "export", "--format", export_format, "--node", delayed_node.url, "--output", delayed_s3.get_url("output"))

    delayed_s3.hook = delay_write
    if HAS_TRIGGER:
        process = start_delayed_export()
        require(is_waiting.wait(20), "the first export has sent no PUT")
    run_checked("export", "--format", export_format, "--node", other_node.url, "--output", s3.get_url("output"))
    expected = dict(s3.objects)
    is_released.set()
    if not HAS_TRIGGER:
        process = start_delayed_export()
    exit_code = process.wait(60)
    changed_keys = [key for key in expected if s3.objects[key] != expected[key]]
    log(f"{export_format}: exit code {exit_code}; {len(changed_keys)} of {len(expected)} objects replaced: {changed_keys[:2]};", get_last_lines(process.log_path.read_text(), 1)[:300])
    return bool(changed_keys)


def check_exports() -> bool:
    nodes = [Node(f"node-{seed}", *get_source_flags(generate_chain(f"chain-{seed}", 255, seed=seed))) for seed in (5, 6)]
    for node in nodes:
        node.require_synced()
    return any([check_format(export_format, *nodes) for export_format in ("archive", "data-lake")])


run_script(check_exports)
