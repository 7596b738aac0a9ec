#!/bin/bash
# Usage: run.sh WORK_DIRECTORY prepare | ramp | burst
# Runs each variant once and prints seconds, core-seconds, mirror MB, peak worker MB and the content digest.
set -u
work=$1 scenarios=$(dirname "$0")
measure() { # name scenario chain variables [flags]
	sync
	if env $4 timeout 120 "$work/ledgersync" sim run --scenario "$scenarios/$2.json" --chain "$work/$3" --no-data-check --report "$work/report.json" "${@:5}" >"$work/log" 2>&1; then
		jq -r --arg name "$2 $1" '[$name, (.seconds_to_synced * 100 | round / 100), (.core_seconds | round), (.mirror_bytes_fetched / 1e6 | round),
			(.peak_anonymous_bytes.worker / 1e6 | round), .compared_content_digest[:8]] | join(" ")' "$work/report.json"
	else
		echo "$2 $1 failed: $(tail -c 200 "$work/log")"
	fi
}
if [ "$2" = prepare ]; then
	mkdir -p "$work" && go build -o "$work/" ./cmd/ledgersync ./bench/experiments || exit 1
	for name in ramp burst; do
		"$work/ledgersync" sim generate --scenario "$scenarios/$name.json" --output "$work/$name" &&
			"$work/experiments" "$work/$name/archive" >"$work/$name.boundaries" &
	done
	wait
	exit
fi
echo "$(jq length "$work/$2.boundaries") derived segments, $(jq .transaction_count "$work/$2/manifest.json") transactions"
for size in 64 256 1024; do measure $size "$2" "$2" "" --segment-ledgers $size; done
measure derived "$2" "$2" "EXPERIMENT_BOUNDARIES=$work/$2.boundaries" --segment-ledgers 4096
measure speculate "$2" "$2" EXPERIMENT_SPECULATE=1
measure download "$2" "$2" EXPERIMENT_DOWNLOAD=1
if [ "$2" = ramp ]; then
	slow=EXPERIMENT_SLOW_WORKERS=worker-7,worker-19
	measure slow-split ramp ramp $slow
	measure slow-speculate ramp ramp "$slow EXPERIMENT_SPECULATE=1"
	measure recompute limited ramp ""
	measure download limited ramp EXPERIMENT_DOWNLOAD=1
fi
