package worker

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/testutil/bubble"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
	"ledgersync/internal/wire/transport"
)

// The source of raceFixture loads and encodes an object of 4 GB in 80 s.
const (
	racedObjectBytes     = 4e9
	sourceBytesPerSecond = 50e6
	sourceLoadTime       = racedObjectBytes / sourceBytesPerSecond * time.Second
)

// raceFixture is stores that model the progress of one object. They are named by their rank, and store 0 is the source.
type raceFixture struct {
	lease        *lease
	startTime    time.Time
	ranks        map[string]int // by store name
	releaseCount atomic.Int32

	mutex sync.Mutex
	// copyStartTimes holds the running or finished copies, and isAsked every store that has had one, by rank.
	copyStartTimes map[int]time.Time
	isAsked        map[int]bool
}

// newRaceFixture returns a store for each of bytesPerSecond, the rate of its copy. zones, unless empty, has a letter for each.
func newRaceFixture(t *bubble.T, bytesPerSecond []float64, zones string) *raceFixture {
	credentials, err := transport.DeriveCredentials(transport.GenerateSecret())
	require.NoError(t, err)
	options := Options{Name: "worker-0", Directory: t.TempDir(), Credentials: credentials.WithDialer(t.Dial), Coordinators: []string{"x:1"}}
	w, err := newWorker(options, newMemoryPlan(MinMemoryBytes, 1), vfs.OS{})
	require.NoError(t, err)
	t.Cleanup(w.leaseGroup.Wait)
	f := &raceFixture{startTime: time.Now(), ranks: map[string]int{}, copyStartTimes: map[int]time.Time{}, isAsked: map[int]bool{}}
	f.lease = &lease{worker: w, node: &node{identity: protocol.Identity{SegmentSize: testSegmentSize}}, ctx: t.Context()}
	w.replicaCount = 2
	for index := range bytesPerSecond {
		w.stores = append(w.stores, protocol.StoreInfo{Member: protocol.Member{Name: fmt.Sprint(index)}, Connected: true, Writable: true})
	}
	for rank, member := range protocol.RankStores(w.stores, 0) {
		f.ranks[member.Name] = rank
	}
	for index := range w.stores {
		store, listener := &w.stores[index], t.Listen()
		rank := f.ranks[store.Name]
		if store.Address = listener.Addr().String(); zones != "" {
			store.Zone = zones[rank : rank+1]
		}
		go func() {
			_ = transport.Serve(t.Context(), listener, credentials, f.newHandler(rank, bytesPerSecond[rank]))
		}()
	}
	return f
}

func (f *raceFixture) newHandler(rank int, bytesPerSecond float64) http.HandlerFunc {
	getProgress := func() int64 {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		available := min(time.Since(f.startTime).Seconds()*sourceBytesPerSecond, racedObjectBytes)
		if startTime, isCopying := f.copyStartTimes[rank]; rank > 0 && isCopying {
			return int64(min(available, time.Since(startTime).Seconds()*bytesPerSecond))
		} else if rank > 0 {
			return 0
		}
		return int64(available)
	}
	return func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			_, _ = fmt.Fprint(response, getProgress())
			return
		}
		if strings.HasSuffix(request.URL.Path, storeclient.ReleaseSuffix) {
			f.releaseCount.Add(1)
			return
		}
		_, _ = io.Copy(io.Discard, request.Body)
		f.mutex.Lock()
		f.copyStartTimes[rank] = time.Now()
		f.isAsked[rank] = true
		f.mutex.Unlock()
		for ; getProgress() < racedObjectBytes; time.Sleep(transport.KeepAliveInterval) {
			if request.Context().Err() != nil {
				f.mutex.Lock()
				defer f.mutex.Unlock()
				delete(f.copyStartTimes, rank)
				return
			}
			response.WriteHeader(http.StatusProcessing)
		}
		if strings.HasPrefix(request.URL.Path, storeclient.ObjectsPath) {
			_, _ = fmt.Fprint(response, getProgress())
			return
		}
		_ = segment.EncodeWrites(response, func(reply io.Writer) error {
			_, err := reply.Write(storeclient.AppendAnswerHeader(nil, chain.Hash{}, 2*racedObjectBytes))
			return err
		})
	}
}

func TestLaggingCopyOfAnObjectIsReplacedByAFasterOne(t *testing.T) {
	const slow, fast = 20e6, 120e6
	const slowCopyTime = racedObjectBytes / slow * time.Second
	for name, test := range map[string]struct {
		bytesPerSecond []float64
		zones          string
		// expectedRanks are the holders, and maxRivalCount bounds the copies to other stores than the first two.
		expectedRanks []int
		maxRivalCount int
		maxDuration   time.Duration
	}{
		"no lag":                         {[]float64{0, fast, fast}, "", []int{0, 1}, 0, sourceLoadTime},
		"slow partner":                   {[]float64{0, slow, fast, fast}, "", []int{0, 2}, 1, sourceLoadTime},
		"slow partner and first rival":   {[]float64{0, slow, slow, fast}, "", []int{0, 3}, 2, sourceLoadTime},
		"fast store in the source zone":  {[]float64{0, slow, fast, fast}, "abab", []int{0, 3}, 1, sourceLoadTime},
		"only the source zone is fast":   {[]float64{0, slow, fast}, "aba", []int{0, 1}, 0, slowCopyTime},
		"every store is as slow as that": {append([]float64{0}, slices.Repeat([]float64{slow}, 15)...), "", []int{0, 1}, 6, slowCopyTime},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, func(t *bubble.T) {
				f, bucket := newRaceFixture(t, test.bytesPerSecond, test.zones), &remoteBucket{}
				bucket.holder.state.address = protocol.RankStores(f.lease.worker.stores, 0)[0].Address
				bucket.startObjectPreparation(f.lease)
				<-bucket.preparation.Load().done
				if duration := time.Since(f.startTime); duration > test.maxDuration+2*time.Second {
					t.Errorf("expected the replicas within %v, actual %v", test.maxDuration, duration)
				}
				_, err := bucket.query(f.lease.ctx, f.lease, new(lookupRound), nil) // The writer of the segment waits for the size.
				require.NoError(t, err)
				u := &replicaUpload{lease: f.lease, preferred: waitForObjects(t.Context(), []*remoteBucket{bucket})}
				var ranks []int
				for _, store := range u.chooseStores(t.Context(), u.listGroups) {
					ranks = append(ranks, f.ranks[store.Name])
				}
				requireEqual(t, "stores of the segment", fmt.Sprint(test.expectedRanks), fmt.Sprint(ranks))
				f.lease.worker.leaseGroup.Wait()
				requireEqual(t, "the partner's copy is released", ranks[1] != 1, f.releaseCount.Load() == 1)
				f.mutex.Lock()
				defer f.mutex.Unlock()
				if rivalCount := len(f.isAsked) - 2; rivalCount > test.maxRivalCount {
					t.Errorf("expected at most %d rivals, actual %d", test.maxRivalCount, rivalCount)
				}
			})
		})
	}
}

func TestObjectGoesToAGroupWithItsSource(t *testing.T) {
	groups := [][]protocol.Member{{{Address: "a"}, {Address: "b"}}, {{Address: "c"}, {Address: "d"}}}
	require.Equal(t, groups[1:], preferGroupWith(groups, "d"))
	require.Equal(t, groups, preferGroupWith(groups, "e"))
}
