package main

import (
	"bytes"
	"encoding/json"
	"math"
	"testing"

	"ledgersync/internal/sim/model"
)

func runSimModel(t *testing.T, arguments ...string) (projection model.Projection) {
	t.Helper()
	var output bytes.Buffer
	command := newSimModelCommand()
	command.SetOut(&output)
	command.SetArgs(append(arguments, "--json", "--workers", "4"))
	if err := command.ExecuteContext(t.Context()); err != nil {
		t.Fatal(err)
	}
	if err := json.Unmarshal(output.Bytes(), &projection); err != nil {
		t.Fatal(err)
	}
	return projection
}

func TestSimModelSizesGrowWithLedgers(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		arguments     []string
		minStateRatio float64
	}{
		"public network": {nil, 3.99},
		"scenario":       {[]string{"--scenario", "../../scenarios/public.json"}, 2}, // its accounts are fixed
	} {
		short, long := runSimModel(t, append(test.arguments, "--ledgers", "400000")...), runSimModel(t, append(test.arguments, "--ledgers", "1600000")...)
		for size, ratio := range map[string]float64{"archive": long.ArchiveBytes / short.ArchiveBytes, "stored bytes": long.StoredBytes / short.StoredBytes} {
			if !(math.Abs(ratio-4) < 0.01) {
				t.Errorf("%s: expected four times the %s, actual %v times", name, size, ratio)
			}
		}
		levelSumBytes := 0.0
		for _, sizeBytes := range long.LevelBytes {
			levelSumBytes += sizeBytes
		}
		if long.StateBytes < test.minStateRatio*short.StateBytes || len(long.LevelBytes) != len(short.LevelBytes)+1 || math.Abs(levelSumBytes-long.StateBytes) > 1 {
			t.Errorf("%s: expected %v times the state, in one more level, actual %+v and %+v", name, test.minStateRatio, short.ChainSizes, long.ChainSizes)
		}
	}
}

func TestSimModelSizeFlagOverridesLedgers(t *testing.T) {
	t.Parallel()
	if actual := runSimModel(t, "--snapshot-gb", "2", "--ledgers", "480000"); math.Abs(actual.StateBytes-2e9) > 1 || math.Abs(actual.ArchiveBytes-300e9) > 1 {
		t.Fatalf("expected 2 GB of state and 300 GB of archive, actual %+v", actual.ChainSizes)
	}
}
