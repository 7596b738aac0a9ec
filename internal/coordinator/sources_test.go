package coordinator

import (
	"testing"

	"ledgersync/internal/engine"
	"ledgersync/internal/wire/protocol"
)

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
			requireNoError(t, n.administer(protocol.AdminRequest{RemoveMirror: urls[round%2]}))
			requireNoError(t, n.administer(protocol.AdminRequest{RemoveMirror: urls[1-round%2]}))
			if mirrors := n.requireWatermark(0).Mirrors; len(mirrors) != 1 {
				t.Fatalf("after the removals: expected 1 source, actual %+v", mirrors)
			}
		}
	})
}

func TestAddingARemovedMetaSourceRestoresIt(t *testing.T) {
	lake := protocol.MirrorConfig{URL: "https://lake.example"}
	options := Options{Mirrors: []protocol.MirrorConfig{{URL: "https://archive.example"}}, MetaSources: []protocol.MirrorConfig{lake}}
	settings, err := changeTestSettings(buildSeededSettings(new(protocol.Record), &options), &protocol.AdminRequest{RemoveMirror: lake.URL}, 1)
	requireNoError(t, err)
	if messages := listIgnoredKeys(&settings, &options); len(messages) != 1 {
		t.Errorf("expected a message about the removed source, actual %q", messages)
	}
	settings, err = changeSettings(settings, options.getSettings(), &protocol.AdminRequest{SetMirror: &lake}, 1)
	requireNoError(t, err)
	if len(settings.MetaSources) != 1 || len(settings.Mirrors) != 1 {
		t.Errorf("expected one mirror and one meta source, actual %+v", settings)
	}
}

func TestStatusListsSourcesOfOneNameOnce(t *testing.T) {
	list := new(mirrorUse).listStatus([]protocol.MirrorConfig{{URL: "https://a.example/archive"}, {URL: "https://:token@a.example/archive/", IsCloneSource: true}})
	if len(list) != 1 {
		t.Fatalf("expected one mirror, actual %+v", list)
	}
}

func TestPredictedHaltEndsWhenTheWatermarkPassesIt(t *testing.T) {
	survey := &surveyor{done: make(chan struct{}), unsupported: &engine.UnsupportedError{Ledger: 1471}}
	close(survey.done)
	if before, after := survey.predictsHalt(1470), survey.predictsHalt(1471); !before || after {
		t.Fatalf("expected true and false, actual %t and %t", before, after)
	}
}

func TestRestartWithinARunKeepsTheMirrorCommands(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, _ := newTestNode(t, 1)
		n.options.MinSettingsRevision = 100
		n.options.Mirrors = append(n.options.Mirrors, protocol.MirrorConfig{URL: "file://" + t.TempDir()})
		n.restart()
		requireNoError(t, n.administer(protocol.AdminRequest{RemoveMirror: n.requireWatermark(0).Mirrors[0].URL}))
		n.restart()
		if mirrors := n.requireWatermark(0).Mirrors; len(mirrors) != 1 {
			t.Fatalf("expected 1 source, actual %+v", mirrors)
		}
	})
}
