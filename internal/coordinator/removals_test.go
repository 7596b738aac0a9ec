package coordinator

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"ledgersync/internal/wire/protocol"
)

func TestRemovedMirrorsNeverFillTheSettings(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, _ := newTestNode(t, 1)
		keptURL := "file://" + t.TempDir()
		requireNoError(t, n.administer(protocol.AdminRequest{SetMirror: &protocol.MirrorConfig{URL: keptURL}}))
		requireNoError(t, n.administer(protocol.AdminRequest{RemoveMirror: n.options.Mirrors[0].URL}))
		for index := range 20 {
			url := fmt.Sprintf("file:///absent/%d%s", index, strings.Repeat("/archive", 300))
			requireNoError(t, n.administer(protocol.AdminRequest{SetMirror: &protocol.MirrorConfig{URL: url}}))
			for range 2 { // A client repeats the command after a lost reply.
				requireNoError(t, n.administer(protocol.AdminRequest{RemoveMirror: url}))
			}
		}
		if actual := n.waitForWatermark(0).Mirrors; len(actual) != 1 || actual[0].URL != getMirrorName(keptURL) {
			t.Fatalf("mirrors: expected only %s, actual %+v", keptURL, actual)
		}
	})
}

func TestRemovalsOfConfiguredSourcesAreNeverPruned(t *testing.T) {
	const lakeURL, networkURL = "https://lake.example/ledgers", "https://rpc.example"
	settings := protocol.NodeSettings{MetaSources: []protocol.MirrorConfig{{URL: lakeURL}}, RemovedNetworkURLs: []string{networkURL}}
	removeMetaSource(&settings, lakeURL)
	var url string
	for index := range 1000 {
		url = fmt.Sprintf("https://host-%04d.example", index)
		settings.RemovedMirrors, settings.RemovedNetworkURLs = append(settings.RemovedMirrors, url), append(settings.RemovedNetworkURLs, url)
	}
	pruned := pruneRemovals(settings, []string{networkURL})
	if actual := mergeSettings(protocol.NodeSettings{Revision: 1, RemovedNetworkURLs: pruned.RemovedNetworkURLs}, Options{NetworkURLs: []string{networkURL}}, 1).NetworkURLs; len(actual) > 0 || len(listMetaSources(&pruned)) > 0 {
		t.Errorf("expected no sources, actual %v and %v", actual, listMetaSources(&pruned))
	}
	for _, removals := range [][]string{pruned.RemovedMirrors, pruned.RemovedNetworkURLs} {
		if !slices.Contains(removals, url) || len(removals) > maxUnconfiguredRemovalBytes/len(url) {
			t.Errorf("expected the last removals within %d bytes, actual %d elements", maxUnconfiguredRemovalBytes, len(removals))
		}
	}
}
