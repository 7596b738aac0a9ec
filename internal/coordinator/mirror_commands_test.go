package coordinator

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"ledgersync/internal/engine"
	"ledgersync/internal/wire/protocol"
)

func TestChangingCapsByNameKeepsTheCredentials(t *testing.T) {
	for _, url := range []string{"https://user:secret@a.example/archive", "https://a.example/archive?key=secret"} {
		options := Options{Mirrors: []protocol.MirrorConfig{{URL: url}}}
		request := &protocol.AdminRequest{SetMirror: &protocol.MirrorConfig{URL: getMirrorName(url) + "/", MaxConcurrency: 8}}
		settings, err := changeTestSettings(buildSeededSettings(new(protocol.Record), &options), request, 1)
		requireNoError(t, err)
		expected := []protocol.MirrorConfig{{URL: url, MaxConcurrency: 8, IsAdded: true}}
		if actual := settings.Mirrors; !slices.Equal(expected, actual) {
			t.Errorf("expected %+v, actual %+v", expected, actual)
		}
		if messages := listDifferences(&settings, &options); len(messages) != 1 || len(listIgnoredKeys(&settings, &options)) > 0 {
			t.Errorf("expected one difference and no error, actual %q and %q", messages, listIgnoredKeys(&settings, &options))
		}
		seeded := buildSeededSettings(new(protocol.Record), &options)
		options.Mirrors = []protocol.MirrorConfig{{URL: "https://user:rotated@a.example/archive"}}
		if messages := listIgnoredKeys(&seeded, &options); len(messages) != 1 {
			t.Errorf("other configured credentials: expected 1 message, actual %q", messages)
		}
	}
}

func TestFlagsReplaceAChangedMirrorAtTheNextStart(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, _ := newTestNode(t, 1)
		for _, url := range []string{n.options.Mirrors[0].URL, "file://" + t.TempDir()} {
			requireNoError(t, n.administer(protocol.AdminRequest{SetMirror: &protocol.MirrorConfig{URL: url, MaxConcurrency: 8}}))
		}
		n.options.MinSettingsRevision = 100
		n.restart()
		if mirrors := n.requireWatermark(0).Mirrors; len(mirrors) != 2 || mirrors[0].MaxConcurrency != 0 || mirrors[1].MaxConcurrency != 8 {
			t.Fatalf("expected the flag's mirror without a cap and the added one with it, actual %+v", mirrors)
		}
	})
}

func TestCapsOfAMetaSourceAreNotSilentlyIgnored(t *testing.T) {
	settings := protocol.NodeSettings{MetaSources: []protocol.MirrorConfig{{URL: "https://lake.example"}}}
	if _, err := changeTestSettings(
		settings,
		&protocol.AdminRequest{SetMirror: &protocol.MirrorConfig{URL: "https://lake.example", MaxConcurrency: 8}},
		1,
	); err == nil {
		t.Fatal("expected a refusal")
	}
}

func TestLastArchiveBesideABackupIsNotRemoved(t *testing.T) {
	for url, isRefused := range map[string]bool{"/srv/backup": true, "https://node.example/archive": false} {
		settings := protocol.NodeSettings{Mirrors: []protocol.MirrorConfig{{URL: "https://a.example"}, {URL: url, IsCloneSource: true}}}
		if _, err := changeTestSettings(settings, &protocol.AdminRequest{RemoveMirror: "https://a.example"}, 1); (err != nil) != isRefused {
			t.Errorf("beside %s: refused: expected %t, actual %v", url, isRefused, err)
		}
	}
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
		requireNoError(t, n.administer(protocol.AdminRequest{RemoveMirror: n.options.MetaSources[0].URL}))
		if err := n.administer(
			protocol.AdminRequest{RemoveMirror: n.options.MetaSources[1].URL},
		); err == nil ||
			!strings.Contains(err.Error(), "only meta source") {
			t.Fatalf("expected a refusal for the only meta source, actual %v", err)
		}
	})
}

func TestHaltedNodeMayDropItsLastMetaSource(t *testing.T) {
	previous := protocol.NodeSettings{MetaSources: []protocol.MirrorConfig{{URL: "https://lake.example"}}}
	requireNoError(t, checkMetaSourceRemains(engine.NameMeta, true, &previous, &protocol.NodeSettings{}))
}

func TestAddingAURLWithoutCapsRemovesTheCredentials(t *testing.T) {
	expected := []protocol.MirrorConfig{{URL: "https://a.example/archive", IsAdded: true}}
	for _, url := range []string{"https://user:secret@a.example/archive", "https://a.example/archive?key=secret"} {
		settings, err := changeTestSettings(
			protocol.NodeSettings{Mirrors: []protocol.MirrorConfig{{URL: url}}},
			&protocol.AdminRequest{SetMirror: &expected[0]},
			1,
		)
		requireNoError(t, err)
		if actual := settings.Mirrors; !slices.Equal(expected, actual) {
			t.Errorf("expected %+v, actual %+v", expected, actual)
		}
	}
}

func TestAddingANameWithoutAProbeKeepsTheCredentials(t *testing.T) {
	configured := &protocol.NodeSettings{Mirrors: []protocol.MirrorConfig{{URL: "https://user:secret@a.example/archive"}}}
	expected := []protocol.MirrorConfig{{URL: configured.Mirrors[0].URL, IsAdded: true}}
	request := &protocol.AdminRequest{SetMirror: &protocol.MirrorConfig{URL: "https://a.example/archive"}, IsUnchecked: true}
	for _, used := range [][]protocol.MirrorConfig{configured.Mirrors, nil} {
		settings, err := changeSettings(protocol.NodeSettings{Mirrors: used}, configured, request, 1)
		if actual := settings.Mirrors; err != nil || !slices.Equal(expected, actual) {
			t.Errorf("mirrors in use %+v: expected %+v, actual %+v and error %v", used, expected, actual, err)
		}
	}
}

func TestMirrorIsRemovedAndRestoredByItsHiddenName(t *testing.T) {
	expected := []protocol.MirrorConfig{{URL: "https://a.example/first"}, {URL: "https://a.example/second", IsAdded: true}}
	configured, name := &protocol.NodeSettings{Mirrors: expected}, getMirrorName(expected[1].URL)
	settings, err := changeSettings(*configured, configured, &protocol.AdminRequest{RemoveMirror: name}, 1)
	requireNoError(t, err)
	remaining := settings.Mirrors
	settings, err = changeSettings(settings, configured, &protocol.AdminRequest{SetMirror: &protocol.MirrorConfig{URL: name}}, 1)
	requireNoError(t, err)
	if actual := settings.Mirrors; !slices.Equal(expected[:1], remaining) || !slices.Equal(expected, actual) {
		t.Errorf("expected the first and then all of %+v, actual %+v and %+v", expected, remaining, actual)
	}
}

func TestLastMirrorIsNotRemovedAsAMetaSource(t *testing.T) {
	sources := []protocol.MirrorConfig{{URL: "https://a.example/export"}, {URL: "https://b.example/export"}}
	settings, err := changeTestSettings(
		protocol.NodeSettings{Mirrors: sources, MetaSources: sources},
		&protocol.AdminRequest{RemoveMirror: sources[0].URL},
		1,
	)
	requireNoError(t, err)
	if !slices.Equal(sources[1:], settings.Mirrors) || !slices.Equal(sources[1:], settings.MetaSources) {
		t.Errorf("expected only the second source of each kind, actual %+v", settings)
	}
	if _, err = changeTestSettings(settings, &protocol.AdminRequest{RemoveMirror: sources[1].URL}, 1); err == nil {
		t.Error("expected a refusal for the only mirror")
	}
}

// changeTestSettings is changeSettings for a leader that has no configured sources.
func changeTestSettings(settings protocol.NodeSettings, request *protocol.AdminRequest, storeCount int) (protocol.NodeSettings, error) {
	return changeSettings(settings, new(protocol.NodeSettings), request, storeCount)
}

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
