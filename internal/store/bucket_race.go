package store

import (
	"context"
	"fmt"
	"net/http"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/bucketcache"
	"ledgersync/internal/wire/storeclient"
	"ledgersync/internal/wire/transport"
)

// peerBucket implements bucketcache.Rival.
type peerBucket struct {
	client *storeclient.Client
	route  storeclient.BucketRoute
	hash   chain.Hash
}

func (p peerBucket) Load(ctx context.Context, isBackground bool) error {
	p.route.IsBackground = isBackground
	return p.client.RaceBucket(ctx, p.route, p.hash)
}

func (p peerBucket) GetLoadedBytes(ctx context.Context) (int64, error) {
	return p.client.FetchBucketProgress(ctx, p.route.Address, p.hash)
}

func (p peerBucket) GetLoadRate(ctx context.Context) (int64, error) {
	return p.client.FetchLoadRate(ctx, p.route.Address, p.hash)
}

// findRival returns the bucket at the peer that request names, or nil if request allows no race.
func (s *server) findRival(request *http.Request, hash chain.Hash) bucketcache.Rival {
	parameters := request.URL.Query()
	route := storeclient.BucketRoute{Address: parameters.Get(storeclient.PeerParameter)}
	if route.Address == "" || !parameters.Has(storeclient.RaceParameter) {
		return nil
	}
	route.CommitCheckpoint, route.IsUnproven = parseRank(request).Checkpoint, parameters.Has(storeclient.UnprovenParameter)
	return peerBucket{s.client, route, hash}
}

// handleBucketRace answers storeclient.Client.RaceBucket.
func (s *server) handleBucketRace(response http.ResponseWriter, request *http.Request) error {
	hash, err := chain.ParseHash(request.PathValue("hash"))
	if err != nil {
		return fmt.Errorf("%w: %w", storeclient.ErrNotFound, err)
	}
	keepAlive := transport.StartKeepAlive(response, func() bool { return true }) // The sender watches the progress.
	defer keepAlive.Stop()
	// A merge might wait for inputs from the slow store.
	fetch := s.newFetchWithMerge(request, 0)
	return s.bucketCache.LoadTentatively(bucketcache.WithRank(request.Context(), parseRank(request)), hash, fetch)
}
