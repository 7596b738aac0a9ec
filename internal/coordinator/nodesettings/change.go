package nodesettings

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"ledgersync/internal/source/tip"
	"ledgersync/internal/wire/protocol"
)

// MaxSizeBytes leaves a third of the record for the stores and the tail.
const MaxSizeBytes = 32 << 10

// applyConfiguration returns settings with the sources of configured, and with each of its values other than zero.
func applyConfiguration(settings protocol.NodeSettings, configured *protocol.NodeSettings) protocol.NodeSettings {
	applyValues(&settings, getValues(configured))
	settings.TransientTimeout = cmp.Or(settings.TransientTimeout, DefaultTransientTimeout)
	settings.PublishGrace = cmp.Or(settings.PublishGrace, DefaultPublishGrace)
	settings.Mirrors = configured.Mirrors
	settings.MetaSources = configured.MetaSources
	settings.NetworkURLs = configured.NetworkURLs
	settings.LastRemovals = nil
	return settings
}

// HaveEqualValues compares two settings as the record stores them, apart from their revisions.
func HaveEqualValues(a, b protocol.NodeSettings) bool {
	b.Revision = a.Revision
	encodedA, _ := json.Marshal(a)
	encodedB, _ := json.Marshal(b)
	return bytes.Equal(encodedA, encodedB)
}

func getValues(settings *protocol.NodeSettings) protocol.SettingsChange {
	return protocol.SettingsChange{
		Replicas: settings.Replicas, TransientTimeout: settings.TransientTimeout, PublishGrace: settings.PublishGrace,
		StoreTimeout: settings.StoreTimeout, NetworkURLs: settings.NetworkURLs,
	}
}

func applyValues(settings *protocol.NodeSettings, change protocol.SettingsChange) {
	settings.Replicas = cmp.Or(change.Replicas, settings.Replicas)
	settings.TransientTimeout = cmp.Or(change.TransientTimeout, settings.TransientTimeout)
	settings.PublishGrace = cmp.Or(change.PublishGrace, settings.PublishGrace)
	settings.StoreTimeout = cmp.Or(change.StoreTimeout, settings.StoreTimeout)
}

// Change returns settings after the change of request. configured supplies the full URL of
// a source that request restores by its name. storeCount is the number of stores that can hold a replica.
func Change(
	settings protocol.NodeSettings, configured *protocol.NodeSettings, request *protocol.AdminRequest, storeCount int,
) (_ protocol.NodeSettings, err error) {
	previous := settings
	switch {
	case request.SetMirror != nil:
		err = setSource(&settings, configured, *request.SetMirror, request.IsUnchecked)
	case request.RemoveMirror != "":
		err = removeSource(&settings, configured, request.RemoveMirror)
	case request.ChangeSettings != nil:
		err = applyChange(&settings, *request.ChangeSettings, storeCount)
	case request.ApplySettings != nil:
		err = applyChange(&settings, getValues(request.ApplySettings), storeCount)
		settings = applyConfiguration(settings, request.ApplySettings)
	}
	return settings, cmp.Or(err, CheckSize(&settings, &previous))
}

// SetsNetwork reports whether request states all network endpoints of the node.
func SetsNetwork(request *protocol.AdminRequest) bool {
	if change := request.ChangeSettings; change != nil {
		return change.RemoveNetwork || len(change.NetworkURLs) > 0
	}
	return request.ApplySettings != nil
}

// CheckSize returns an error if settings exceeds MaxSizeBytes and has longer sources than
// previous. An earlier release stored larger settings, which can still be used and reduced.
func CheckSize(settings, previous *protocol.NodeSettings) error {
	measureSources := func(s *protocol.NodeSettings) int {
		encoded, _ := json.Marshal(slices.Concat(s.Mirrors, s.MetaSources))
		return len(encoded) + len(strings.Join(s.NetworkURLs, ""))
	}
	if encoded, _ := json.Marshal(settings); len(encoded) > MaxSizeBytes && measureSources(settings) > measureSources(previous) {
		return fmt.Errorf("the settings would take %d bytes, and the limit is %d", len(encoded), MaxSizeBytes)
	}
	return nil
}

func applyChange(settings *protocol.NodeSettings, change protocol.SettingsChange, storeCount int) error {
	if change.Replicas < 0 || change.Replicas > storeCount {
		return fmt.Errorf("replicas is %d, expected 1 to the number of stores, which is %d", change.Replicas, storeCount)
	}
	if min(change.TransientTimeout, change.PublishGrace, change.StoreTimeout) < 0 {
		return fmt.Errorf("the durations are %v, %v and %v, expected none negative", change.TransientTimeout, change.PublishGrace,
			change.StoreTimeout)
	}
	applyValues(settings, change)
	if len(change.NetworkURLs) > 0 {
		client, err := tip.NewClient(change.NetworkURLs...)
		if err != nil {
			return err
		}
		client.Close()
	} else if !change.RemoveNetwork {
		return nil
	}
	settings.NetworkURLs = change.NetworkURLs
	return nil
}

// Replace does nothing if the record's settings have changed since settings was derived from them.
func Replace(record *protocol.Record, settings protocol.NodeSettings) {
	if record.Settings.Revision == settings.Revision {
		record.Settings = settings
		record.Settings.Revision++
	}
}
