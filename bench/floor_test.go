package main

import (
	"math"
	"path/filepath"
	"testing"

	"ledgersync/internal/sim/scenario"
)

func TestFloorIsTheLargestLimit(t *testing.T) {
	work := &minimumWork{Transactions: 48, ApplySeconds: 0.5, Signatures: 100, HashedBytes: 200, InflatedBytes: 300, DeflatedBytes: 400, MetaBytes: 1000, MirrorBytes: 5e6, ArchiveBytes: 800}
	for name, test := range map[string]struct {
		mirrors            []scenario.Mirror
		storeCount         int
		diskRate, expected float64
	}{
		"CPU, since one mirror is unlimited": {[]scenario.Mirror{{MegabitsPerSecond: 1}, {}}, 1, 1000, (10 + 24 + 20 + 30 + 40 + 20) / 12},
		"mirrors":                            {[]scenario.Mirror{{MegabitsPerSecond: 1}, {MegabitsPerSecond: 1}}, 1, 1000, 20},
		"disk, with two replicas":            {[]scenario.Mirror{{}}, 3, 50, 40},
	} {
		rates := &machineRates{
			CoreCount: 12, Signatures: 10, OwnSignatures: 20, SHA256: 10, Inflate: 10, Deflate: 10, Zstd: 10, MinLZ: 50,
			DiskBytesPerSecond: test.diskRate, LoopbackBytesPerSecond: 1e9, MetaCompressionRatio: 5,
		}
		description := &scenario.Scenario{Mirrors: test.mirrors, Cluster: scenario.Cluster{Stores: test.storeCount}}
		if actual := computeFloor(description, work, rates).Seconds; math.Abs(actual-test.expected) > 1e-9 {
			t.Errorf("%s: expected %v s, actual %v s", name, test.expected, actual)
		}
	}
}

func TestMergedBytesCountEachDistinctBucketOnce(t *testing.T) {
	const recordBytes = bucketRecordPrefixBytes + 2
	entry := []byte("12")
	// Level 0 holds a, ab, a and ac. Level 1 holds ab, which is not new, and then abc.
	changes := []map[string][]byte{{"a": entry}, {"b": entry}, {"a": entry}, {"c": entry}, {}, {}}
	if expected, actual := (1+2+1+2+3)*recordBytes, countMergedBytes(changes); expected != actual {
		t.Errorf("expected %d bytes, actual %d", expected, actual)
	}
}

func TestMinimumWorkOfGeneratedChain(t *testing.T) {
	for _, load := range []float64{0, 5} {
		description := &scenario.Scenario{
			Chain:   scenario.Chain{Seed: 1, Ledgers: 1023, Accounts: 200, Zipf: 1.1, Load: []scenario.LoadPoint{{0, load}, {1, load}}, Mix: scenario.MixPublic, Upgrades: scenario.PublicUpgrades},
			Cluster: scenario.Cluster{Workers: 2},
		}
		o := &options{workDirectory: t.TempDir(), chainDirectory: filepath.Join(t.TempDir(), "chain")}
		manifest, err := prepareChain(t.Context(), o, description)
		if err != nil {
			t.Fatal(err)
		}
		work, inputs, err := countWork(t.Context(), o, description, manifest)
		if err != nil {
			t.Fatal(err)
		}
		if work.Signatures < 0.9*float64(manifest.TransactionCount) || work.Signatures > float64(manifest.SignatureCount) ||
			work.MirrorBytes >= work.InflatedBytes || work.InflatedBytes >= work.DeflatedBytes || work.MetaBytes >= work.HashedBytes ||
			(work.ApplySeconds > 0) != (load > 0) || len(inputs.deflate) != fileSampleCount {
			t.Errorf("load %v: inconsistent work %+v for %d transactions", load, *work, manifest.TransactionCount)
		}
	}
}
