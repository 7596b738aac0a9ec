package catalog

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"reflect"
	"slices"
	"testing"

	"ledgersync/internal/wire/transport"
)

func TestSaveAndLoad(t *testing.T) {
	_, leader := startCluster(t, 1)
	var expected []Entry
	for index := range 4106 {
		expected = append(expected, Entry{Key: fmt.Sprintf("a\xff%05d", index), Value: fmt.Append(nil, index)})
	}
	expected[1].Value, expected[2].Value = []byte{}, make([]byte, MaxSaveBytes/2)
	for entries := range slices.Chunk(expected, MaxSaveEntries) {
		requireNoError(t, leader.Save(t.Context(), entries...))
	}
	requireNoError(t, leader.Save(t.Context(),
		Entry{Key: "a", Value: []byte{1}}, Entry{Key: "b", Value: []byte{1}}, expected[0], Entry{Key: expected[0].Key}))
	actual, err := leader.Load(t.Context(), "a\xff")
	requireNoError(t, err)
	if !reflect.DeepEqual(expected[1:], actual) {
		t.Fatalf("loaded %d entries that differ from the %d expected", len(actual), len(expected)-1)
	}

	requireNoError(t, leader.Save(t.Context(), Entry{Key: "k", Value: make([]byte, MaxSaveBytes-1)}))
	for _, entries := range [][]Entry{expected[:MaxSaveEntries+1], {{Key: "k", Value: make([]byte, MaxSaveBytes)}}} {
		if err := leader.Save(t.Context(), entries...); err == nil || errors.Is(err, ErrTermEnded) {
			t.Fatalf("Save beyond the limits: expected a refusal that keeps the term, actual %v", err)
		}
	}
	requireNoError(t, leader.Confirm(t.Context()))
}

func TestErrorOfLeadStartsANewTerm(t *testing.T) {
	t.Parallel()
	var terms []*Term
	requireNoError(t, Run(t.Context(), newTestCluster(t, 1).options[0], func(ctx context.Context, term *Term) error {
		if terms = append(terms, term); len(terms) == 1 {
			requireNoError(t, term.Save(ctx, Entry{Key: "key", Value: []byte("first")}))
			term.MarkRecovered()
			return errors.New("injected failure")
		}
		// With a live context, only the fencing token can stop the first term.
		stale := *terms[0]
		stale.ctx, stale.end = context.WithCancelCause(ctx)
		if err := stale.Save(ctx, Entry{Key: "key"}); !errors.Is(err, ErrTermEnded) {
			t.Errorf("Save of the first term: expected ErrTermEnded, actual %v", err)
		}
		stale.ctx, stale.end = context.WithCancelCause(ctx)
		if err := stale.Confirm(ctx); !errors.Is(err, ErrTermEnded) {
			t.Errorf("Confirm of the first term: expected ErrTermEnded, actual %v", err)
		}
		return term.Confirm(ctx)
	}))
	if len(terms) != 2 || !terms[0].IsColdStart() || terms[1].IsColdStart() {
		t.Fatalf("expected a cold and then a warm term, actual %+v", terms)
	}
}

// A peer has started its server and voted since it was last polled, and has already taken IsWarm from the new leader.
func TestTermIsColdIfAVoterHasResumedSinceTheLastPoll(t *testing.T) {
	t.Parallel()
	for name, previous := range map[string]reachability{"stopped": refused, "without a server": answered} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newStoppedMember(t)
			m.peers.view[0].reachability, m.peers.view[1].reachability = silent, previous
			peer, mux := m.options.Peers[2], http.NewServeMux()
			transport.HandleCall(mux, getStatusProcedure, func(context.Context, *status) (*status, error) {
				return &status{Name: peer.Name, AppliedIndex: 9, IsVoter: true, IsWarm: true, MemberIDs: []uint64{1, 2, 3}}, nil
			})
			listener, err := net.Listen("tcp", peer.Address)
			requireNoError(t, err)
			go func() { _ = transport.Serve(t.Context(), listener, m.options.Credentials, mux) }()
			s, err := m.createCatalog(modeReformByOperator)
			requireNoError(t, err)
			defer func() { requireNoError(t, s.stop()) }()
			m.sawLeadership.Store(true)
			m.lead = func(_ context.Context, term *Term) error {
				if !term.IsColdStart() {
					t.Error("IsColdStart: expected true, actual false")
				}
				return nil
			}
			if err := m.runTerms(t.Context(), s); !errors.Is(err, errLeadReturned) {
				t.Errorf("expected %v, actual %v", errLeadReturned, err)
			}
		})
	}
}

// The host of a stopped peer first refuses connections, and then drops packets.
func TestStoppedPeerThatFallsSilentIsNoResumedVoter(t *testing.T) {
	t.Parallel()
	m := newStoppedMember(t)
	m.peers.view[0].reachability, m.peers.view[1].reachability = silent, refused
	listener, err := net.Listen("tcp", m.options.Peers[2].Address) // It accepts no connection.
	requireNoError(t, err)
	defer listener.Close()
	if m.peers.hasResumedVoter(t.Context()) {
		t.Error("hasResumedVoter: expected false, actual true")
	}
}

func TestInvalidPeersAreRefused(t *testing.T) {
	for _, peers := range [][]Peer{
		{{"other", "127.0.0.1:1"}},
		{{"member-0", "127.0.0.1"}},
		{{"member-0", "127.0.0.1:1"}, {"member-1", "127.0.0.1:1"}},
	} {
		if Run(t.Context(), Options{Name: "member-0", Peers: peers}, nil) == nil {
			t.Errorf("peers %v: expected an error", peers)
		}
	}
}
