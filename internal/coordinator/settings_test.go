package coordinator

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/wire/protocol"
)

func TestSettingsOutlastAConfigurationAndTheCoordinatorsDisk(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		upload(listReceipts(0, 1), stores...)
		change := &protocol.SettingsChange{Replicas: 3, TransientTimeout: time.Hour, PublishGrace: 2 * time.Hour, StoreTimeout: 3 * time.Hour}
		require.NoError(t, n.administer(protocol.AdminRequest{ChangeSettings: change}))
		require.NoError(
			t,
			n.administer(protocol.AdminRequest{SetMirror: &protocol.MirrorConfig{URL: "file://" + t.TempDir(), MaxMbitPerSecond: 8}}),
		)
		require.NoError(t, n.administer(protocol.AdminRequest{RemoveMirror: n.options.Mirrors[0].URL}))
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

func TestChangedConfigurationIsListedUntilItIsApplied(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, _ := newTestNode(t, 3)
		n.changeSettings(protocol.SettingsChange{Replicas: 3})
		first := n.options.Mirrors[0].URL
		url, _ := n.startTipServer(testIdentity.Passphrase, newTrueAnchor(575))
		n.options.Mirrors = []protocol.MirrorConfig{{URL: "file://" + t.TempDir()}}
		n.options.MetaSources = []protocol.MirrorConfig{{URL: "file://" + t.TempDir()}}
		n.options.NetworkURLs = []string{url + "/v1/SecretKey1234567890?key=secret"}
		n.options.StoreTimeout = time.Hour
		n.restart()
		status := n.requireWatermark(0)
		if len(status.Mirrors) != 1 || status.Mirrors[0].URL != first || status.Following || status.Settings.StoreTimeoutSeconds != 0 {
			t.Fatalf("expected the settings of the new node, actual %+v", status)
		}
		differences := strings.Join(status.SettingsDifferences, "\n")
		for _, expected := range []string{"store_timeout is 1h", "the node has mirror " + first, "\nmirror ", "\nmeta_source ", "\nnetwork "} {
			if !strings.Contains(differences, expected) || strings.Contains(strings.ToLower(differences), "secret") {
				t.Errorf("expected a difference with %q and no credentials, actual %q", expected, differences)
			}
		}
		require.NoError(t, n.administer(protocol.AdminRequest{ApplySettings: n.options.getSettings()}))
		n.waitForTarget(575)
		status = n.requireWatermark(0)
		if len(status.SettingsDifferences) > 0 || len(status.Mirrors) != 2 ||
			status.Replicas != 3 || status.Settings.StoreTimeoutSeconds != 3600 {
			t.Fatalf("expected the configured settings and 3 replicas, actual %+v", status)
		}
	})
}

func TestCorrectedConfigurationReplacesThatOfANodeWithoutAnIdentity(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 1)
		n.options.Passphrase = ""
		n.replaceWithNewNode(stores...)
		if identity := n.requireWatermark(0).Identity; identity.Passphrase != "" {
			t.Fatalf("expected no passphrase from an empty mirror, actual %+v", identity)
		}
		url, _ := n.startTipServer(testIdentity.Passphrase, newTrueAnchor(575))
		n.options.NetworkURLs = []string{url}
		n.restart()
		n.waitForStatus("the passphrase is known", func(status *protocol.Status) bool { return status.Identity == testIdentity })
	})
}

// A record that was migrated from format 1 has no settings.
func TestUpgradeKeepsTheReplicasOfTheStoredSegments(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, stores := newTestNode(t, 3)
		require.NoError(t, n.administer(protocol.AdminRequest{ChangeSettings: &protocol.SettingsChange{Replicas: 3}}))
		upload(listReceipts(0, 3), stores...)
		n.waitForWatermark(255)
		require.NoError(t, n.stop())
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

func TestErrorAfterAnAppliedEditAdvisesARestart(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, _ := newTestNode(t, 1)
		edited := []protocol.MirrorConfig{{URL: n.options.Mirrors[0].URL, MaxConcurrency: 8}}
		require.NoError(t, n.administer(protocol.AdminRequest{ApplySettings: &protocol.NodeSettings{Mirrors: edited}}))
		n.waitForProblem(protocol.PartyCluster, "started, restart it")
		n.options.Mirrors = edited
		n.restart()
		if status := n.requireWatermark(0); len(status.Errors)+len(status.SettingsDifferences) > 0 {
			t.Fatalf("expected no error and no difference, actual %+v and %q", status.Errors, status.SettingsDifferences)
		}
	})
}

func listSignedMirrors(count int) (mirrors []protocol.MirrorConfig) {
	for index := range count {
		mirrors = append(mirrors, protocol.MirrorConfig{URL: fmt.Sprintf("file:///absent/%d?signature=%s", index, strings.Repeat("a", 2000))})
	}
	return mirrors
}

func TestConfigurationThatOverflowsTheRecordIsRefused(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		n, _ := newTestNode(t, 1)
		mirrors := n.options.Mirrors
		n.options.Mirrors = listSignedMirrors(40)
		requireErrorText(t, n.administer(protocol.AdminRequest{ApplySettings: n.options.getSettings()}), "and the limit is")
		n.options.MinSettingsRevision = 100
		n.restart()
		requireRefusal(t, n.done, n.stop, "and the limit is")
		n.options.Mirrors = mirrors
		n.start()
		if status := n.waitForWatermark(0); len(status.Mirrors) != len(mirrors) {
			t.Fatalf("mirrors: expected %d, actual %d", len(mirrors), len(status.Mirrors))
		}
	})
}
