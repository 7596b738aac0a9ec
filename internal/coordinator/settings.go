package coordinator

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/source/tip"
	"ledgersync/internal/wire/protocol"
)

// maxSettingsBytes leaves a third of the record for the stores and the tail.
const maxSettingsBytes = 32 << 10

// mergeSettings returns stored with what options may change. A configuration fills the values that the node
// lacks and adds sources. It changes and removes nothing, so a coordinator that lacks a key does no harm.
func mergeSettings(stored protocol.NodeSettings, options Options, memberCount int) protocol.NodeSettings {
	merged := stored
	if options.ReplacesSettings || stored.Revision == 0 {
		applyValues(&merged, options.getValues())
		merged.Mirrors, merged.NetworkURLs, merged.RemovedNetworkURLs = options.Mirrors, options.NetworkURLs, nil
		merged.MetaSources = nil
	}
	merged.MetaSources = mergeMetaSources(merged.MetaSources, options.MetaSources)
	merged.Replicas = cmp.Or(merged.Replicas, min(2, max(1, memberCount)))
	merged.TransientTimeout, merged.PublishGrace = cmp.Or(merged.TransientTimeout, DefaultTransientTimeout), cmp.Or(merged.PublishGrace, DefaultPublishGrace)
	for _, config := range options.Mirrors {
		if findMirror(merged.Mirrors, config.URL) < 0 {
			merged.Mirrors = append(slices.Clone(merged.Mirrors), config)
		}
	}
	for _, url := range options.NetworkURLs {
		if !slices.Contains(merged.NetworkURLs, url) && !slices.Contains(merged.RemovedNetworkURLs, url) {
			merged.NetworkURLs = append(slices.Clone(merged.NetworkURLs), url)
		}
	}
	return merged
}

// haveEqualValues compares two settings as the record stores them, apart from their revisions.
func haveEqualValues(a, b protocol.NodeSettings) bool {
	b.Revision = a.Revision
	encodedA, _ := json.Marshal(a)
	encodedB, _ := json.Marshal(b)
	return bytes.Equal(encodedA, encodedB)
}

// restoreFlaggedSources undoes, with ReplacesSettings, what commands removed or changed before this run started, since its flags list the sources.
func (l *leader) restoreFlaggedSources(settings protocol.NodeSettings) protocol.NodeSettings {
	if l.options.ReplacesSettings && settings.RunID != l.options.RunID {
		settings.RunID, settings.RemovedMirrors = l.options.RunID, nil
		for _, config := range l.options.Mirrors {
			settings.SetMirrors = withoutMirror(settings.SetMirrors, config.URL)
		}
	}
	return settings
}

func (o *Options) getValues() protocol.SettingsChange {
	return protocol.SettingsChange{Replicas: o.Replicas, TransientTimeout: o.TransientTimeout, PublishGrace: o.PublishGrace, StoreTimeout: o.StoreTimeout}
}

func applyValues(settings *protocol.NodeSettings, change protocol.SettingsChange) {
	settings.Replicas = cmp.Or(change.Replicas, settings.Replicas)
	settings.TransientTimeout = cmp.Or(change.TransientTimeout, settings.TransientTimeout)
	settings.PublishGrace = cmp.Or(change.PublishGrace, settings.PublishGrace)
	settings.StoreTimeout = cmp.Or(change.StoreTimeout, settings.StoreTimeout)
}

// listIgnoredKeys describes each value of options that differs from the node's and so has no effect.
func listIgnoredKeys(settings *protocol.NodeSettings, options *Options) (messages []string) {
	compare := func(key string, isSet bool, configured, actual any) {
		if isSet && configured != actual {
			messages = append(messages, fmt.Sprintf("%s is %v in the configuration of %s, but the node keeps %v; correct the configuration, or run 'ledgersync settings set %[1]s=%[2]v'",
				key, configured, options.Name, actual))
		}
	}
	compare("replicas", options.Replicas != 0, options.Replicas, settings.Replicas)
	compare("transient_timeout", options.TransientTimeout != 0, options.TransientTimeout, settings.TransientTimeout)
	compare("publish_grace", options.PublishGrace != 0, options.PublishGrace, settings.PublishGrace)
	compare("store_timeout", options.StoreTimeout != 0, options.StoreTimeout, settings.StoreTimeout)
	used := listMirrors(settings)
	for _, config := range options.Mirrors {
		// An entry that is unchanged since the node stored it may have been overridden on purpose.
		if index := findMirror(used, config.URL); index >= 0 && used[index] != config && !slices.Contains(settings.Mirrors, config) {
			messages = append(messages, fmt.Sprintf("mirror %s has other caps or credentials in the configuration of %s than in the node; to change them, run 'ledgersync mirror add'", getMirrorName(config.URL), options.Name))
		}
	}
	if len(options.MetaSources) > 0 && len(listMetaSources(settings)) == 0 {
		messages = append(messages, fmt.Sprintf("every meta source in the configuration of %s was removed; correct the configuration, or run 'ledgersync mirror add --no-check URL' to use one again", options.Name))
	}
	return messages
}

// changeSettings returns settings after the change of request. storeCount is the number of stores that can hold a replica.
func changeSettings(settings protocol.NodeSettings, request *protocol.AdminRequest, storeCount int) (_ protocol.NodeSettings, err error) {
	previous := settings
	switch {
	case request.SetMirror != nil && restoreMetaSource(&settings, request.SetMirror.URL):
		err = checkRestoredMetaSource(&settings, *request.SetMirror)
	case request.SetMirror != nil:
		err = setMirror(&settings, *request.SetMirror, request.IsUnchecked)
	case request.RemoveMirror != "" && findMirror(listMirrors(&settings), request.RemoveMirror) < 0 && removeMetaSource(&settings, request.RemoveMirror):
	case request.RemoveMirror != "":
		err = removeMirror(&settings, request.RemoveMirror) // This also removes a meta source with the same URL.
	case request.ChangeSettings != nil:
		err = applyChange(&settings, *request.ChangeSettings, storeCount)
	}
	return settings, cmp.Or(err, checkSettingsSize(&settings, &previous))
}

// checkSettingsSize returns an error if settings exceeds maxSettingsBytes and has longer sources than
// previous. An earlier release stored larger settings, which can still be used and reduced.
func checkSettingsSize(settings, previous *protocol.NodeSettings) error {
	measureSources := func(s *protocol.NodeSettings) int {
		encoded, _ := json.Marshal(slices.Concat(s.Mirrors, s.SetMirrors, s.MetaSources))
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
	settings.RemovedNetworkURLs = slices.DeleteFunc(slices.Concat(settings.RemovedNetworkURLs, settings.NetworkURLs), func(url string) bool { return slices.Contains(change.NetworkURLs, url) })
	settings.NetworkURLs = change.NetworkURLs
	return nil
}

// listMirrors returns the configured mirrors with the changes made by commands.
func listMirrors(settings *protocol.NodeSettings) []protocol.MirrorConfig {
	mirrors := slices.Clone(settings.Mirrors)
	for _, url := range settings.RemovedMirrors {
		mirrors = withoutMirror(mirrors, url)
	}
	for _, changed := range settings.SetMirrors {
		mirrors = append(withoutMirror(mirrors, changed.URL), changed)
	}
	return mirrors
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

func setMirror(settings *protocol.NodeSettings, config protocol.MirrorConfig, isUnchecked bool) error {
	name, err := mirror.NormalizeURL(config.URL)
	if err != nil {
		return err
	}
	known := slices.Concat(listMirrors(settings), settings.Mirrors)
	index := findMirror(known, name)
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
	settings.SetMirrors = append(withoutMirror(settings.SetMirrors, name), config)
	settings.RemovedMirrors = withoutName(settings.RemovedMirrors, name)
	return nil
}

func removeMirror(settings *protocol.NodeSettings, url string) error {
	name, err := mirror.NormalizeURL(url)
	if err != nil {
		return err
	}
	mirrors := listMirrors(settings)
	switch remaining := withoutMirror(mirrors, name); {
	case len(remaining) == len(mirrors) && len(withoutName(settings.RemovedMirrors, name)) == len(settings.RemovedMirrors):
		return fmt.Errorf("%s is not a mirror of this node", name)
	case len(remaining) == 0:
		return fmt.Errorf("%s is the only mirror; add another first", name)
	case slices.ContainsFunc(mirrors, isArchive) && !slices.ContainsFunc(remaining, isArchive):
		return fmt.Errorf("%s is the only mirror, since a backup has no transactions files; add another first", name)
	}
	settings.SetMirrors = withoutMirror(settings.SetMirrors, name)
	settings.RemovedMirrors = append(withoutName(settings.RemovedMirrors, name), name)
	return nil
}

// isArchive reports false for a backup, which is a clone source that is not the query URL of a node.
func isArchive(config protocol.MirrorConfig) bool {
	return !config.IsCloneSource || strings.HasPrefix(getMirrorName(config.URL), "http")
}

func withoutName(names []string, name string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(other string) bool { return getMirrorName(other) == name })
}
