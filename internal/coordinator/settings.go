package coordinator

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"strings"

	"ledgersync/internal/consensus"
	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/source/tip"
	"ledgersync/internal/wire/protocol"
)

// maxSettingsBytes leaves a third of the record for the stores and the tail.
const maxSettingsBytes = 32 << 10

// seedSettings commits the configuration as the settings of a new node, or of one whose settings precede
// Options.MinSettingsRevision. A node without an identity counts as new until a command changes
// its settings, so that a correction of the configuration can end a failed first start.
func (s *server) seedSettings(ctx context.Context, term *consensus.Term, record *protocol.Record) error {
	stored := record.Settings
	isNew := stored.Revision == 0 || stored.Revision == 1 && record.Identity == protocol.Identity{}
	if !isNew && stored.Revision >= s.options.MinSettingsRevision {
		for _, difference := range listDifferences(&stored, &s.options) {
			slog.Warn("the node keeps its settings until 'ledgersync settings apply'", "difference", difference)
		}
		return nil
	}
	seeded := buildSeededSettings(record, &s.options)
	if err := checkSettingsSize(&seeded, &stored); err != nil {
		return &FlagError{newRefusal("with the configured sources, %v; configure fewer or shorter URLs", err)}
	}
	_, err := term.Update(ctx, func(record *protocol.Record) error {
		if record.Settings.Revision == stored.Revision {
			record.Settings = seeded
		}
		return nil
	})
	return err
}

// buildSeededSettings returns the configured settings, with the mirrors that commands have added to those of record.
func buildSeededSettings(record *protocol.Record, options *Options) protocol.NodeSettings {
	stored := &record.Settings
	seeded := applyConfiguration(*stored, options.getSettings())
	seeded.Revision = max(1, options.MinSettingsRevision)
	for _, config := range stored.Mirrors {
		if config.IsAdded && findMirror(seeded.Mirrors, config.URL) < 0 {
			seeded.Mirrors = append(slices.Clip(seeded.Mirrors), config)
		}
	}
	// A migrated record may have ledgers and only the effects of the mirror commands. The leader then estimates its replicas.
	if stored.Revision == 0 && !options.isRunBySync() {
		for _, name := range stored.LastRemovals {
			seeded.Mirrors = withoutMirror(seeded.Mirrors, name)
		}
		for _, config := range stored.Mirrors {
			seeded.Mirrors = append(withoutMirror(seeded.Mirrors, config.URL), config)
		}
		if record.Watermark.Ledger > 0 {
			seeded.Replicas = 0
			return seeded
		}
	}
	seeded.Replicas = cmp.Or(seeded.Replicas, getDefaultReplicas(record))
	return seeded
}

func getDefaultReplicas(record *protocol.Record) int {
	return min(2, max(1, countActiveStores(record)))
}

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

// haveEqualValues compares two settings as the record stores them, apart from their revisions.
func haveEqualValues(a, b protocol.NodeSettings) bool {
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

// changeSettings returns settings after the change of request. configured supplies the full URL of
// a source that request restores by its name. storeCount is the number of stores that can hold a replica.
func changeSettings(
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
	return settings, cmp.Or(err, checkSettingsSize(&settings, &previous))
}

// checkSettingsSize returns an error if settings exceeds maxSettingsBytes and has longer sources than
// previous. An earlier release stored larger settings, which can still be used and reduced.
func checkSettingsSize(settings, previous *protocol.NodeSettings) error {
	measureSources := func(s *protocol.NodeSettings) int {
		encoded, _ := json.Marshal(slices.Concat(s.Mirrors, s.MetaSources))
		return len(encoded) + len(strings.Join(s.NetworkURLs, ""))
	}
	if encoded, _ := json.Marshal(settings); len(encoded) > maxSettingsBytes && measureSources(settings) > measureSources(previous) {
		return fmt.Errorf("the settings would take %d bytes, and the limit is %d", len(encoded), maxSettingsBytes)
	}
	return nil
}

func applyChange(settings *protocol.NodeSettings, change protocol.SettingsChange, storeCount int) error {
	if change.Replicas < 0 || change.Replicas > storeCount {
		return fmt.Errorf("replicas is %d, expected 1 to the number of stores, which is %d", change.Replicas, storeCount)
	}
	if min(change.TransientTimeout, change.PublishGrace, change.StoreTimeout) < 0 {
		return fmt.Errorf("the durations are %v, %v and %v, expected none negative", change.TransientTimeout, change.PublishGrace, change.StoreTimeout)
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

// findMirror returns the index of url in mirrors, whatever its credentials, or -1.
func findMirror(mirrors []protocol.MirrorConfig, url string) int {
	name := getMirrorName(url)
	return slices.IndexFunc(mirrors, func(config protocol.MirrorConfig) bool { return config.URL == url || getMirrorName(config.URL) == name })
}

// withoutMirror returns a copy of mirrors that lacks url, whatever its credentials.
func withoutMirror(mirrors []protocol.MirrorConfig, url string) []protocol.MirrorConfig {
	name := getMirrorName(url)
	return slices.DeleteFunc(slices.Clone(mirrors), func(config protocol.MirrorConfig) bool { return getMirrorName(config.URL) == name })
}

// getMirrorName returns the URL by which statistics name a mirror. It is empty for an invalid URL.
func getMirrorName(url string) string {
	name, _ := mirror.NormalizeURL(url)
	return name
}

// setSource adds or changes a mirror, or restores the configured meta source that config names.
func setSource(settings, configured *protocol.NodeSettings, config protocol.MirrorConfig, isUnchecked bool) error {
	known := slices.Concat(settings.Mirrors, configured.Mirrors)
	index := findMirror(known, config.URL)
	if metaSources := slices.Concat(settings.MetaSources, configured.MetaSources); findMirror(metaSources, config.URL) >= 0 {
		source := metaSources[findMirror(metaSources, config.URL)]
		if findMirror(settings.MetaSources, config.URL) < 0 {
			settings.MetaSources = append(slices.Clip(settings.MetaSources), source)
		}
		if index < 0 {
			return checkRestoredMetaSource(source, config)
		}
	}
	name, err := mirror.NormalizeURL(config.URL)
	if err != nil {
		return err
	}
	if index >= 0 && mirror.IsName(config.URL) {
		if config.IsCloneSource = known[index].IsCloneSource; isUnchecked || mirror.IsCapChange(config) {
			config.URL = known[index].URL
		}
	}
	if httpclient.HasHiddenPath(config.URL) {
		if index < 0 {
			return fmt.Errorf("%s has a hidden path and is not a mirror of this node; give the full URL", name)
		}
		config.URL, config.IsCloneSource = known[index].URL, known[index].IsCloneSource
	}
	config.IsAdded = true
	settings.Mirrors = append(withoutMirror(settings.Mirrors, name), config)
	return nil
}

// removeSource removes the mirror and the meta source with url, which may be the name in status.
func removeSource(settings, configured *protocol.NodeSettings, url string) error {
	name, err := mirror.NormalizeURL(url)
	if err != nil {
		return err
	}
	known := slices.Concat(settings.Mirrors, settings.MetaSources, configured.Mirrors, configured.MetaSources)
	if findMirror(known, name) < 0 && !slices.Contains(settings.LastRemovals, name) {
		return fmt.Errorf("%s is not a mirror of this node", name)
	}
	remaining := withoutMirror(settings.Mirrors, name)
	if len(remaining) == 0 {
		return fmt.Errorf("%s is the only mirror; add another first", name)
	}
	if slices.ContainsFunc(settings.Mirrors, isArchive) && !slices.ContainsFunc(remaining, isArchive) {
		return fmt.Errorf("%s is the only mirror, since a backup has no transactions files; add another first", name)
	}
	settings.Mirrors = remaining
	settings.MetaSources = withoutMirror(settings.MetaSources, name)
	settings.LastRemovals = []string{name}
	return nil
}

// isArchive reports false for a backup, which is a clone source that is not the query URL of a node.
func isArchive(config protocol.MirrorConfig) bool {
	return !config.IsCloneSource || strings.HasPrefix(getMirrorName(config.URL), "http")
}
