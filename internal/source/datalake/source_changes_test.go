package datalake_test

import (
	"errors"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/testutil/bubble"
)

func TestFailoverOfEverySecondBatchLeavesOneChangeOfSource(t *testing.T) {
	t.Parallel()
	files := http.FileServer(http.Dir(writeUncompressedLake(t)))
	bubble.Run(t, func(t *bubble.T) {
		var mutex sync.Mutex
		var firstHost string
		servedFiles := map[string]bool{} // by the other host
		serveLake := func() string {
			return startServer(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				mutex.Lock()
				defer mutex.Unlock()
				if name, _, isBatch := strings.Cut(path.Base(request.URL.Path), ".xdr."); isBatch {
					if firstHost == "" {
						firstHost = request.Host
					}
					isFirstHost, isOdd := request.Host == firstHost, name[len(name)-1]%2 == 1
					if isFirstHost && isOdd || !isFirstHost && strings.HasSuffix(name, "--64") {
						http.NotFound(response, request)
						return
					}
					if !isFirstHost {
						servedFiles[name] = true
					}
				}
				files.ServeHTTP(response, request)
			}))
		}
		ledgers := slices.Clone(getLedgers()[63:127])
		require.NoError(t, openSource(t, nil, serveLake(), serveLake()).GetMeta(t.Context(), ledgers))
		mutex.Lock()
		defer mutex.Unlock()
		const maxHedgedCount = 16 // A hedge may cancel a request before it arrives.
		if len(servedFiles) < len(ledgers)-maxHedgedCount {
			t.Errorf("expected the second source to be asked for ledgers 65..127, actual %d of them", len(servedFiles))
		}
	})
}

func TestSingleFailoverIsRefetchedFromTheMainSource(t *testing.T) {
	t.Parallel()
	files := http.FileServer(http.Dir(writeUncompressedLake(t)))
	bubble.Run(t, func(t *bubble.T) {
		var mutex sync.Mutex
		var failedHost string
		var isRefetched bool
		serveLake := func() string {
			return startServer(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				mutex.Lock()
				defer mutex.Unlock()
				if strings.Contains(request.URL.Path, "--70.xdr.") {
					if failedHost == "" {
						failedHost = request.Host
						_, _ = response.Write([]byte("<html>")) // It is invalid, so the same fetch does not ask this host again.
						return
					}
					isRefetched = isRefetched || request.Host == failedHost
				}
				files.ServeHTTP(response, request)
			}))
		}
		require.NoError(t, openSource(t, nil, serveLake(), serveLake()).GetMeta(t.Context(), slices.Clone(getLedgers()[63:127])))
		mutex.Lock()
		defer mutex.Unlock()
		if !isRefetched {
			t.Error("expected a second request for ledger 70 to the source that failed it")
		}
	})
}

// writeUncompressedLake writes a lake that a bubble can read. The decoders of package sep54 are shared with the tests outside it.
func writeUncompressedLake(t *testing.T) string {
	directory := writeLake(t, 1, nil)
	paths, err := filepath.Glob(filepath.Join(directory, "*", "*.xdr.zst*"))
	require.NoError(t, err)
	decoder, err := zstd.NewReader(nil)
	require.NoError(t, err)
	defer decoder.Close()
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		content, err = decoder.DecodeAll(content, nil)
		require.NoError(t, errors.Join(err, os.WriteFile(path, content, 0o600)))
	}
	return directory
}

func TestOneBatchFromASlowSourceDoesNotMoveItsCheckpointThere(t *testing.T) {
	t.Parallel()
	files := http.FileServer(http.Dir(writeUncompressedLake(t)))
	bubble.Run(t, func(t *bubble.T) {
		var slowCount atomic.Int32
		source := openSource(t, nil, startServer(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			time.Sleep(20 * time.Millisecond)
			if strings.Contains(request.URL.Path, "--64.xdr.") {
				http.NotFound(response, request)
				return
			}
			files.ServeHTTP(response, request)
		})), startServer(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			slowCount.Add(1)
			time.Sleep(500 * time.Millisecond)
			files.ServeHTTP(response, request)
		})))
		require.NoError(t, source.GetMeta(t.Context(), slices.Clone(getLedgers()[:63])))
		slowCount.Store(0)
		require.NoError(t, source.GetMeta(t.Context(), slices.Clone(getLedgers()[63:127])))
		if actual := slowCount.Load(); actual > 16 { // It includes the search for the layout.
			t.Errorf("requests to the slow source for a checkpoint of 64 objects: expected at most 16, actual %d", actual)
		}
	})
}

func TestFailedRefetchDoesNotMoveACheckpointToASlowSource(t *testing.T) {
	t.Parallel()
	files := http.FileServer(http.Dir(writeUncompressedLake(t)))
	bubble.Run(t, func(t *bubble.T) {
		var slowCount, failureCount atomic.Int32
		source := openSource(t, nil, startServer(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			time.Sleep(2 * time.Millisecond)
			// The first fetch and the first refetch fail. Each has two requests: one for the path style, and one for the object.
			if strings.Contains(request.URL.Path, "--70.xdr.") && failureCount.Add(1) <= 4 {
				_, _ = response.Write([]byte("<html>"))
				return
			}
			files.ServeHTTP(response, request)
		})), startServer(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			slowCount.Add(1)
			time.Sleep(60 * time.Millisecond)                   // No hedge relieves it.
			if strings.Contains(request.URL.Path, "--2.xdr.") { // The fast source must serve the first checkpoint, to be measured.
				http.NotFound(response, request)
				return
			}
			files.ServeHTTP(response, request)
		})))
		require.NoError(t, source.GetMeta(t.Context(), slices.Clone(getLedgers()[:63])))
		slowCount.Store(0)
		require.NoError(t, source.GetMeta(t.Context(), slices.Clone(getLedgers()[63:127])))
		if actual := slowCount.Load(); actual > 32 {
			t.Errorf("requests to the slow source for a checkpoint of 64 objects: expected at most 32, actual %d", actual)
		}
	})
}

func TestGapCostsTheShorterSideOfOneCheckpoint(t *testing.T) {
	t.Parallel()
	files := http.FileServer(http.Dir(writeUncompressedLake(t)))
	bubble.Run(t, func(t *bubble.T) {
		var gapLakeCount, otherCount atomic.Int32
		serveLake := func(requestCount *atomic.Int32, delay time.Duration, missingName string) string {
			return startServer(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				requestCount.Add(1)
				if time.Sleep(delay); strings.Contains(request.URL.Path, missingName) {
					http.NotFound(response, request)
					return
				}
				files.ServeHTTP(response, request)
			}))
		}
		// The first checkpoint must begin at the faster lake, which lacks ledger 10.
		gapLakeURL := serveLake(&gapLakeCount, 4*time.Millisecond, "--10.xdr.")
		source := openSource(t, nil, gapLakeURL, serveLake(&otherCount, 6*time.Millisecond, "--2.xdr."))
		require.NoError(t, source.GetMeta(t.Context(), slices.Clone(getLedgers()[:63])))
		if actual := otherCount.Load(); actual > 32 {
			t.Errorf("requests to the other lake for a gap at ledger 10 of 63: expected at most 32, actual %d", actual)
		}
		gapLakeCount.Store(0)
		require.NoError(t, source.GetMeta(t.Context(), slices.Clone(getLedgers()[63:127])))
		if actual := gapLakeCount.Load(); actual != 0 {
			t.Errorf("requests to the lake with the gap for the next checkpoint: expected 0, actual %d", actual)
		}
	})
}

func TestCheckpointLeavesASourceWithLittleBandwidth(t *testing.T) {
	t.Parallel()
	files := http.FileServer(http.Dir(writeUncompressedLake(t)))
	bubble.Run(t, func(t *bubble.T) {
		const transferTime = 60 * time.Millisecond
		var link wait.Mutex
		source := openSource(t, nil, startServer(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			if time.Sleep(40 * time.Millisecond); strings.Contains(request.URL.Path, "--64.xdr.") {
				http.NotFound(response, request)
				return
			}
			files.ServeHTTP(response, request)
		})), startServer(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			link.Lock()
			defer link.Unlock()
			if wait.Sleep(request.Context(), transferTime); strings.Contains(request.URL.Path, "--2.xdr.") {
				http.NotFound(response, request)
				return
			}
			files.ServeHTTP(response, request)
		})))
		require.NoError(t, source.GetMeta(t.Context(), slices.Clone(getLedgers()[:63])))
		startTime := time.Now()
		require.NoError(t, source.GetMeta(t.Context(), slices.Clone(getLedgers()[63:127])))
		require.Less(t, time.Since(startTime), 32*transferTime, "time for 64 objects")
	})
}
