#!/usr/bin/env bash
# Times a replay, a clone, a backup and a restore of one generated chain. It needs Linux.
#
#   scripts/benchmark-clone.sh CHAIN_DIRECTORY WORK_DIRECTORY [ROUNDS]
#
# CHAIN_DIRECTORY is the output of sim generate. $LEDGERSYNC names the binary.
# If $BASELINE names another one, that also clones in each round, and the steps after the rounds are omitted.
set -euo pipefail
readonly chain=$1 rounds=${3:-3} ledgersync=${LEDGERSYNC:-ledgersync}
work=$(mktemp -d -p "$2")
readonly work common=(--trusted-hashes "$chain/trusted-hashes.json" --listen 127.0.0.1:0)
source_pid=
trap '[[ -z $source_pid ]] || { kill "$source_pid"; wait "$source_pid"; }; rm -rf "$work"' EXIT

# measure LABEL COMMAND... prints wall, user and system seconds, children included.
measure() {
  local TIMEFORMAT="$1: %1R s, cpu %1U + %1S s"
  shift
  sync
  time "$@" >"$work/output" 2>&1 || { cat "$work/output" && return 1; }
}

get_source_cpu_ticks() {
  local pid ticks=0
  for pid in $(pgrep -P "$source_pid"); do
    ticks=$((ticks + $(awk '{print $14 + $15}' "/proc/$pid/stat")))
  done
  echo "$ticks"
}

measure replay "$ledgersync" sync --data "$work/source" --mirror "$chain/archive" "${common[@]}" --exit-when-synced
rm -rf "$work/source/buckets" # the workers' cache
"$ledgersync" sync --data "$work/source" --mirror "$chain/archive" "${common[@]}" --workers 1 --backup-location "$work" >"$work/source.log" 2>&1 &
source_pid=$!
until grep -q '^content digest' "$work/source.log"; do sleep 0.1; done
url=$(sed -n 's/^Query endpoint: //p' "$work/source.log")
digest=$(awk '/^watermark/ {ledger = $2} /^content digest/ {print ledger ":" $3}' "$work/source.log")
echo "stored bytes: $(du -cb "$work/source/store-0/"{segments,objects} 2>/dev/null | tail -1 | cut -f1)"

# measure_clone LABEL BINARY
measure_clone() {
  local ticks
  ticks=$(get_source_cpu_ticks)
  measure "$1" "$2" sync --data "$work/clone" --clone-from "$url" --content-digest "$digest" --mirror "$chain/archive" "${common[@]}" --exit-when-synced
  echo "  source cpu: $(($(get_source_cpu_ticks) - ticks))0 ms; mirror: $(awk '/^file:/ {print $2, $3}' "$work/output")"
  rm -rf "$work/clone"
}

for _ in $(seq "$rounds"); do
  [[ -z ${BASELINE:-} ]] || measure_clone "baseline clone" "$BASELINE"
  measure_clone clone "$ledgersync"
done
[[ -z ${BASELINE:-} ]] || exit 0
measure "clone without a content digest" "$ledgersync" sync --data "$work/clone" --clone-from "$url" "${common[@]}" --exit-when-synced
rm -rf "$work/clone"
measure backup "$ledgersync" backup --node "$url" --output "$work/backup"
measure verify "$ledgersync" verify --backup "$work/backup"
measure restore "$ledgersync" sync --data "$work/clone" --clone-from "$work/backup" --content-digest "$digest" "${common[@]}" --exit-when-synced
