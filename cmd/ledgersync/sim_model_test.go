package main

import (
	"bytes"
	"encoding/json"
	"io"
	"math"
	"strings"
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

func TestSimModelFlagsOverrideThePreset(t *testing.T) {
	t.Parallel()
	arguments := []string{"--preset", "mainnet", "--ledgers", "660000"}
	base := runSimModel(t, arguments...)
	if math.Abs(base.TransactionCount/110e6-1) > 0.01 || base.Stores != 32 || base.ZoneBytes == 0 || base.Cost != nil {
		t.Errorf("expected a hundredth of the public network on 32 stores in zones, without a cost, actual %+v", base)
	}
	if smaller := runSimModel(t, append(arguments, "--snapshot-gb", "0.06")...); smaller.ReplicaBytes >= base.ReplicaBytes {
		t.Errorf("expected a smaller state to store less than %.0f bytes, actual %.0f", base.ReplicaBytes, smaller.ReplicaBytes)
	}
	changed := runSimModel(t, append(arguments, "--zones", "1", "--source-batch-ledgers", "10", "--price-source-gb", "2")...)
	if changed.ZoneBytes != 0 || changed.SourceRequests > base.SourceRequests/9 || changed.Cost.Sync != changed.SourceBytes/1e9*2 {
		t.Errorf("expected no traffic between zones, a tenth of the requests and a cost of 2 a GB, actual %+v, %+v", changed, changed.Cost)
	}
}

func TestSimModelRefusesInvalidFlags(t *testing.T) {
	t.Parallel()
	for arguments, expected := range map[string]string{
		"--preset testnet":                              `--preset is "testnet", expected mainnet`,
		"--preset mainnet --scenario other.json":        "--preset and --scenario",
		"--preset mainnet --ledgers 0":                  "--ledgers is 0",
		"--preset mainnet --ledgers 4294967295":         "--ledgers is 4",
		"--preset mainnet --price-mirror-gb -1":         "--price-mirror-gb is -1",
		"--zone-loss-fraction 0.5":                      "--zones is 1, expected at least 3",
		"--zone-loss-fraction 0.5 --clone":              "not supported with --clone",
		"--zone-loss-fraction 0.5 --zones 3 --stores 1": "--replicas is 1",
		"--preset mainnet --zones 0":                    "--zones is 0",
		"--preset mainnet --source-batch-ledgers 0":     "--source-batch-ledgers is 0",
	} {
		command := newSimModelCommand()
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		command.SetArgs(strings.Fields(arguments))
		if err := command.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: expected an error with %q, actual %v", arguments, expected, err)
		}
	}
}
