package mirror_test

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/mirrorserver"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// listBenchmarkMirrors returns the six faulty mirrors of the standard scenario, the first five with a cap.
func listBenchmarkMirrors(megabitsPerSecond float64) []scenario.Mirror {
	type faults = map[scenario.FaultKind]float64
	mirrors := []scenario.Mirror{
		{LatencyMilliseconds: 5},
		{LatencyMilliseconds: 20, Faults: faults{"truncated": 0.01, "empty": 0.002, "recompressed": 0.05}},
		{LatencyMilliseconds: 10, Faults: faults{"tampered": 0.005, "wrong_checkpoint": 0.002, "bit_flip": 0.005}},
		{LatencyMilliseconds: 30, LagCheckpoints: 20, Faults: faults{"missing": 0.02, "html_200": 0.005}},
		{LatencyMilliseconds: 10, Faults: faults{"http_429": 0.03, "http_503": 0.02, "reset": 0.01}},
		{LatencyMilliseconds: 150, MegabitsPerSecond: 10, Faults: faults{"stall": 0.01, "trickle": 0.01}},
	}
	for index := range 5 {
		mirrors[index].MegabitsPerSecond = megabitsPerSecond
	}
	return mirrors
}

// BenchmarkPools fetches the headers and transactions of a chain with independent pools, as workers do.
func BenchmarkPools(b *testing.B) {
	generated := generatortest.Generate(b, 100_031, 8)
	anchors, err := archive.LoadAnchors(generated.TrustedHashesPath, nil)
	require.NoError(b, err)
	var neededBytes float64
	for _, anchor := range anchors {
		for _, category := range []archive.Category{archive.CategoryLedger, archive.CategoryTransactions} {
			info, err := os.Stat(filepath.Join(generated.ArchiveDirectory, archive.GetCheckpointPath(category, anchor.Ledger)))
			require.NoError(b, err)
			neededBytes += float64(info.Size())
		}
	}
	stalling := scenario.Mirror{LatencyMilliseconds: 5, Faults: map[scenario.FaultKind]float64{"stall": 0.01, "trickle": 0.01, "silence": 0.01}}
	for _, benchmark := range []struct {
		name             string
		mirrors          []scenario.Mirror
		poolCount, depth int
	}{
		{"mirror-bound/depth=4", listBenchmarkMirrors(20), 30, 4},
		{"mirror-bound/depth=16", listBenchmarkMirrors(20), 30, 16},
		{"standard", listBenchmarkMirrors(0), 30, 4},
		{"stalls", []scenario.Mirror{stalling, stalling}, 4, 8},
		{"retry-after", []scenario.Mirror{{LatencyMilliseconds: 5, MaxConcurrentRequests: 4}}, 3, 8},
		{"429", []scenario.Mirror{{LatencyMilliseconds: 5, MaxConcurrentRequests: 4, OmitRetryAfter: true}}, 8, 8},
	} {
		b.Run(benchmark.name, func(b *testing.B) {
			var servers []*mirrorserver.Server
			var urls []string
			var capacityBytesPerSecond float64
			for index, description := range benchmark.mirrors {
				server, url := startMirror(b, mirrorserver.Options{Directories: []string{generated.ArchiveDirectory}, Index: index, Mirror: description})
				servers, urls = append(servers, server), append(urls, url)
				capacityBytesPerSecond += description.MegabitsPerSecond * 1e6 / 8
			}
			var durations []time.Duration
			for b.Loop() {
				durations = fetchWithPools(b, newConfig(urls...), anchors, benchmark.poolCount, benchmark.depth)
			}
			var fetchedBytes, requestCount int64
			for _, server := range servers {
				fetchedBytes, requestCount = fetchedBytes+server.GetCounters().BodyBytes, requestCount+server.GetCounters().Requests
			}
			slices.Sort(durations)
			b.ReportMetric(float64(fetchedBytes)/neededBytes/float64(b.N), "fetched/needed")
			b.ReportMetric(float64(requestCount)/float64(2*len(anchors)*b.N), "requests/file")
			b.ReportMetric(durations[len(durations)*99/100].Seconds(), "p99-s")
			b.ReportMetric(durations[len(durations)-1].Seconds(), "max-s")
			if benchmark.mirrors[0].MegabitsPerSecond > 0 {
				b.ReportMetric(b.Elapsed().Seconds()/float64(b.N)/(neededBytes/capacityBytesPerSecond), "time/floor")
			}
		})
	}
}

// fetchWithPools returns the duration of each checkpoint. The pools take checkpoints from one queue, depth at a time.
func fetchWithPools(b *testing.B, config mirror.Config, anchors []chain.Anchor, poolCount, depth int) (durations []time.Duration) {
	queue := make(chan chain.Anchor, len(anchors))
	for _, anchor := range anchors {
		queue <- anchor
	}
	close(queue)
	var mutex sync.Mutex
	var group errgroup.Group
	for range poolCount {
		pool := newPool(b, config)
		for range depth {
			group.Go(func() error {
				for anchor := range queue {
					start := time.Now()
					if _, err := fetchInput(b.Context(), pool, anchor); err != nil {
						return err
					}
					mutex.Lock()
					durations = append(durations, time.Since(start))
					mutex.Unlock()
				}
				return nil
			})
		}
	}
	require.NoError(b, group.Wait())
	return durations
}
