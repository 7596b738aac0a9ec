"""Generated chains, the fixtures, and the files of archives and stores."""
import gzip
import json
import os
import re
import struct
import subprocess
from pathlib import Path
from typing import Any, Callable

from .client import get_json, send_request
from .processes import run_checked
from .script import BUGS_DIRECTORY, WORK_DIRECTORY, ScriptError, create_directory, require

# Values of the key "chain" of a scenario file.
SMALL_CHAIN = {"seed": 13, "ledgers": 1023, "accounts": 300, "failed_tx_fraction": 0.1, "load": [[0, 2], [1, 2]]}
MEDIUM_CHAIN = {**SMALL_CHAIN, "ledgers": 4095}
DENSE_CHAIN = {"seed": 12, "ledgers": 191, "accounts": 30000, "failed_tx_fraction": 0.05, "load": [[0, 600], [1, 600]]}
# Has buckets above 32 MiB, which stores keep in objects/.
OBJECT_CHAIN = {"seed": 12, "ledgers": 767, "accounts": 2500000, "zipf": 1.1, "failed_tx_fraction": 0.01, "upgrades": [[0, 11]],
                "load": [[0, 330], [1, 330]]}
PUBLIC_CHAIN = {"seed": 31, "ledgers": 2047, "accounts": 500, "zipf": 1.1, "failed_tx_fraction": 0.2, "mix": "public",
                "upgrades": [[0, 9], [0.1, 11], [0.2, 12], [0.3, 19]], "load": [[0, 1], [0.5, 6], [1, 2]]}


def write_chain(parameters: dict[str, Any], directory: Path | None = None, binary: str | None = None) -> Path:
    """Returns a directory with archive/ and trusted-hashes.json."""
    directory = directory or create_directory() / "chain"
    scenario_path = directory.with_name(directory.name + ".json")
    scenario_path.write_text(json.dumps({"chain": parameters}))
    run_checked("sim", "generate", "--scenario", scenario_path, "--output", directory, binary=binary, timeout_seconds=300)
    return directory


def generate_chain(name: str = "chain", ledger_count: int = 2047, binary: str | None = None, **keys: Any) -> Path:
    """Is write_chain for a chain with a light and constant load."""
    parameters = {"seed": 5, "ledgers": ledger_count, "accounts": 300, "failed_tx_fraction": 0.1, "load": [[0, 2]], **keys}
    return write_chain(parameters, WORK_DIRECTORY / name, binary)


def generate_skewed_chain(ledger_count: int = 511, load: int = 4, seed: int = 11, **keys: Any) -> Path:
    """Is write_chain for a chain that starts idle, and has a few very busy accounts."""
    return write_chain({"seed": seed, "ledgers": ledger_count, "accounts": 1000, "zipf": 1.25, "failed_tx_fraction": 0.1,
                        "load": [[0, 0], [0.05, load], [1, load]], **keys})


def write_lake(chain: Path, ledgers_per_batch: int = 64) -> Path:
    directory = create_directory() / "lake"
    run_checked("sim", "lake", "--data", chain, "--ledgers-per-batch", ledgers_per_batch, "--output", directory)
    return directory


def get_source_flags(chain: Path) -> list[object]:
    return ["--mirror", chain / "archive", "--trusted-hashes", chain / "trusted-hashes.json"]


class Chain:
    """The chain in directory, or else a new one with parameters."""

    def __init__(self, directory: str | Path | None = None, **parameters: Any) -> None:
        directory = Path(directory or write_chain(parameters))
        manifest = json.loads((directory / "manifest.json").read_text())
        self.archive = directory / "archive"
        self.trusted_hashes = directory / "trusted-hashes.json"
        self.passphrase = manifest["passphrase"]
        self.tip, self.tip_hash, self.tip_state_hash = manifest["tip"], manifest["tip_hash"], manifest["tip_state_hash"]
        self.all_hashes_flags = ["--trusted-hashes", self.trusted_hashes]
        self.tip_hash_flags = ["--trusted-hash", f"{self.tip}:{self.tip_hash}"]

    def read_file(self, path: str) -> bytes | None:
        try:
            return (self.archive / path).read_bytes()
        except OSError:
            return None


def extract_fixture(name: str) -> tuple[Path, dict[str, Any]]:
    """Returns the directory and the manifest of a chain in fixtures/*/*.tar.gz, which the Go program beside it generated."""
    parent = create_directory() if (WORK_DIRECTORY / name).exists() else WORK_DIRECTORY
    for path in BUGS_DIRECTORY.glob("fixtures/*/*.tar.gz"):
        if subprocess.run(["tar", "-xzf", path, "-C", parent, name], stderr=subprocess.DEVNULL).returncode == 0:
            return parent / name, json.loads((parent / name / "manifest.json").read_text())
    raise ScriptError(f"no fixture has the chain {name}")


def extract_chain(name: str) -> tuple[Path, dict[str, str]]:
    """Returns the directory of a fixture, and its trusted hashes by ledger."""
    directory, manifest = extract_fixture(name)
    return directory, manifest["trusted_hashes"]


def get_reference_path(relative_path: str) -> Path:
    return Path(os.environ["LEDGERSYNC_REFERENCE_DATA"]) / relative_path


def run_xdrtool(*arguments: object) -> Any:
    """Builds and runs the Go program in fixtures/xdrtool, and returns its JSON output."""
    program = WORK_DIRECTORY / "xdrtool"
    if not program.exists():
        subprocess.run(["go", "build", "-o", program, "."], cwd=BUGS_DIRECTORY / "fixtures/xdrtool", check=True)
    return json.loads(subprocess.check_output([program, *map(str, arguments)]))


def get_checkpoint_path(category: str, ledger: int) -> str:
    name = f"{ledger | 63:08x}"
    return f"{category}/{name[:2]}/{name[2:4]}/{name[4:6]}/{category}-{name}.{'json' if category == 'history' else 'xdr.gz'}"


def get_bucket_path(bucket_hash: str) -> str:
    return f"bucket/{bucket_hash[:2]}/{bucket_hash[2:4]}/{bucket_hash[4:6]}/bucket-{bucket_hash}.xdr.gz"


def parse_path(path: str) -> tuple[str, int]:
    """Returns the category of an archive path, and its checkpoint or 0."""
    match = re.search(r"-([0-9a-f]{8})\.", path)
    return path.split("/")[0], int(match[1], 16) if match else 0


def split_records(compressed: bytes) -> list[bytes]:
    content, offset, records = gzip.decompress(compressed), 0, []
    while offset < len(content):
        length = struct.unpack_from(">I", content, offset)[0] & 0x7FFFFFFF
        records.append(content[offset + 4:offset + 4 + length])
        offset += 4 + length
    return records


def frame_record(record: bytes) -> bytes:
    return struct.pack(">I", 0x80000000 | len(record)) + record


def join_records(records: list[bytes]) -> bytes:
    return gzip.compress(b"".join(map(frame_record, records)), 1)


def read_header(archive: Path, ledger: int) -> bytes:
    """Returns the LedgerHeaderHistoryEntry of ledger. Its first 32 bytes are the ledger's hash."""
    return split_records((archive / get_checkpoint_path("ledger", ledger)).read_bytes())[ledger - max(ledger & ~63, 1)]


def get_trusted_hash(chain: Path, ledger: int) -> str:
    """Returns LEDGER:HASH."""
    return f"{ledger}:{read_header(chain / 'archive', ledger)[:32].hex()}"


def get_restore_flags(backup_output: str) -> list[str]:
    """Returns the flags of the line "To restore it" of backup."""
    match = require(re.search(r"To restore it: sync (.*)", backup_output), f"backup printed no restore flags: {backup_output[-400:]}")
    return [word.strip("'") for word in match[1].split()]


def compare_archives(node_url: str, read_reference: Callable[[str], bytes], last_ledger: int) -> tuple[int, list[str]]:
    """Compares every file under /archive/ up to last_ledger with read_reference(path). Returns the file count and the differences."""
    checkpoints, differences, paths = range(63, last_ledger + 1, 64), [], []
    for checkpoint in checkpoints:
        path = get_checkpoint_path("history", checkpoint)
        expected = json.loads(read_reference(path))["currentBuckets"]
        if get_json(f"{node_url}/archive/{path}").get("currentBuckets") != expected:
            differences.append(path)
        hashes = [value for level in expected for value in (level["curr"], level["snap"], level["next"].get("output", "0"))]
        paths += [get_checkpoint_path(category, checkpoint) for category in ("ledger", "transactions", "results")]
        paths += [get_bucket_path(value) for value in hashes if int(value, 16)]
    for path in dict.fromkeys(paths):
        status_code, body = send_request(f"{node_url}/archive/{path}")
        if status_code != 200 or gzip.decompress(body) != gzip.decompress(read_reference(path)):
            differences.append(f"{path}: {status_code}")
    return len(checkpoints) + len(set(paths)), differences


def list_segment_ranges(store_directory: Path) -> list[tuple[int, ...]]:
    """Returns (first, last) of each segment file of a store, in ascending order."""
    return sorted(tuple(map(int, path.name.split("-")[:2])) for path in store_directory.glob("segments/*.segment"))
