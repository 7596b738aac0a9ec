package coordinator

import (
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
		settings, err := changeSettings(mergeSettings(protocol.NodeSettings{}, options, 1), request, 1)
		requireNoError(t, err)
		if expected, actual := []protocol.MirrorConfig{{URL: url, MaxConcurrency: 8}}, listMirrors(&settings); !slices.Equal(expected, actual) {
			t.Errorf("expected %+v, actual %+v", expected, actual)
		}
		for expectedCount, configured := range []string{url, "https://user:rotated@a.example/archive"} {
			options.Mirrors = []protocol.MirrorConfig{{URL: configured}}
			if messages := listIgnoredKeys(&settings, &options); len(messages) != expectedCount {
				t.Errorf("configured URL %s: expected %d messages, actual %q", configured, expectedCount, messages)
			}
		}
	}
}

func TestFlagsReplaceAChangedMirrorAtTheNextStart(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, _ := newTestNode(t, 1)
		for _, url := range []string{n.options.Mirrors[0].URL, "file://" + t.TempDir()} {
			requireNoError(t, n.administer(protocol.AdminRequest{SetMirror: &protocol.MirrorConfig{URL: url, MaxConcurrency: 8}}))
		}
		n.options.ReplacesSettings = true
		n.restart()
		if mirrors := n.requireWatermark(0).Mirrors; len(mirrors) != 2 || mirrors[0].MaxConcurrency != 0 || mirrors[1].MaxConcurrency != 8 {
			t.Fatalf("expected the flag's mirror without a cap and the added one with it, actual %+v", mirrors)
		}
	})
}

func TestCapsOfAMetaSourceAreNotSilentlyIgnored(t *testing.T) {
	settings := protocol.NodeSettings{MetaSources: []protocol.MirrorConfig{{URL: "https://lake.example"}}}
	if _, err := changeSettings(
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
		if _, err := changeSettings(settings, &protocol.AdminRequest{RemoveMirror: "https://a.example"}, 1); (err != nil) != isRefused {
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
	expected := []protocol.MirrorConfig{{URL: "https://a.example/archive"}}
	for _, url := range []string{"https://user:secret@a.example/archive", "https://a.example/archive?key=secret"} {
		settings, err := changeSettings(
			protocol.NodeSettings{Mirrors: []protocol.MirrorConfig{{URL: url}}},
			&protocol.AdminRequest{SetMirror: &expected[0]},
			1,
		)
		requireNoError(t, err)
		if actual := listMirrors(&settings); !slices.Equal(expected, actual) {
			t.Errorf("expected %+v, actual %+v", expected, actual)
		}
	}
}

func TestAddingANameWithoutAProbeKeepsTheCredentials(t *testing.T) {
	expected := []protocol.MirrorConfig{{URL: "https://user:secret@a.example/archive"}}
	request := &protocol.AdminRequest{SetMirror: &protocol.MirrorConfig{URL: "https://a.example/archive"}, IsUnchecked: true}
	for _, removed := range [][]string{nil, {request.SetMirror.URL}} {
		settings, err := changeSettings(protocol.NodeSettings{Mirrors: expected, RemovedMirrors: removed}, request, 1)
		if actual := listMirrors(&settings); err != nil || !slices.Equal(expected, actual) {
			t.Errorf("removed mirrors %q: expected %+v, actual %+v and error %v", removed, expected, actual, err)
		}
	}
}

func TestMirrorIsRemovedAndRestoredByItsHiddenName(t *testing.T) {
	expected := []protocol.MirrorConfig{{URL: "https://a.example/first"}, {URL: "https://a.example/second"}}
	name := getMirrorName(expected[1].URL)
	settings, err := changeSettings(protocol.NodeSettings{Mirrors: expected}, &protocol.AdminRequest{RemoveMirror: name}, 1)
	requireNoError(t, err)
	remaining := listMirrors(&settings)
	settings, err = changeSettings(settings, &protocol.AdminRequest{SetMirror: &protocol.MirrorConfig{URL: name}}, 1)
	requireNoError(t, err)
	if actual := listMirrors(&settings); !slices.Equal(expected[:1], remaining) || !slices.Equal(expected, actual) {
		t.Errorf("expected the first and then all of %+v, actual %+v and %+v", expected, remaining, actual)
	}
}

func TestSourcesStayRemovedUnderTheNamesOfAnEarlierVersion(t *testing.T) {
	settings := protocol.NodeSettings{
		Mirrors: []protocol.MirrorConfig{{URL: "https://a.example/v1/SecretKey123"}, {URL: "https://a.example/v2"}},
		MetaSources: []protocol.MirrorConfig{
			{URL: "https://b.example/v1/SecretKey123"},
			{URL: "https://b.example/lake"},
			{URL: "https://b.example/other"},
		},
		RemovedMirrors: []string{"https://a.example/v1/***badd4461", "https://b.example/v1/***", "https://b.example/lake"},
	}
	if mirrors, sources := listMirrors(
		&settings,
	), listMetaSources(
		&settings,
	); !slices.Equal(mirrors, settings.Mirrors[1:]) ||
		!slices.Equal(sources, settings.MetaSources[2:]) {
		t.Errorf("expected only the last source of each kind, actual %+v and %+v", mirrors, sources)
	}
	_, err := changeSettings(settings, &protocol.AdminRequest{RemoveMirror: settings.Mirrors[0].URL}, 1)
	requireNoError(t, err)
}

func TestRemovalByAnEarlierVersionKeepsTheOtherLakesOfItsHost(t *testing.T) {
	settings := protocol.NodeSettings{
		MetaSources: []protocol.MirrorConfig{
			{URL: "https://user:secret@b.example/OldLedgers/?key=Secret/Value"},
			{URL: "https://b.example/ledgers"},
			{URL: "https://b.example/V2"},
		},
		RemovedMirrors: []string{"https://b.example/***"},
	}
	restored, err := changeSettings(settings, &protocol.AdminRequest{SetMirror: &settings.MetaSources[1]}, 1)
	requireNoError(t, err)
	for _, actual := range [][]protocol.MirrorConfig{listMetaSources(&settings), listMetaSources(&restored)} {
		if expected := settings.MetaSources[1:]; !slices.Equal(expected, actual) {
			t.Errorf("expected %+v, actual %+v", expected, actual)
		}
	}
}

func TestLastMirrorIsNotRemovedAsAMetaSource(t *testing.T) {
	sources := []protocol.MirrorConfig{{URL: "https://a.example/export"}, {URL: "https://b.example/export"}}
	settings, err := changeSettings(
		protocol.NodeSettings{Mirrors: sources, MetaSources: sources},
		&protocol.AdminRequest{RemoveMirror: sources[0].URL},
		1,
	)
	requireNoError(t, err)
	if !slices.Equal(sources[1:], listMirrors(&settings)) || !slices.Equal(sources[1:], listMetaSources(&settings)) {
		t.Errorf("expected only the second source of each kind, actual %+v", settings)
	}
	if _, err = changeSettings(settings, &protocol.AdminRequest{RemoveMirror: sources[1].URL}, 1); err == nil {
		t.Error("expected a refusal for the only mirror")
	}
}
