package clonesource

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"ledgersync/internal/engine"
	"ledgersync/internal/source/tip"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
	"ledgersync/internal/testutil/bubble"
	"ledgersync/internal/wire/protocol"
)

func TestMonitorFindsTheOtherStoresOfANode(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		identity := protocol.Identity{Engine: engine.NameReplay, Passphrase: "test", SegmentSize: 256}
		manifest := Manifest{Identity: identity, End: Point{Ledger: 1000}, NodeID: "node"}
		var servers []*httptest.Server
		for range 3 {
			server := bubble.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.Header.Get("Authorization") != "Bearer key" || request.Host == manifest.Stores[2] {
					writer.WriteHeader(http.StatusUnauthorized)
					return
				}
				_ = json.NewEncoder(writer).Encode(&manifest)
			}))
			servers, manifest.Stores = append(servers, server), append(manifest.Stores, server.Listener.Addr().String())
		}
		var background sync.WaitGroup
		monitor, err := StartMonitor(
			t.Context(),
			&background,
			MonitorOptions{URLs: []string{"http://user:key@" + manifest.Stores[0]}, Identity: identity, Notify: func() {}},
		)
		if err != nil {
			t.Fatal(err)
		}
		testutil.WaitUntil(t, "the end of the discovery", func() bool {
			view := monitor.GetView()
			return len(view.Sources) > 0 && view.DiscoveringUntil.IsZero()
		})
		monitor.Stop()
		background.Wait()
		view := monitor.GetView()
		if len(view.Sources) != 2 {
			t.Fatalf("expected two sources, actual %+v", view)
		}
		if found := view.Sources[1]; !strings.HasSuffix(found.URL, manifest.Stores[1]) || found.Name != servers[0].URL || view.End != 1000 ||
			view.IsUndecided ||
			len(view.Failures) > 0 {
			t.Errorf("expected the second store under the name of the first, and no failure of the third; actual %+v", view)
		}
	})
}

func TestMonitorReadsWrongDigestsAgain(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		identity, running := protocol.Identity{Engine: engine.NameReplay, Passphrase: "test", SegmentSize: 256}, chain.Hash{2}
		var requestCount atomic.Uint32
		server := bubble.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			var reply any = &Manifest{Identity: identity, End: Point{Ledger: 63}}
			if request.URL.Path == DigestsPath {
				reply = &DigestsReply{RunningDigests: []chain.Hash{{byte(min(requestCount.Add(1), 2))}}}
			}
			_ = json.NewEncoder(writer).Encode(reply)
		}))
		var background sync.WaitGroup
		defer background.Wait()
		expected := chain.Anchor{Ledger: 63, Hash: chain.ComputeContentDigest(chain.Hash{}, running)}
		monitor, err := StartMonitor(
			t.Context(),
			&background,
			MonitorOptions{URLs: []string{server.URL}, Identity: identity, ContentDigest: expected, Notify: func() {}},
		)
		if err != nil {
			t.Fatal(err)
		}
		defer monitor.Stop()
		testutil.WaitUntil(t, "the repaired digests are accepted", func() bool {
			view := monitor.GetView()
			return view.Digests != nil && len(view.Failures) == 0
		})
	})
}

func TestMonitorAnchorsTheLedgerOfTheContentDigest(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		requireFirstAnchors(t, 80, nil, chain.Anchor{Ledger: 63}, chain.Anchor{Ledger: 80})
	})
}

func TestMonitorRepeatsOnlyAFailedRequestForTheAnchorOfTheContentDigest(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		requireFirstAnchors(t, 80, errors.New("HTTP status 503"), chain.Anchor{Ledger: 63}, chain.Anchor{Ledger: 80})
		requireFirstAnchors(t, 80, &tip.OutOfWindowError{}, chain.Anchor{Ledger: 63})
	})
}

func TestMonitorAnchorsTheLastLedgerOfASourceWhoseLastCheckpointIsNotRetained(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		requireFirstAnchors(t, 63, &tip.OutOfWindowError{}, chain.Anchor{Ledger: 100}, chain.Anchor{Ledger: 80})
	})
}

// requireFirstAnchors checks the first view with a source. firstError answers the first request for failedLedger.
func requireFirstAnchors(t testing.TB, failedLedger chain.Sequence, firstError error, expected ...chain.Anchor) {
	identity := protocol.Identity{Engine: engine.NameReplay, Passphrase: "test", SegmentSize: 256}
	server := bubble.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(&Manifest{Identity: identity, End: Point{Ledger: 100}})
	}))
	var background sync.WaitGroup
	defer background.Wait()
	monitor, err := StartMonitor(t.Context(), &background, MonitorOptions{
		URLs: []string{server.URL}, Identity: identity, ContentDigest: chain.Anchor{Ledger: 80}, Notify: func() {},
		GetAnchor: func(_ context.Context, ledger chain.Sequence) (anchor chain.Anchor, err error) {
			if ledger == failedLedger {
				err, firstError = firstError, nil
			}
			return chain.Anchor{Ledger: ledger}, err
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer monitor.Stop()
	testutil.WaitUntil(t, "the first manifest", func() bool { return len(monitor.GetView().Sources) > 0 })
	if actual := monitor.GetView().Anchors; !slices.Equal(actual, expected) {
		t.Fatalf("anchors: expected %v, actual %v", expected, actual)
	}
}
