package coordinator

import (
	"fmt"
	"strings"
	"testing"

	"ledgersync/internal/wire/protocol"
)

func listSignedMirrors(count int) (mirrors []protocol.MirrorConfig) {
	for index := range count {
		mirrors = append(mirrors, protocol.MirrorConfig{URL: fmt.Sprintf("file:///absent/%d?signature=%s", index, strings.Repeat("a", 2000))})
	}
	return mirrors
}

func TestMirrorIsRemovedFromOversizedSettings(t *testing.T) {
	settings := protocol.NodeSettings{Mirrors: listSignedMirrors(20)}
	_, err := changeTestSettings(settings, &protocol.AdminRequest{RemoveMirror: settings.Mirrors[0].URL}, 1)
	requireNoError(t, err)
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
