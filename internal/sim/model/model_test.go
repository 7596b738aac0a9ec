package model

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine"
	"ledgersync/internal/sim/scenario"
)

// newTestParameters is a hundredth of the public network's ledgers on 16 workers.
func newTestParameters() Parameters {
	p := NewPublicParameters(PublicLedgers)
	p.Ledgers, p.Workers, p.SnapshotGB, p.RestartSeconds = 480_000, 16, 0.1, 1
	p.HeaderGB, p.TransactionGB, p.ArchiveGB, p.DatabaseGB = 0.6, 84, 300, 300
	p.StoredArchiveFraction, p.MetaSourceGB, p.StoreSecondsPerGB = 0.5, 150, 1
	return p
}

func TestProjectionFollowsTheLimitingResource(t *testing.T) {
	const storedBytes = 0.6e9 + 300e9 + (300e9-84.6e9)/2
	for _, test := range []struct {
		limit        Resource
		floorSeconds float64
		change       func(*Parameters)
	}{
		{"worker CPU", 10 * 3600 / 16, func(p *Parameters) { p.ReplayHours = 10 }},
		{"mirrors", 84.6e9 * 8 / 100e6, func(p *Parameters) { p.MirrorMbit = []float64{60, 40} }},
		{"mirrors", 300e9 * 8 / 100e6, func(p *Parameters) { p.MirrorMbit, p.Engine = []float64{100}, engine.NameNone }},
		{"store disks", 2 * storedBytes / (4 * 100e6), func(p *Parameters) { p.Stores, p.StoreDiskMB = 4, 100 }},
		{"meta or clone sources", 150e9 * 8 / 100e6, func(p *Parameters) { p.SourceMbit, p.Engine = 100, engine.NameMeta }},
		{"meta or clone sources", 150e9 / 4 * 8 / 10e6, func(p *Parameters) {
			p.SourceMbit, p.MetaFromLedger, p.Load = 10, 360_001, []scenario.LoadPoint{{0, 100}}
		}},
		{"latency of the meta sources", 480_000 * 10.0 / 256 / 16, func(p *Parameters) {
			p.SourceLatencyMilliseconds, p.Engine, p.Load = 10_000, engine.NameMeta, []scenario.LoadPoint{{0, 100}}
		}},
		{"meta or clone sources", storedBytes * 8 / 1000e6, func(p *Parameters) { p.SourceMbit, p.IsClone = 1000, true }},
		{"worker CPU", storedBytes / 1e9 * 99 / (16 * 2), func(p *Parameters) { p.CloneSecondsPerGB, p.IsClone = 99, true }},
		{"store CPU", 2 * storedBytes / 1e9 * 99 / (2 * 16), func(p *Parameters) { p.Stores, p.StoreSecondsPerGB, p.IsClone = 2, 99, true }},
	} {
		p := newTestParameters()
		test.change(&p)
		projection, err := Project(t.Context(), p)
		if err != nil {
			t.Fatal(err)
		}
		ratio := projection.Seconds / test.floorSeconds
		if projection.Limit != test.limit || math.Abs(projection.FloorSeconds/test.floorSeconds-1) > 0.01 || ratio < 1 || ratio > 1.15 {
			t.Errorf("expected %s with a floor of %.0f s, actual %+v", test.limit, test.floorSeconds, projection)
		}
	}
}

func TestLeastHardwareMeetsTheDeadline(t *testing.T) {
	p := newTestParameters()
	p.ReplayHours = 10
	projection, err := FindLeastHardware(t.Context(), p, time.Hour)
	if err != nil || projection.Workers != 11 || projection.Stores != 2 {
		t.Fatalf("expected 11 workers and 2 stores, actual %+v, error %v", projection, err)
	}
	if _, err := FindLeastHardware(t.Context(), p, time.Minute); err == nil || !strings.Contains(err.Error(), "worker CPU") {
		t.Fatalf("expected an error that names the limit, actual %v", err)
	}
}

func TestInvalidParameterIsNamed(t *testing.T) {
	p := newTestParameters()
	p.Workers = 0
	if _, err := Project(t.Context(), p); err == nil || !strings.Contains(err.Error(), "--workers is 0") {
		t.Fatalf("expected an error about --workers, actual %v", err)
	}
}

func TestHeadersReduceTheCapacityOfALink(t *testing.T) {
	p := newTestParameters()
	p.Stores, p.StoreMbit = 1, 1000
	if actual := p.getCapacity()[storeNetwork]; math.Abs(actual-117.5e6) > 0.1e6 {
		t.Fatalf("payload of 1 Gbit/s: expected 117.5 MB/s, actual %.0f bytes a second", actual)
	}
}

func TestCloneTakesItsFloorOrItsLargestObject(t *testing.T) {
	p := newTestParameters()
	p.IsClone, p.SnapshotGB, p.CloneSecondsPerGB = true, 12, 22
	for storeMbit, isObjectBound := range map[float64]bool{100: false, 1e6: true} {
		p.StoreMbit, p.StoreDiskMB, p.SourceMbit, p.Workers, p.StoreCores = storeMbit, 1e6, 1e8, MaxWorkers, 1024
		projection, err := Project(t.Context(), p)
		excessSeconds := projection.Seconds - projection.FloorSeconds
		if err != nil || isObjectBound && excessSeconds < 60 || !isObjectBound && excessSeconds > 15 {
			t.Errorf("StoreMbit %v: expected isObjectBound %v, actual %.0f s above the floor, error %v", storeMbit, isObjectBound, excessSeconds, err)
		}
	}
}

func TestLookupsOutsideThePageCacheReadTheDisks(t *testing.T) {
	p := newTestParameters()
	p.StoreDiskIOPS = 100
	cached, err := Project(t.Context(), p)
	require.NoError(t, err)
	p.StoreMemoryGB = 0
	uncached, err := Project(t.Context(), p)
	require.NoError(t, err)
	if cached.ColdLookupShare != 0 || uncached.ColdLookupShare != 1 {
		t.Errorf("cold shares: expected 0 and 1, actual %v and %v", cached.ColdLookupShare, uncached.ColdLookupShare)
	}
	if uncached.Limit != resources[storeReads] || uncached.Seconds < 2*cached.Seconds {
		t.Fatalf("expected the disks to limit only stores without memory, actual %+v and %+v", cached, uncached)
	}
}

func TestContractsComeFromTheLakeAndNotFromTheMirrors(t *testing.T) {
	p := NewMainnetParameters(MainnetLedgers / 100)
	p.Workers, p.CrashFraction = 8, 0
	projection, err := Project(t.Context(), p)
	require.NoError(t, err)
	expectNear(t, "mirror bytes without buckets", 64e6*225+660_000*headerBytes, projection.MirrorBytes-projection.MirrorBucketBytes, 0.03)
	expectNear(t, "source bytes", 46e6*573, projection.SourceBytes, 0.03)
	expectNear(t, "source requests", 155_426, projection.SourceRequests, 0.03)
	if share := projection.ZoneBytes / projection.StoredBytes; share < 2.0/3 || share > 1 {
		t.Errorf("expected two thirds of the uploads and some lookups between three zones, actual %.2f times the stored bytes", share)
	}
}

func TestRequiredStoresHoldEveryReplicaInEqualZones(t *testing.T) {
	const replicaGB = 0.6 + 300 + (300-84.6)/2
	for _, test := range []struct {
		diskGB, expectedGB   float64
		zones, expectedCount int
	}{
		{1e6, 2 * replicaGB, 1, 2}, {1e6, 2 * replicaGB, 3, 3}, {200, 2 * replicaGB, 1, 6}, {150, 2 * replicaGB, 3, 9},
		{50, 2*replicaGB + 300*35/305.0, 1, 22}, // with index shards
	} {
		p := newTestParameters()
		p.StoreDiskGB, p.Zones = test.diskGB, test.zones
		actual := newCosts(&p).computeStorage()
		if actual.RequiredStores != test.expectedCount || math.Abs(actual.RequiredBytes/1e9-test.expectedGB) > 0.1 {
			t.Errorf("%+v: actual %+v", test, actual)
		}
	}
}

func TestCostChargesEachQuantityAtItsPrice(t *testing.T) {
	p := newTestParameters() // 16 workers of 2 cores, and 16 stores of 16 cores and 2,000 GB
	p.Prices = Prices{WorkerCoreHour: 1, StoreCoreHour: 2, DiskGBMonth: 0.73, MirrorGB: 3, SourceGB: 5, ZoneGB: 7, MillionRequests: 11}
	actual := p.computeCost(&Projection{
		Seconds: 1800, MirrorBytes: 1e9, SourceBytes: 2e9, ZoneBytes: 3e9, MirrorRequests: 1e6, SourceRequests: 3e6,
		Storage: Storage{RequiredStores: 3},
	})
	expected := Cost{Sync: 366, Workers: 16, Stores: 272, Mirrors: 3, Sources: 10, Requests: 44, Zones: 21, Month: 730 * 3 * 34}
	if *actual != expected {
		t.Fatalf("expected %+v, actual %+v", expected, *actual)
	}
}

func TestChainWithFewerSegmentsThanWorkersIsProjected(t *testing.T) {
	projection, err := Project(t.Context(), NewMainnetParameters(200))
	if err != nil || projection.Seconds > 60 {
		t.Fatalf("expected a sync of under a minute, actual %.0f s, error %v", projection.Seconds, err)
	}
}
