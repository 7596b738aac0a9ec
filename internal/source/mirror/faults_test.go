package mirror_test

import (
	"context"
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/mirrorserver"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
	"ledgersync/internal/testutil/bubble"
	"ledgersync/internal/wire/protocol"
)

func startMirror(t testing.TB, options mirrorserver.Options) (*mirrorserver.Server, string) {
	t.Helper()
	handler, err := mirrorserver.New(options)
	require.NoError(t, err)
	server := bubble.StartServer(t, handler)
	t.Cleanup(handler.Close)
	return handler, server.URL
}

// fetchInput fetches the headers and transactions of the checkpoint of anchor.
func fetchInput(ctx context.Context, pool *mirror.Pool, anchor chain.Anchor) ([]chain.Ledger, error) {
	ledgers, _, err := pool.GetHeaders(ctx, mirror.HeaderRequest{Checkpoint: anchor.Ledger, Anchor: &anchor})
	if err != nil {
		return nil, err
	}
	return ledgers, pool.GetTransactions(ctx, ledgers)
}

// fetchCheckpoints fetches the checkpoint files and the first bucket of every anchor concurrently.
func fetchCheckpoints(ctx context.Context, pool *mirror.Pool, anchors []chain.Anchor) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, anchor := range anchors {
		group.Go(func() error {
			ledgers, err := fetchInput(ctx, pool, anchor)
			if err != nil {
				return err
			}
			if err := pool.GetResults(ctx, ledgers); err != nil {
				return err
			}
			data, err := pool.GetState(ctx, &ledgers[len(ledgers)-1])
			if err != nil {
				return err
			}
			state, err := archive.ParseState(data)
			if err != nil {
				return err
			}
			return pool.GetBucket(ctx, state.ListBuckets()[0], func(content io.Reader) error {
				_, err := io.Copy(io.Discard, content)
				return err
			})
		})
	}
	return group.Wait()
}

func TestMirrorFaults(t *testing.T) {
	generated := generatortest.Generate(t, 1023, 1)
	anchors, err := archive.LoadAnchors(generated.TrustedHashesPath, nil)
	require.NoError(t, err)
	start := func(t testing.TB, description scenario.Mirror) (*mirrorserver.Server, string) {
		return startMirror(t, mirrorserver.Options{Directories: []string{generated.ArchiveDirectory}, Mirror: description})
	}

	for _, kind := range slices.DeleteFunc(slices.Clone(scenario.PermanentFaults), scenario.FaultKind.IsHarmless) {
		t.Run(string(kind)+" beside a responsive mirror", func(t *testing.T) {
			t.Parallel()
			bubble.Run(t, func(t *bubble.T) {
				_, faultyURL := start(t, scenario.Mirror{Faults: map[scenario.FaultKind]float64{kind: 1}})
				_, goodURL := start(t, scenario.Mirror{LatencyMilliseconds: 5})
				pool := newPool(t, newConfig(faultyURL, goodURL))
				require.NoError(t, fetchCheckpoints(t.Context(), pool, anchors))
				if kind != scenario.FaultHTML403 && kind != scenario.FaultHTML500 {
					testutil.WaitUntil(t, "a file is rejected", func() bool { return len(pool.GetStats()[0].RejectedFiles) > 0 })
				} else if stats := pool.GetStats()[0]; stats.TransientErrors == 0 || stats.RejectedCount != 0 {
					t.Errorf("expected only transient errors, actual %+v", stats)
				}
			})
		})
	}
	for _, kind := range scenario.PermanentFaults {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			bubble.Run(t, func(t *bubble.T) {
				_, faultyURL := start(t, scenario.Mirror{Faults: map[scenario.FaultKind]float64{kind: 1}})
				if kind.IsHarmless() {
					pool := newPool(t, newConfig(faultyURL))
					require.NoError(t, fetchCheckpoints(t.Context(), pool, anchors))
					if stats := pool.GetStats()[0]; stats.RejectedCount != 0 {
						t.Errorf("expected no rejection, actual %+v", stats)
					}
					return
				}
				// The good mirror waits until the fault has reached the pool, or hedges could win every file first.
				good, _ := start(t, scenario.Mirror{LatencyMilliseconds: 5})
				faultSeen := make(chan struct{})
				pool := newPool(t, newConfig(faultyURL, startServer(t, func(writer http.ResponseWriter, request *http.Request) {
					select {
					case <-faultSeen:
						good.ServeHTTP(writer, request)
					case <-request.Context().Done():
					}
				})))
				result := make(chan error, 1)
				go func() { result <- fetchCheckpoints(t.Context(), pool, anchors) }()
				isTransient := kind == scenario.FaultHTML403 || kind == scenario.FaultHTML500
				testutil.WaitUntil(t, "the fault is recorded", func() bool {
					stats := pool.GetStats()[0]
					return len(stats.RejectedFiles) > 0 || isTransient && stats.TransientErrors > 0
				})
				close(faultSeen)
				require.NoError(t, <-result)
				if stats := pool.GetStats()[0]; isTransient && stats.RejectedCount != 0 {
					t.Errorf("expected only transient errors, actual %+v", stats)
				}
			})
		})
	}

	transientMirrors := map[string]scenario.Mirror{
		"429 with Retry-After":    {MaxConcurrentRequests: 4, LatencyMilliseconds: 5},
		"429 without Retry-After": {MaxConcurrentRequests: 4, LatencyMilliseconds: 5, OmitRetryAfter: true},
		"outage":                  {Outages: []scenario.Outage{{DurationMilliseconds: 1000}}},
	}
	for _, kind := range scenario.RequestFaults {
		if kind != scenario.FaultResetLargeBucket { // TestInterruptedBucketIsResumed has a bucket of that size.
			transientMirrors[string(kind)] = scenario.Mirror{Faults: map[scenario.FaultKind]float64{kind: 0.15}, OmitRetryAfter: true}
		}
	}
	for name, description := range transientMirrors {
		t.Run(name+" on the only mirror", func(t *testing.T) {
			t.Parallel()
			bubble.Run(t, func(t *bubble.T) {
				server, url := start(t, description)
				pool := newPool(t, newConfig(url))
				require.NoError(t, fetchCheckpoints(t.Context(), pool, anchors))
				if stats, faults := pool.GetStats()[0], server.GetCounters().Faults; stats.RejectedCount != 0 || len(faults) == 0 {
					t.Errorf("expected faults and no rejection, actual %v and %+v", faults, stats)
				}
			})
		})
	}

	t.Run("five fast mirrors on another chain", func(t *testing.T) {
		t.Parallel()
		bubble.Run(t, func(t *bubble.T) {
			good, _ := start(t, scenario.Mirror{LatencyMilliseconds: 10})
			// The good mirror answers only once each fork is rejected. Otherwise a hedge can
			// win against a fork's only request, whose file is then rightly never judged.
			forksRejected := make(chan struct{})
			goodURL := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
				select {
				case <-forksRejected:
					good.ServeHTTP(writer, request)
				case <-request.Context().Done():
				}
			})
			urls := []string{goodURL}
			fork := generatortest.Generate(t, 1023, 2)
			for range 5 {
				_, url := startMirror(t, mirrorserver.Options{Directories: []string{fork.ArchiveDirectory}})
				urls = append(urls, url)
			}
			pool := newPool(t, newConfig(urls...))
			result := make(chan error, 1)
			go func() {
				_, _, err := pool.GetHeaders(t.Context(), mirror.HeaderRequest{Checkpoint: anchors[1].Ledger, Anchor: &anchors[1]})
				result <- err
			}()
			testutil.WaitUntil(t, "each fork is rejected", func() bool {
				return !slices.ContainsFunc(pool.GetStats()[1:], func(stats protocol.MirrorStats) bool { return stats.RejectedCount == 0 })
			})
			close(forksRejected)
			require.NoError(t, <-result)
			for range 4 {
				for _, anchor := range anchors {
					_, _, err := pool.GetHeaders(t.Context(), mirror.HeaderRequest{Checkpoint: anchor.Ledger, Anchor: &anchor})
					require.NoError(t, err)
				}
			}
			for _, stats := range pool.GetStats()[1:] {
				if stats.Requests > 16 || stats.RejectedCount == 0 {
					t.Errorf("expected a demoted mirror with rejected files, actual %d requests and %d files", stats.Requests, stats.RejectedCount)
				}
			}
			_, actual, err := newPool(
				t,
				newConfig(urls[1], goodURL),
			).GetHeaders(
				t.Context(),
				mirror.HeaderRequest{Checkpoint: 63, AvoidMirrors: urls[1:]},
			)
			if err != nil || actual != goodURL {
				t.Errorf("expected headers from %s, actual %s, %v", goodURL, actual, err)
			}
		})
	})

	t.Run("no mirror is complete", func(t *testing.T) {
		t.Parallel()
		bubble.Run(t, func(t *bubble.T) {
			_, firstURL := start(t, scenario.Mirror{MissingShard: []int{0, 2}})
			_, secondURL := start(t, scenario.Mirror{MissingShard: []int{1, 2}})
			require.NoError(t, fetchCheckpoints(t.Context(), newPool(t, newConfig(firstURL, secondURL)), anchors))
		})
	})

	t.Run("no good copy until repair", func(t *testing.T) {
		t.Parallel()
		bubble.Run(t, func(t *bubble.T) {
			path := archive.GetCheckpointPath(archive.CategoryTransactions, 127)
			server, url := startMirror(t, mirrorserver.Options{Directories: []string{generated.ArchiveDirectory}, NoGoodCopy: []string{path}})
			pool := newPool(t, newConfig(url, t.TempDir()))
			_, err := fetchInput(t.Context(), pool, anchors[1])
			if failure := requireNoGoodCopy(
				t,
				err,
				protocol.AnswerInvalid,
				protocol.AnswerMissing,
			); failure.Path != path ||
				failure.Range != (chain.Range{First: 64, Last: 127}) {
				t.Errorf("expected %s and ledgers 64..127, actual %+v", path, failure)
			}
			server.Repair()
			_, err = fetchInput(t.Context(), pool, anchors[1])
			require.NoError(t, err)
		})
	})

	t.Run("lag is not held against a mirror", func(t *testing.T) {
		t.Parallel()
		bubble.Run(t, func(t *bubble.T) {
			_, url := start(t, scenario.Mirror{LagCheckpoints: 4})
			pool := newPool(t, newConfig(url))
			require.NoError(t, pool.GetRootStates(t.Context(), true)[0].Err)
			for _, anchor := range slices.Backward(anchors[len(anchors)-4:]) {
				_, err := fetchInput(t.Context(), pool, anchor)
				requireNoGoodCopy(t, err, protocol.AnswerMissing)
			}
			if stats := pool.GetStats()[0]; stats.RejectedCount != 0 {
				t.Errorf("expected no rejection, actual %+v", stats)
			}
		})
	})
}

func TestUnprovenAnchorIsNotHeldAgainstAMirror(t *testing.T) {
	pool := newPool(t, newConfig(generatortest.Generate(t, 63, 0).ArchiveDirectory))
	_, _, err := pool.GetHeaders(t.Context(), mirror.HeaderRequest{Checkpoint: 63, Anchor: &chain.Anchor{Ledger: 63}, IsUnproven: true})
	requireNoGoodCopy(t, err, protocol.AnswerInvalid)
	if stats := pool.GetStats()[0]; stats.RejectedCount != 0 {
		t.Errorf("expected no rejection, actual %+v", stats)
	}
}
