"""Q13: memos that Gnumeric converts get no apostrophe in a statement. --no-trigger checks the memo 007."""
import csv

from harness import *


def check_memos():
    node, _, manifest = start_fixture_node("memos")
    output_path = WORK_DIRECTORY / "statement.csv"
    run_checked("statement", manifest["account"], "--node", node.url, "--output", output_path)
    fields = [row["memo"] for row in csv.DictReader(output_path.read_text("utf-8-sig").splitlines())]
    unescaped_memos = [memo for memo in (["true", "Jan 5", "5 AM", "€5", "5$"] if HAS_TRIGGER else ["007"]) if "'" + memo not in fields]
    log("memos without an apostrophe:", ascii(unescaped_memos))
    return bool(unescaped_memos)


run_script(check_memos)
