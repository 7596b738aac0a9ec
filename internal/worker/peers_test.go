package worker

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
)

// startPeer returns the source of a worker that has no session and serves its buckets.
func (f *fixture) startPeer(stores []protocol.StoreInfo) *source {
	options := f.options
	var err error
	options.Listener, err = net.Listen("tcp", "127.0.0.1:0")
	requireNoError(f.t, err)
	options.Directory, options.Address = f.t.TempDir(), options.Listener.Addr().String()
	w, err := newWorker(options, newMemoryPlan(MinMemoryBytes), vfs.OS{})
	requireNoError(f.t, err)
	w.stores, w.hasOtherHosts = stores, true
	w.leaseGroup.Go(func() { w.sharer.serve(f.t.Context()) })
	f.t.Cleanup(w.leaseGroup.Wait)
	return &source{worker: w}
}

func TestWorkersPassBucketsOnAndFallBackToTheStore(t *testing.T) {
	f := newFixture(t, 63)
	expected := bytes.Repeat([]byte("bucket"), storeclient.PieceBytes/4)
	var redirectAddress atomic.Value
	var sentCount atomic.Int32
	redirectAddress.Store("")
	stores := []protocol.StoreInfo{{Connected: true, Member: protocol.Member{Address: f.serve(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		offset, _ := strconv.Atoi(request.URL.Query().Get("offset"))
		switch address := redirectAddress.Load().(string); {
		case offset == storeclient.CompleteOffset:
		case address != "" && request.URL.Query().Get("failed") == "false":
			http.Redirect(response, request, "https://"+address+request.URL.RequestURI(), http.StatusTemporaryRedirect)
		default:
			sentCount.Add(1)
			_, _ = response.Write(expected[offset:min(offset+storeclient.PieceBytes, len(expected))])
		}
	}))}}}
	fetchBucket := func(situation string, peer *source, expectedSentCount int32) {
		t.Helper()
		var actual []byte
		requireNoError(t, peer.fetchFromCluster(t.Context(), chain.Hash{1}, func(content io.Reader) (err error) {
			actual, err = io.ReadAll(content)
			return err
		}))
		requireEqual(t, "content "+situation, true, bytes.Equal(expected, actual))
		requireEqual(t, "pieces from the store "+situation, expectedSentCount, sentCount.Load())
		redirectAddress.Store(peer.worker.options.Address)
	}
	fetchBucket("for the first worker", f.startPeer(stores), 2)
	fetchBucket("for the second", f.startPeer(stores), 2)
	third := f.startPeer(stores)
	fetchBucket("for the third", third, 2)
	third.worker.sharer.cache.Purge()
	fetchBucket("after the third has dropped it", f.startPeer(stores), 4)
}
