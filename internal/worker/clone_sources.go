package worker

import (
	"cmp"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// failedSourceDelay is how long a source that did not answer is asked last.
const failedSourceDelay = 3 * httpclient.StallTimeout

// cloneSources holds what a worker has learned about the clone sources. It is safe for concurrent use.
type cloneSources struct {
	worker *worker
	// relayClient reaches the internal ports of the stores.
	relayClient *http.Client
	states      *sync.Map // of *sourceState by URL
}

// sourceState is one URL.
type sourceState struct {
	clonesource.Source // nil for the found segments
	// hasAnswered is true once this worker has reached the source itself, and isRelayed once only a store has.
	hasAnswered, isRelayed atomic.Bool
	failureTime            atomic.Int64 // of the latest transient failure, in Unix nanoseconds
	// inputFailureTime orders the sources of the input of replay. It is that of the latest failed read, and after a
	// successful one rejectionTime, which is when the engine last rejected the source's meta. Either may be 0.
	inputFailureTime, rejectionTime atomic.Int64
}

// cloneCandidate is one way to get the files of a request.
type cloneCandidate struct {
	protocol.CloneSource
	state       *sourceState // nil for found segments
	isLocalOnly bool
}

func newCloneSources(w *worker) cloneSources {
	return cloneSources{worker: w, relayClient: transport.NewBulkClient(w.options.Credentials), states: new(sync.Map)}
}

func (s *cloneSources) getState(url string) (*sourceState, error) {
	state, isKnown := s.states.Load(url)
	if !isKnown {
		added := new(sourceState)
		if url != clonesource.FoundLocation {
			var err error
			if added.Source, err = clonesource.Open(url); err != nil {
				return nil, err
			}
		}
		state, _ = s.states.LoadOrStore(url, added)
	}
	return state.(*sourceState), nil
}

// listCandidates orders sources for the aligned range with the given index, in a way that spreads the ranges. Of several
// endpoints, each is first asked only for what its own store holds, so that the data crosses the source's network once.
func (s *cloneSources) listCandidates(sources []protocol.CloneSource, index int) (candidates []cloneCandidate, _ error) {
	members := make([]protocol.StoreInfo, len(sources))
	for i, source := range sources {
		members[i] = protocol.StoreInfo{Member: protocol.Member{Name: cmp.Or(source.Store, source.URL), Address: source.URL}, Writable: true}
	}
	var relayed []cloneCandidate
	for _, member := range protocol.RankStores(members, uint64(index)) {
		candidate := cloneCandidate{CloneSource: sources[slices.IndexFunc(sources, func(source protocol.CloneSource) bool { return source.URL == member.Address })]}
		if candidate.URL != clonesource.FoundLocation {
			var err error
			if candidate.state, err = s.getState(candidate.URL); err != nil {
				return nil, err
			}
			if _, isNode := candidate.state.Source.(*clonesource.Node); isNode && len(sources) > 1 {
				relayed, candidate.isLocalOnly = append(relayed, candidate), true
			}
		}
		candidates = append(candidates, candidate)
	}
	var failed []cloneCandidate
	candidates = slices.DeleteFunc(append(candidates, relayed...), func(candidate cloneCandidate) bool {
		hasFailed := candidate.state != nil && time.Since(time.Unix(0, candidate.state.failureTime.Load())) < failedSourceDelay
		if hasFailed {
			failed = append(failed, candidate)
		}
		return hasFailed
	})
	return append(candidates, failed...), nil
}

// getDirect returns the source as this worker reads it.
func (c *cloneCandidate) getDirect() clonesource.Origin {
	if node, isNode := c.state.Source.(*clonesource.Node); isNode && c.isLocalOnly {
		local := *node
		local.IsLocalOnly = true
		return &local
	}
	return c.state.Source
}

// listRelays returns a relay of location for each connected store, in another order for each index. A store that is not empty selects one.
func (s *cloneSources) listRelays(location, store string, index int) (relays []clonesource.Origin) {
	stores, _, _ := s.worker.getStores()
	for offset := range stores {
		if current := stores[(index+offset)%len(stores)]; current.Connected && cmp.Or(store, current.Name) == current.Name {
			relays = append(relays, &clonesource.Relay{Client: s.relayClient, Address: current.Address, Location: location})
		}
	}
	return relays
}
