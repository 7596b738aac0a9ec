package coordinator

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"ledgersync/internal/wire/protocol"
)

func TestSettingsOutlastAConfigurationAndTheCoordinatorsDisk(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		upload(listReceipts(0, 1), stores...)
		change := &protocol.SettingsChange{Replicas: 3, TransientTimeout: time.Hour, PublishGrace: 2 * time.Hour, StoreTimeout: 3 * time.Hour}
		requireNoError(t, n.administer(protocol.AdminRequest{ChangeSettings: change}))
		requireNoError(
			t,
			n.administer(protocol.AdminRequest{SetMirror: &protocol.MirrorConfig{URL: "file://" + t.TempDir(), MaxMbitPerSecond: 8}}),
		)
		requireNoError(t, n.administer(protocol.AdminRequest{RemoveMirror: n.options.Mirrors[0].URL}))
		expected := n.waitForStatus("every copy exists", func(status *protocol.Status) bool {
			return status.Watermark == 127 && status.Progress.SegmentsUnderReplicated == 0
		})

		n.options.Replicas = 1
		for _, restart := range []func(){n.restart, n.restartEmpty} {
			restart()
			n.waitForProblem(protocol.PartyCluster, "but the node keeps 3")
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
		if err := n.administer(
			protocol.AdminRequest{ChangeSettings: &protocol.SettingsChange{Replicas: 4}},
		); err == nil ||
			!strings.Contains(err.Error(), "replicas is 4") {
			t.Fatalf("expected a refusal of more replicas than stores, actual %v", err)
		}
	})
}

func TestConfigurationOnlyAddsSources(t *testing.T) {
	first, second := protocol.MirrorConfig{URL: "https://a.example"}, protocol.MirrorConfig{URL: "https://b.example"}
	stored := protocol.NodeSettings{
		Revision:         2,
		Replicas:         3,
		TransientTimeout: 1,
		PublishGrace:     2,
		StoreTimeout:     3,
		Mirrors: []protocol.MirrorConfig{
			first,
		},
		NetworkURLs:        []string{"https://rpc.example"},
		RemovedNetworkURLs: []string{"https://old.example"},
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

// A record that was migrated from format 1 has no settings.
func TestUpgradeKeepsTheReplicasOfTheStoredSegments(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		requireNoError(t, n.administer(protocol.AdminRequest{ChangeSettings: &protocol.SettingsChange{Replicas: 3}}))
		upload(listReceipts(0, 3), stores...)
		n.waitForWatermark(255)
		requireNoError(t, n.stop())
		stopStores(stores...)
		for _, store := range stores {
			store.state.Record.Settings = protocol.NodeSettings{}
		}
		n.options.Replicas = 1
		n.restartEmpty()
		startStores(stores...)
		n.waitForProblem(protocol.PartyCluster, "but the node keeps 3")
		n.requireWatermark(255)
		for _, store := range stores {
			if count := store.countSegments(); count != 4 {
				t.Errorf("segments of %s: expected 4, actual %d", store.hello.Name, count)
			}
		}
	})
}
