package migration

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/nodestate"
	"ledgersync/internal/replication"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs/memfs"
	"ledgersync/internal/wire/protocol"
)

// importTestCatalog migrates catalog, whose node follows a network at watermark 127.
func importTestCatalog(t *testing.T, catalog *legacyCatalog) replication.Contents {
	d := &legacyDirectory{fileSystem: memfs.New(), path: "/", owner: nodestate.Owner{NodeID: "node"}, catalog: catalog}
	d.record.Epoch = 1
	d.record.Watermark.Ledger = 127
	d.record.Settings.NetworkURLs = []string{"https://rpc.example"}
	require.NoError(t, d.importCatalog())
	return replication.Open(replication.Options{FS: d.fileSystem, Directory: d.path, NodeID: "node", IsCoordinator: true}).GetContents()
}

func TestUpgradeDiscardsTheAnchorsOfAnUnknownEndpoint(t *testing.T) {
	anchors := []chain.Anchor{{Ledger: 127, Hash: chain.Hash{1}}, {Ledger: 2047, Hash: chain.Hash{2}}}
	for _, test := range []struct {
		origin   *struct{ URLs []string }
		expected []chain.Anchor
	}{{nil, anchors[:1]}, {&struct{ URLs []string }{}, anchors}} {
		actual := importTestCatalog(t, &legacyCatalog{anchors: slices.Clone(anchors), anchorOrigin: test.origin}).Anchors
		if len(actual) != 1 || !slices.Equal(actual[0].Anchors, test.expected) {
			t.Errorf("origin %v: expected the anchors %v, actual %v", test.origin, test.expected, actual)
		}
	}
}

func TestCountersOfAnEarlierVersionContinueUnderTheHiddenName(t *testing.T) {
	counters := replication.Counters{Mirrors: []protocol.MirrorStats{{URL: "https://a.example/keyofletters", Requests: 7}}}
	actual := importTestCatalog(t, &legacyCatalog{counters: counters}).Summary.Counters.Mirrors
	if len(actual) != 1 || actual[0].Requests != 7 || strings.Contains(actual[0].URL, "keyofletters") {
		t.Errorf("expected 7 requests under a hidden name, actual %+v", actual)
	}
}
