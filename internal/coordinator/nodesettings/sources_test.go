package nodesettings

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine"
	"ledgersync/internal/wire/protocol"
)

// changeTestSettings is Change for a leader that has no configured sources.
func changeTestSettings(settings protocol.NodeSettings, request *protocol.AdminRequest, storeCount int) (protocol.NodeSettings, error) {
	return Change(settings, new(protocol.NodeSettings), request, storeCount)
}

func TestChangingCapsByNameKeepsTheCredentials(t *testing.T) {
	for _, url := range []string{"https://user:secret@a.example/archive", "https://a.example/archive?key=secret"} {
		options := Configuration{NodeSettings: protocol.NodeSettings{
			Mirrors: []protocol.MirrorConfig{{URL: url}},
		}}
		request := &protocol.AdminRequest{SetMirror: &protocol.MirrorConfig{URL: GetMirrorName(url) + "/", MaxConcurrency: 8}}
		settings, err := changeTestSettings(Seed(new(protocol.Record), &options), request, 1)
		require.NoError(t, err)
		expected := []protocol.MirrorConfig{{URL: url, MaxConcurrency: 8, IsAdded: true}}
		if actual := settings.Mirrors; !slices.Equal(expected, actual) {
			t.Errorf("expected %+v, actual %+v", expected, actual)
		}
		if messages := ListDifferences(&settings, &options); len(messages) != 1 || len(ListIgnoredKeys(&settings, &options)) > 0 {
			t.Errorf("expected one difference and no error, actual %q and %q", messages, ListIgnoredKeys(&settings, &options))
		}
		seeded := Seed(new(protocol.Record), &options)
		options.Mirrors = []protocol.MirrorConfig{{URL: "https://user:rotated@a.example/archive"}}
		if messages := ListIgnoredKeys(&seeded, &options); len(messages) != 1 {
			t.Errorf("other configured credentials: expected 1 message, actual %q", messages)
		}
	}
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

func TestHaltedNodeMayDropItsLastMetaSource(t *testing.T) {
	previous := protocol.NodeSettings{MetaSources: []protocol.MirrorConfig{{URL: "https://lake.example"}}}
	require.NoError(t, CheckMetaSourceRemains(engine.NameMeta, true, &previous, &protocol.NodeSettings{}))
}

func TestAddingAURLWithoutCapsRemovesTheCredentials(t *testing.T) {
	expected := []protocol.MirrorConfig{{URL: "https://a.example/archive", IsAdded: true}}
	for _, url := range []string{"https://user:secret@a.example/archive", "https://a.example/archive?key=secret"} {
		settings, err := changeTestSettings(
			protocol.NodeSettings{Mirrors: []protocol.MirrorConfig{{URL: url}}},
			&protocol.AdminRequest{SetMirror: &expected[0]},
			1,
		)
		require.NoError(t, err)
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
		settings, err := Change(protocol.NodeSettings{Mirrors: used}, configured, request, 1)
		if actual := settings.Mirrors; err != nil || !slices.Equal(expected, actual) {
			t.Errorf("mirrors in use %+v: expected %+v, actual %+v and error %v", used, expected, actual, err)
		}
	}
}

func TestMirrorIsRemovedAndRestoredByItsHiddenName(t *testing.T) {
	expected := []protocol.MirrorConfig{{URL: "https://a.example/first"}, {URL: "https://a.example/second", IsAdded: true}}
	configured, name := &protocol.NodeSettings{Mirrors: expected}, GetMirrorName(expected[1].URL)
	settings, err := Change(*configured, configured, &protocol.AdminRequest{RemoveMirror: name}, 1)
	require.NoError(t, err)
	remaining := settings.Mirrors
	settings, err = Change(settings, configured, &protocol.AdminRequest{SetMirror: &protocol.MirrorConfig{URL: name}}, 1)
	require.NoError(t, err)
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
	require.NoError(t, err)
	if !slices.Equal(sources[1:], settings.Mirrors) || !slices.Equal(sources[1:], settings.MetaSources) {
		t.Errorf("expected only the second source of each kind, actual %+v", settings)
	}
	if _, err = changeTestSettings(settings, &protocol.AdminRequest{RemoveMirror: sources[1].URL}, 1); err == nil {
		t.Error("expected a refusal for the only mirror")
	}
}

func TestAddingARemovedMetaSourceRestoresIt(t *testing.T) {
	lake := protocol.MirrorConfig{URL: "https://lake.example"}
	options := Configuration{NodeSettings: protocol.NodeSettings{
		Mirrors: []protocol.MirrorConfig{{URL: "https://archive.example"}}, MetaSources: []protocol.MirrorConfig{lake},
	}}
	settings, err := changeTestSettings(Seed(new(protocol.Record), &options), &protocol.AdminRequest{RemoveMirror: lake.URL}, 1)
	require.NoError(t, err)
	if messages := ListIgnoredKeys(&settings, &options); len(messages) != 1 {
		t.Errorf("expected a message about the removed source, actual %q", messages)
	}
	settings, err = Change(settings, &options.NodeSettings, &protocol.AdminRequest{SetMirror: &lake}, 1)
	require.NoError(t, err)
	if len(settings.MetaSources) != 1 || len(settings.Mirrors) != 1 {
		t.Errorf("expected one mirror and one meta source, actual %+v", settings)
	}
}

func TestMirrorCommandsOfARecordWithoutSettingsApplyToTheConfiguration(t *testing.T) {
	kept, removed := protocol.MirrorConfig{URL: "https://a.example"}, protocol.MirrorConfig{URL: "https://b.example"}
	added := protocol.MirrorConfig{URL: "https://c.example", IsAdded: true}
	record := &protocol.Record{Settings: protocol.NodeSettings{Mirrors: []protocol.MirrorConfig{added}, LastRemovals: []string{removed.URL}}}
	configured := protocol.NodeSettings{Mirrors: []protocol.MirrorConfig{kept, removed}}
	actual := Seed(record, &Configuration{NodeSettings: configured}).Mirrors
	if expected := []protocol.MirrorConfig{kept, added}; !slices.Equal(expected, actual) {
		t.Errorf("expected %+v, actual %+v", expected, actual)
	}
}

func TestMirrorIsRemovedFromOversizedSettings(t *testing.T) {
	var settings protocol.NodeSettings
	for index := range 20 {
		url := fmt.Sprintf("file:///absent/%d?signature=%s", index, strings.Repeat("a", 2000))
		settings.Mirrors = append(settings.Mirrors, protocol.MirrorConfig{URL: url})
	}
	_, err := changeTestSettings(settings, &protocol.AdminRequest{RemoveMirror: settings.Mirrors[0].URL}, 1)
	require.NoError(t, err)
}
