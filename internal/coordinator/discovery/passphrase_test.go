package discovery

import (
	"errors"
	"net/http"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
	"ledgersync/internal/testutil/bubble"
	"ledgersync/internal/wire/protocol"
)

// newTestFinder returns a finder that trusts only the tip of source, and has one mirror.
func newTestFinder(t testing.TB, source *generatortest.Chain, handler http.HandlerFunc) *passphraseFinder {
	server := bubble.StartServer(t, handler)
	settings := protocol.NodeSettings{Mirrors: []protocol.MirrorConfig{{URL: server.URL}}, TransientTimeout: 5 * time.Minute}
	pool, err := mirror.NewPool(mirror.Config{Mirrors: settings.Mirrors, TransientTimeout: settings.TransientTimeout})
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	options := Options{Pool: pool, TrustedHashes: []chain.Anchor{{Ledger: 1023, Hash: source.Manifest.TipHash}}}
	return newPassphraseFinder(options, Input{Settings: settings})
}

func TestPassphraseIsProvenByAnAnchoredLedger(t *testing.T) {
	t.Parallel()
	source, other := generatortest.Generate(t, 1023, 1), generatortest.Generate(t, 63, 1)
	for name, test := range map[string]struct {
		// foreignPath selects the files of the other network, and missingPath those that are absent.
		foreignPath, missingPath string
		isFound                  bool
	}{
		"false genesis":                        {"0000003f", "none", true},
		"no results":                           {"none", "/results/", true},
		"false genesis and no results":         {"0000003f", "/results/", true},
		"false genesis and only headers":       {"0000003f", "/results/|/transactions/", false},
		"false candidates and no results":      {"0000003f|well-known", "/results/", false},
		"no results and a missing header file": {"none", "/results/|ledger-000001ff", true},
		"false genesis and no anchored file":   {"0000003f", archive.GetCheckpointPath(archive.CategoryLedger, 1023), false},
	} {
		t.Run(name, func(t *testing.T) {
			finder := newTestFinder(t, source, func(writer http.ResponseWriter, request *http.Request) {
				switch path := request.URL.Path; {
				case regexp.MustCompile(test.missingPath).MatchString(path):
					http.NotFound(writer, request)
				case regexp.MustCompile(test.foreignPath).MatchString(path):
					http.ServeFile(writer, request, filepath.Join(other.ArchiveDirectory, path))
				default:
					http.ServeFile(writer, request, filepath.Join(source.ArchiveDirectory, path))
				}
			})
			finder.runAttempt(t.Context())
			search := finder.search
			if expected := source.Manifest.Passphrase; test.isFound && search.passphrase != expected {
				t.Fatalf("passphrase: expected %q, actual %q, %v", expected, search.passphrase, search.Err)
			}
			if !test.isFound && (search.passphrase != "" || search.Block == nil || !errors.As(search.Err, new(*mirror.NoGoodCopyError))) {
				t.Fatalf("expected a halt at a header file, actual %q, %v", search.passphrase, search.Err)
			}
		})
	}
}

func TestPassphraseSearchHonorsRetryAfter(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 1023, 1)
	bubble.Run(t, func(t *bubble.T) {
		var requestCount atomic.Int32
		finder := newTestFinder(t, source, func(writer http.ResponseWriter, _ *http.Request) {
			requestCount.Add(1)
			writer.Header().Set("Retry-After", "600")
			writer.WriteHeader(http.StatusTooManyRequests)
		})
		for range 3 {
			finder.runAttempt(t.Context())
		}
		if count := requestCount.Load(); count != 1 {
			t.Fatalf("requests: expected 1, actual %d", count)
		}
	})
}

func TestThrottledStateFilesHaltThePassphraseSearch(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 1023, 1)
	var isAvailable atomic.Bool
	finder := newTestFinder(t, source, func(writer http.ResponseWriter, request *http.Request) {
		if filepath.Ext(request.URL.Path) == ".json" && !isAvailable.Load() {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		http.ServeFile(writer, request, filepath.Join(source.ArchiveDirectory, request.URL.Path))
	})
	finder.search.Since = time.Now().Add(-finder.input.Settings.TransientTimeout)
	finder.runAttempt(t.Context())
	if search := finder.search; search.IsFinal || search.Block == nil || !search.Block.File.HasAnswer(protocol.AnswerTransient) {
		t.Fatalf("expected a halt with a transient answer and isFinal=false, actual %+v", search)
	}
	isAvailable.Store(true)
	testutil.WaitUntil(t, "the search finds the passphrase", func() bool {
		return finder.runAttempt(t.Context()) && finder.search.passphrase == source.Manifest.Passphrase
	})
}

func TestTransientErrorsOfARecordFileAreRetriedWithinAnAttempt(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 1023, 1)
	bubble.Run(t, func(t *bubble.T) {
		var requestedPaths sync.Map
		finder := newTestFinder(t, source, func(writer http.ResponseWriter, request *http.Request) {
			_, isRepeated := requestedPaths.LoadOrStore(request.URL.Path, true)
			if !isRepeated && regexp.MustCompile("/results/|/transactions/").MatchString(request.URL.Path) {
				writer.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			http.ServeFile(writer, request, filepath.Join(source.ArchiveDirectory, request.URL.Path))
		})
		finder.runAttempt(t.Context())
		if proof := finder.prover.proof; finder.search.passphrase != source.Manifest.Passphrase || proof == nil || proof.ledger < 960 {
			t.Fatalf("expected the passphrase from the last checkpoint, actual %+v and the proof %+v", finder.search, proof)
		}
	})
}
