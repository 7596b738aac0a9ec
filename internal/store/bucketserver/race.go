package bucketserver

import (
	"context"
	"net/http"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/bucketcache"
	"ledgersync/internal/store/storehttp"
	"ledgersync/internal/wire/storeclient"
)

// peerBucket implements bucketcache.Rival.
type peerBucket struct {
	client *storeclient.Client
	route  storeclient.BucketRoute
	hash   chain.Hash
}

func (p peerBucket) Load(ctx context.Context, urgency bucketcache.Urgency) error {
	p.route.IsBackground, p.route.IsScanned = urgency == bucketcache.UrgencyBackground, urgency == bucketcache.UrgencyScan
	return p.client.RaceBucket(ctx, p.route, p.hash)
}

func (p peerBucket) GetLoadedBytes(ctx context.Context) (int64, error) {
	return p.client.FetchBucketProgress(ctx, p.route.Address, p.hash)
}

func (p peerBucket) GetLoadRate(ctx context.Context) (int64, error) {
	return p.client.FetchLoadRate(ctx, p.route.Address, p.hash)
}

// findRival returns the bucket at the peer that request names, or nil if request allows no race.
func (s *Server) findRival(request *http.Request, hash chain.Hash) bucketcache.Rival {
	parameters := request.URL.Query()
	route := storeclient.BucketRoute{Address: parameters.Get(storeclient.PeerParameter)}
	if route.Address == "" {
		return nil
	}
	if !parameters.Has(storeclient.RaceParameter) {
		return nil
	}
	route.CommitCheckpoint = parseRank(request).Checkpoint
	route.IsUnproven = parameters.Has(storeclient.UnprovenParameter)
	return peerBucket{s.options.Client, route, hash}
}

// handleBucketRace answers storeclient.Client.RaceBucket.
func (s *Server) handleBucketRace(response http.ResponseWriter, request *http.Request) error {
	hash, err := parseBucketHash(request)
	if err != nil {
		return err
	}
	keepAlive := storehttp.StartKeepAlive(response) // The sender watches the progress.
	defer keepAlive.Stop()
	// A merge might wait for inputs from the slow store.
	fetch := s.newFetchWithMerge(request, 0)
	return s.Cache.LoadTentatively(bucketcache.WithRank(request.Context(), parseRank(request)), hash, fetch)
}
