package worker

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/source/deeplevels"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/testutil/bubble"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/storeclient"
	"ledgersync/internal/wire/transport"
)

// namedStates is a deeplevels.Source in which the hash of each snap up to level 7 is its level and its last spill.
type namedStates struct{}

func (namedStates) buildState(checkpoint chain.Sequence) *archive.State {
	state := &archive.State{CurrentLedger: checkpoint}
	for level := range 8 {
		if spill := checkpoint &^ (2<<(2*level) - 1); spill > 0 {
			state.Levels[level].Snap[0] = byte(level)
			binary.BigEndian.PutUint32(state.Levels[level].Snap[1:], uint32(spill))
		}
	}
	return state
}

func (s namedStates) GetHeaders(_ context.Context, checkpoint chain.Sequence) ([]chain.Ledger, error) {
	return []chain.Ledger{{Sequence: checkpoint, StateHash: s.buildState(checkpoint).ComputeHash()}}, nil
}

func (s namedStates) GetState(_ context.Context, checkpoint *chain.Ledger) ([]byte, error) {
	return s.buildState(checkpoint.Sequence).Encode(), nil
}

// serveLevels answers with the level of each bucket. It loads one of level L until loadedLevels[L] is closed.
func serveLevels(loadedLevels map[byte]chan struct{}) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		hash, _ := chain.ParseHash(path.Base(request.URL.Path))
		for loaded := loadedLevels[hash[0]]; loaded != nil; {
			select {
			case <-loaded:
				loaded = nil
			case <-request.Context().Done():
				return
			case <-time.After(transport.KeepAliveInterval / 4):
				response.WriteHeader(http.StatusProcessing)
			}
		}
		_ = segment.EncodeWrites(response, func(reply io.Writer) error {
			_, err := reply.Write(append(storeclient.AppendAnswerHeader(nil, hash, 1), hash[0]))
			return err
		})
	}
}

// openStagedParts returns the parts of a state on a store for each of handlers.
func openStagedParts(t *bubble.T, handlers ...http.Handler) bucketlist.StateParts {
	credentials, err := transport.DeriveCredentials(transport.GenerateSecret())
	require.NoError(t, err)
	options := Options{Name: "worker-0", Directory: t.TempDir(), Coordinators: []string{"unused:1"}}
	options.Credentials = credentials.WithDialer(t.Dial)
	w, err := newWorker(options, newMemoryPlan(MinMemoryBytes, 1), vfs.OS{})
	require.NoError(t, err)
	t.Cleanup(w.leaseGroup.Wait)
	for index, handler := range handlers {
		listener := t.Listen()
		go func() { _ = transport.Serve(t.Context(), listener, credentials, handler) }()
		member := protocol.Member{Name: fmt.Sprint(index), Address: listener.Addr().String()}
		w.stores = append(w.stores, protocol.StoreInfo{Member: member, Connected: true, Writable: true})
	}
	r := &replayer{}
	r.lease.Store(&lease{worker: w, node: &node{identity: protocol.Identity{SegmentSize: testSegmentSize}}, ctx: t.Context()})
	deep := &deepSource{replayer: r, firstLevel: bucketlist.MinDeepLevel}
	deep.resolver = deeplevels.NewResolver(namedStates{}, deep.firstLevel)
	// Each level from 4 to 7 has just spilled, so the parts are two snaps of each. The first snaps of a chain have two inputs.
	parts, err := deep.OpenParts(65_599)
	require.NoError(t, err)
	return parts
}

func requireLevels(t *bubble.T, parts bucketlist.StateParts, expected ...[]byte) {
	t.Helper()
	answers, err := parts.Query(make([]byte, 8), false)
	require.NoError(t, err)
	requireEqual(t, "levels that answered", slices.Concat(expected...), slices.Concat(answers...))
}

func TestInputsAnswerWhileTheSnapOfASilentStoreMoves(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		// The first store that is asked for a snap of level 7 loads it at once, and the other only after reloaded is closed.
		var holders sync.Map
		var isSilent atomic.Bool
		reloaded := make(chan struct{})
		newHandler := func(name string) http.HandlerFunc {
			return func(response http.ResponseWriter, request *http.Request) {
				hash, _ := chain.ParseHash(path.Base(request.URL.Path))
				switch holder, _ := holders.LoadOrStore(hash, name); {
				case holder != name:
					serveLevels(map[byte]chan struct{}{7: reloaded})(response, request)
				case hash[0] == 7 && isSilent.Load():
					_, _ = io.Copy(io.Discard, request.Body)
					<-request.Context().Done()
				default:
					serveLevels(nil)(response, request)
				}
			}
		}
		parts, small := openStagedParts(t, newHandler("a"), newHandler("b")), []byte{4, 4, 5, 5, 6, 6}
		requireLevels(t, parts, small, []byte{7, 7})
		isSilent.Store(true)
		requireLevels(t, parts, small, slices.Repeat([]byte{6}, 4+2))
		close(reloaded)
		time.Sleep(time.Second)
		requireLevels(t, parts, small, []byte{7, 7})
	})
}

func TestInputsAnswerUntilTheirSnapIsLoaded(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		loadedLevels := map[byte]chan struct{}{6: make(chan struct{}), 7: make(chan struct{})}
		parts := openStagedParts(t, serveLevels(loadedLevels))
		small := []byte{4, 4, 5, 5}
		requireLevels(t, parts, small, slices.Repeat([]byte{5}, 2*4+16+6))
		close(loadedLevels[6])
		time.Sleep(time.Second)
		requireLevels(t, parts, small, slices.Repeat([]byte{6}, 2+4+2))
		close(loadedLevels[7])
		time.Sleep(time.Second)
		requireLevels(t, parts, small, []byte{6, 6, 7, 7})
	})
}
