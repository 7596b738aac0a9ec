package datalake_test

import (
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
)

func TestFailoverOfEverySecondBatchLeavesOneChangeOfSource(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	var firstHost string
	servedFiles := map[string]bool{} // by the other host
	serveLake := func() string {
		files := http.FileServer(http.Dir(writeLake(t, 1, nil)))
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
	requireNoError(t, openSource(t, nil, serveLake(), serveLake()).GetMeta(t.Context(), ledgers))
	mutex.Lock()
	defer mutex.Unlock()
	const maxHedgedCount = 16 // A hedge may cancel a request before it arrives.
	if len(servedFiles) < len(ledgers)-maxHedgedCount {
		t.Errorf("expected the second source to be asked for ledgers 65..127, actual %d of them", len(servedFiles))
	}
}

func TestSingleFailoverIsRefetchedFromTheMainSource(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	var failedHost string
	var isRefetched bool
	serveLake := func() string {
		files := http.FileServer(http.Dir(writeLake(t, 1, nil)))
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
	source := openSource(t, nil, serveLake(), serveLake())
	// Hedges on a busy machine may make the other host the main source of an attempt.
	for range 5 {
		requireNoError(t, source.GetMeta(t.Context(), slices.Clone(getLedgers()[63:127])))
		mutex.Lock()
		isDone := isRefetched
		failedHost = ""
		mutex.Unlock()
		if isDone {
			return
		}
	}
	t.Error("expected a second request for ledger 70 to the source that failed it")
}
