package migration

import (
	"slices"
	"testing"

	"ledgersync/internal/wire/protocol"
)

func TestSourcesStayRemovedUnderTheNamesOfAnEarlierVersion(t *testing.T) {
	settings := legacySettings{
		Revision: 1,
		Mirrors:  []protocol.MirrorConfig{{URL: "https://a.example/v1/SecretKey123"}, {URL: "https://a.example/v2"}},
		MetaSources: []protocol.MirrorConfig{
			{URL: "https://b.example/v1/SecretKey123"}, {URL: "https://b.example/lake"}, {URL: "https://b.example/other"},
		},
		RemovedMirrors: []string{"https://a.example/v1/***badd4461", "https://b.example/v1/***", "https://b.example/lake"},
	}
	actual := settings.convert()
	if !slices.Equal(actual.Mirrors, settings.Mirrors[1:]) || !slices.Equal(actual.MetaSources, settings.MetaSources[2:]) {
		t.Errorf("expected only the last source of each kind, actual %+v", actual)
	}
}

func TestRemovalByAnEarlierVersionKeepsTheOtherLakesOfItsHost(t *testing.T) {
	settings := legacySettings{
		Revision: 1,
		MetaSources: []protocol.MirrorConfig{
			{URL: "https://user:secret@b.example/OldLedgers/?key=Secret/Value"}, {URL: "https://b.example/ledgers"}, {URL: "https://b.example/V2"},
		},
		RemovedMirrors: []string{"https://b.example/***"},
	}
	if expected, actual := settings.MetaSources[1:], settings.convert().MetaSources; !slices.Equal(expected, actual) {
		t.Errorf("expected %+v, actual %+v", expected, actual)
	}
}

func TestChangedMirrorReplacesTheConfiguredOne(t *testing.T) {
	changed := protocol.MirrorConfig{URL: "https://user:rotated@a.example", MaxConcurrency: 8, IsAdded: true}
	settings := legacySettings{
		Revision:   1,
		Mirrors:    []protocol.MirrorConfig{{URL: "https://user:secret@a.example"}, {URL: "https://b.example"}},
		SetMirrors: []protocol.MirrorConfig{{URL: changed.URL, MaxConcurrency: 8}},
	}
	if expected, actual := []protocol.MirrorConfig{settings.Mirrors[1], changed}, settings.convert().Mirrors; !slices.Equal(expected, actual) {
		t.Errorf("expected %+v, actual %+v", expected, actual)
	}
}
