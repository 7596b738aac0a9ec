#!/usr/bin/env bash
# Measures query latency with `ledgersync sim bench`, as docs/performance.md describes.
# Linux only. The first run syncs a node from CHAIN into NODE, and later runs reuse it.
set -euo pipefail

if (($# < 3)); then
  cat >&2 <<USAGE
usage: $0 CHAIN NODE cold|warm|kill [sim bench flags]
  CHAIN  output directory of ledgersync sim generate
  NODE   data directory of the node
  cold   start with none of the node's files in the page cache, and measure from the first request
  warm   read the node's files first, and measure after 3 s of load
  kill   as warm, and kill store-0 with SIGKILL 2 s into the measurement
environment: LEDGERSYNC (the binary; default ledgersync), STORES (default 1, or 3 for kill), COORDINATORS (default 1)
USAGE
  exit 2
fi
chain=$1 node=$2 mode=$3
shift 3
case $mode in
cold) stores=1 warmup=0s ;;
warm) stores=1 warmup=3s ;;
kill) stores=3 warmup=3s ;;
*) echo "mode is '$mode', expected cold, warm or kill" >&2 && exit 2 ;;
esac
binary=${LEDGERSYNC:-ledgersync}
sync_command=("$binary" sync --data "$node" --mirror "$chain/archive" --trusted-hashes "$chain/trusted-hashes.json"
  --stores "${STORES:-$stores}" --coordinators "${COORDINATORS:-1}" --listen 127.0.0.1:0)
logs=$(mktemp -d)
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -r "$logs"' EXIT

# wait_for_output PID FILE TEXT
wait_for_output() {
  until grep -qs "$3" "$2"; do
    kill -0 "$1" 2>/dev/null || { cat "$2" >&2 && exit 1; }
    sleep 0.02
  done
}

list_stores() { pgrep -P "$sync_pid" -f -- " store .*/store-${1:-}"; }

# Prints the user and system time of the stores, in clock ticks.
read_store_ticks() { for pid in $(list_stores); do cat "/proc/$pid/stat"; done | awk '{ticks += $14 + $15} END {print ticks}'; }

[[ -d $node ]] || "${sync_command[@]}" --exit-when-synced >&2
if [[ $mode == cold ]]; then
  sync --file-system "$node"
  # This form of dd calls posix_fadvise(POSIX_FADV_DONTNEED) on the whole file.
  find "$node"/store-* -type f -print0 | xargs -0 -P 16 -I{} dd if={} iflag=nocache count=0 status=none
else
  find "$node"/store-* -type f -print0 | xargs -0 -P 16 -n 64 cat >/dev/null
fi

"${sync_command[@]}" --workers 1 >"$logs/sync" 2>&1 &
sync_pid=$!
wait_for_output "$sync_pid" "$logs/sync" "^Synced to ledger"
url=$(sed -n 's/^Query endpoint: //p' "$logs/sync")

"$binary" sim bench --chain "$chain" --node "$url" --warmup "$warmup" "$@" 2>"$logs/bench" &
bench_pid=$!
wait_for_output "$bench_pid" "$logs/bench" "^Sending"
start_ticks=$(read_store_ticks) start_time=$(date +%s.%N)
if [[ $mode == kill ]]; then
  sleep 5
  kill -KILL "$(list_stores 0)"
fi
wait_for_output "$bench_pid" "$logs/bench" "^Checking"
if [[ $mode != kill ]]; then
  for pid in $(list_stores); do cat "/proc/$pid/status"; done |
    awk -v ticks=$(($(read_store_ticks) - start_ticks)) -v hertz="$(getconf CLK_TCK)" -v start="$start_time" -v end="$(date +%s.%N)" \
      '/^VmHWM/ {kib += $2} END {printf "Stores: %.1f cores, peak resident memory %d MiB\n", ticks / hertz / (end - start), kib / 1024}'
fi
wait "$bench_pid" || { cat "$logs/bench" >&2 && exit 1; }
