package coordinator

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

func (n *testNode) administer(request protocol.AdminRequest) error {
	_, err := transport.CallLeader[protocol.AdminRequest, protocol.Empty](n.Context(), n.client, protocol.AdministerProcedure, &request)
	return err
}

func TestSettingsOutlastAConfigurationAndTheCatalog(t *testing.T) {
	n, stores := newTestNode(t, 3)
	upload(listReceipts(0, 1), stores...)
	change := &protocol.SettingsChange{Replicas: 3, TransientTimeout: time.Hour, PublishGrace: 2 * time.Hour, StoreTimeout: 3 * time.Hour}
	requireNoError(t, n.administer(protocol.AdminRequest{ChangeSettings: change}))
	requireNoError(t, n.administer(protocol.AdminRequest{SetMirror: &protocol.MirrorConfig{URL: "file://" + t.TempDir(), MaxMbitPerSecond: 8}}))
	requireNoError(t, n.administer(protocol.AdminRequest{RemoveMirror: n.options.Mirrors[0].URL}))
	expected := n.waitForStatus("every copy exists", func(status *protocol.Status) bool {
		return status.Watermark == 127 && status.Progress.SegmentsUnderReplicated == 0
	})
	expected.Settings.Stores = 1

	n.options.Stores, n.options.Replicas = 0, 1
	for _, restart := range []func(){func() { n.restart("") }, n.wipeCatalog} {
		restart()
		n.waitForProblem(protocol.PartyCluster, "but the node keeps 3")
		n.waitForProblem(protocol.PartyCluster, "--stores is 1")
		actual := n.requireWatermark(127)
		if actual.Replicas != 3 || actual.Settings != expected.Settings || len(actual.Mirrors) != 1 || actual.Mirrors[0].MaxMbitPerSecond != 8 {
			t.Fatalf("expected the settings of %+v, actual %+v", expected, actual)
		}
		for _, store := range stores {
			if count := store.countSegments(); count != 2 {
				t.Fatalf("segments of %s: expected 2, actual %d", store.hello.Name, count)
			}
		}
	}
	if err := n.administer(protocol.AdminRequest{ChangeSettings: &protocol.SettingsChange{Replicas: 4}}); err == nil || !strings.Contains(err.Error(), "replicas is 4") {
		t.Fatalf("expected a refusal of more replicas than stores, actual %v", err)
	}
}

func TestConfigurationOnlyAddsSources(t *testing.T) {
	first, second := protocol.MirrorConfig{URL: "https://a.example"}, protocol.MirrorConfig{URL: "https://b.example"}
	stored := protocol.NodeSettings{
		Revision: 2, Replicas: 3, TransientTimeout: 1, PublishGrace: 2, StoreTimeout: 3,
		Mirrors: []protocol.MirrorConfig{first}, NetworkURLs: []string{"https://rpc.example"}, RemovedNetworkURLs: []string{"https://old.example"},
	}
	options := Options{Replicas: 1, StoreTimeout: 4, Mirrors: []protocol.MirrorConfig{second}, NetworkURLs: stored.RemovedNetworkURLs}
	expected := stored
	expected.Mirrors = []protocol.MirrorConfig{first, second}
	if actual := mergeSettings(stored, options, 3); !reflect.DeepEqual(actual, expected) {
		t.Errorf("expected %+v, actual %+v", expected, actual)
	}
	options.ReplacesSettings = true
	expected.Replicas, expected.StoreTimeout, expected.Mirrors, expected.NetworkURLs, expected.RemovedNetworkURLs = 1, 4, options.Mirrors, options.NetworkURLs, nil
	if actual := mergeSettings(stored, options, 3); !reflect.DeepEqual(actual, expected) {
		t.Errorf("with ReplacesSettings: expected %+v, actual %+v", expected, actual)
	}
}

func TestMetadataOfFormat1KeepsItsDrainsAndMirrors(t *testing.T) {
	type record struct {
		Epoch   uint64
		Members []protocol.Member
	}
	encoded, err := transport.Codec{}.Marshal(struct {
		Identity                          protocol.Identity
		Record                            record
		Draining, Drained, RemovedMirrors []string
	}{testIdentity, record{3, []protocol.Member{{Name: "a"}}}, []string{"a"}, []string{"b"}, []string{"https://a.example"}})
	requireNoError(t, err)
	var stored storedMetadata
	requireNoError(t, transport.Codec{}.Unmarshal(encoded, &stored))
	expected := protocol.Record{
		Epoch: 3, Members: []protocol.Member{{Name: "a"}}, Draining: []string{"a"}, Drained: []string{"b"},
		Settings: protocol.NodeSettings{RemovedMirrors: []string{"https://a.example"}},
	}
	if actual := stored.convert(); actual.Identity != testIdentity || !reflect.DeepEqual(actual.Record, expected) {
		t.Fatalf("expected %+v, actual %+v", expected, actual)
	}
}

// The records of format 1 have no settings.
func TestUpgradeKeepsTheReplicasOfTheStoredSegments(t *testing.T) {
	n, stores := newTestNode(t, 3)
	requireNoError(t, n.administer(protocol.AdminRequest{ChangeSettings: &protocol.SettingsChange{Replicas: 3}}))
	upload(listReceipts(0, 3), stores...)
	n.waitForWatermark(255)
	requireNoError(t, n.stop())
	for _, store := range stores {
		store.update(func() { store.record.Settings = protocol.NodeSettings{} })
	}
	n.options.Replicas = 1
	n.wipeCatalog()
	n.waitForProblem(protocol.PartyCluster, "but the node keeps 3")
	n.requireWatermark(255)
	for _, store := range stores {
		if count := store.countSegments(); count != 4 {
			t.Errorf("segments of %s: expected 4, actual %d", store.hello.Name, count)
		}
	}
}
