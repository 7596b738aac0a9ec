package coordinator

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/coordinator/nodesettings"
	"ledgersync/internal/engine"
	"ledgersync/internal/wire/protocol"
)

func TestFlagsReplaceAChangedMirrorAtTheNextStart(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, _ := newTestNode(t, 1)
		for _, url := range []string{n.options.Mirrors[0].URL, "file://" + t.TempDir()} {
			require.NoError(t, n.administer(protocol.AdminRequest{SetMirror: &protocol.MirrorConfig{URL: url, MaxConcurrency: 8}}))
		}
		n.options.MinSettingsRevision = 100
		n.restart()
		if mirrors := n.requireWatermark(0).Mirrors; len(mirrors) != 2 || mirrors[0].MaxConcurrency != 0 || mirrors[1].MaxConcurrency != 8 {
			t.Fatalf("expected the flag's mirror without a cap and the added one with it, actual %+v", mirrors)
		}
	})
}

func TestLastMetaSourceOfTheMetaEngineIsNotRemoved(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 1)
		n.options.Engine, n.options.MetaSources = engine.NameMeta, []protocol.MirrorConfig{
			{URL: "file://" + t.TempDir()},
			{URL: "file://" + t.TempDir()},
		}
		n.replaceWithNewNode(stores...)
		n.waitForWatermark(0)
		require.NoError(t, n.administer(protocol.AdminRequest{RemoveMirror: n.options.MetaSources[0].URL}))
		if err := n.administer(
			protocol.AdminRequest{RemoveMirror: n.options.MetaSources[1].URL},
		); err == nil ||
			!strings.Contains(err.Error(), "only meta source") {
			t.Fatalf("expected a refusal for the only meta source, actual %v", err)
		}
	})
}

func TestRemovedMirrorsNeverFillTheSettings(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, _ := newTestNode(t, 1)
		keptURL := "file://" + t.TempDir()
		require.NoError(t, n.administer(protocol.AdminRequest{SetMirror: &protocol.MirrorConfig{URL: keptURL}}))
		require.NoError(t, n.administer(protocol.AdminRequest{RemoveMirror: n.options.Mirrors[0].URL}))
		for index := range 20 {
			url := fmt.Sprintf("file:///absent/%d%s", index, strings.Repeat("/archive", 300))
			require.NoError(t, n.administer(protocol.AdminRequest{SetMirror: &protocol.MirrorConfig{URL: url}}))
			for range 2 { // A client repeats the command after a lost reply.
				require.NoError(t, n.administer(protocol.AdminRequest{RemoveMirror: url}))
			}
		}
		if actual := n.waitForWatermark(0).Mirrors; len(actual) != 1 || actual[0].URL != nodesettings.GetMirrorName(keptURL) {
			t.Fatalf("mirrors: expected only %s, actual %+v", keptURL, actual)
		}
	})
}

func TestFlagsRestoreARemovedSourceAtTheNextStart(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, _ := newTestNode(t, 1)
		n.options.Mirrors = append(n.options.Mirrors, protocol.MirrorConfig{URL: "file://" + t.TempDir()})
		n.options.MetaSources = []protocol.MirrorConfig{{URL: "file://" + t.TempDir()}}
		urls := []string{n.options.Mirrors[0].URL, n.options.MetaSources[0].URL}
		for round := range 3 { // The settings keep only the last removal, so each kind of source is removed last once.
			n.options.MinSettingsRevision += 100
			n.restart()
			if mirrors := n.requireWatermark(0).Mirrors; len(mirrors) != 3 {
				t.Fatalf("after a start: expected 3 sources, actual %+v", mirrors)
			}
			require.NoError(t, n.administer(protocol.AdminRequest{RemoveMirror: urls[round%2]}))
			require.NoError(t, n.administer(protocol.AdminRequest{RemoveMirror: urls[1-round%2]}))
			if mirrors := n.requireWatermark(0).Mirrors; len(mirrors) != 1 {
				t.Fatalf("after the removals: expected 1 source, actual %+v", mirrors)
			}
		}
	})
}

func TestRestartWithinARunKeepsTheMirrorCommands(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, _ := newTestNode(t, 1)
		n.options.MinSettingsRevision = 100
		n.options.Mirrors = append(n.options.Mirrors, protocol.MirrorConfig{URL: "file://" + t.TempDir()})
		n.restart()
		require.NoError(t, n.administer(protocol.AdminRequest{RemoveMirror: n.requireWatermark(0).Mirrors[0].URL}))
		n.restart()
		if mirrors := n.requireWatermark(0).Mirrors; len(mirrors) != 1 {
			t.Fatalf("expected 1 source, actual %+v", mirrors)
		}
	})
}
