package preflight

import (
	"net/http/httptest"
	"strings"
	"testing"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/network"
	"ledgersync/internal/stellar/chain"
)

func TestAddedNetworkMustFollowTheChainOfTheNode(t *testing.T) {
	generated := generatortest.Generate(t, 100, 1)
	live, err := network.Open(t.Context(), network.Options{Directory: generated.Directory, RetentionLedgers: 100})
	if err != nil {
		t.Fatal(err)
	}
	defer live.Close()
	server := httptest.NewServer(live)
	defer server.Close()
	node := RunningNode{Passphrase: generated.Manifest.Passphrase, Anchor: chain.Anchor{Ledger: 100, Hash: generated.Manifest.TipHash}}
	if err := CheckAddedNetwork(t.Context(), server.URL, node); err != nil {
		t.Fatal(err)
	}
	for _, other := range []RunningNode{{Passphrase: "other"}, {Passphrase: node.Passphrase, Anchor: chain.Anchor{Ledger: 100, Hash: chain.Hash{1}}}} {
		if err := CheckAddedNetwork(t.Context(), server.URL, other); err == nil || !strings.Contains(err.Error(), "another chain") {
			t.Errorf("node %+v: expected another chain, actual %v", other, err)
		}
	}
	if server.Close(); CheckAddedNetwork(t.Context(), server.URL, node) == nil {
		t.Error("expected an error for an endpoint that does not answer")
	}
}
