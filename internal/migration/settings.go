package migration

import (
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/wire/protocol"
)

// legacySettings is the settings of formats 1 and 2. Format 1 had only SetMirrors and RemovedMirrors, and its Revision is 0.
type legacySettings struct {
	Revision                                     uint64
	Replicas                                     int
	TransientTimeout, PublishGrace, StoreTimeout time.Duration

	NetworkURLs, RemovedNetworkURLs []string
	// Mirrors and MetaSources hold the configured sources, and SetMirrors and RemovedMirrors the changes made by commands.
	Mirrors, MetaSources, SetMirrors []protocol.MirrorConfig
	RemovedMirrors                   []string
}

// convert returns the settings with the sources that were in use.
func (s *legacySettings) convert() protocol.NodeSettings {
	converted := protocol.NodeSettings{
		Revision: s.Revision, Replicas: s.Replicas, NetworkURLs: s.NetworkURLs,
		TransientTimeout: s.TransientTimeout, PublishGrace: s.PublishGrace, StoreTimeout: s.StoreTimeout,
		Mirrors: slices.Clone(s.Mirrors), MetaSources: slices.Clone(s.MetaSources),
	}
	for _, removed := range s.RemovedMirrors {
		converted.Mirrors = deleteMirror(converted.Mirrors, removed)
		converted.MetaSources = slices.DeleteFunc(deleteMirror(converted.MetaSources, removed), func(source protocol.MirrorConfig) bool {
			return removed == getLegacyName(source.URL)
		})
	}
	for _, added := range s.SetMirrors {
		added.IsAdded = true
		converted.Mirrors = append(deleteMirror(converted.Mirrors, added.URL), added)
	}
	if s.Revision == 0 { // The first leader applies them to its configuration.
		converted.LastRemovals = s.RemovedMirrors
	}
	return converted
}

// deleteMirror deletes address from mirrors, whatever its credentials.
func deleteMirror(mirrors []protocol.MirrorConfig, address string) []protocol.MirrorConfig {
	deletedName, _ := mirror.NormalizeURL(address) // Every stored URL has been parsed.
	return slices.DeleteFunc(mirrors, func(config protocol.MirrorConfig) bool {
		name, _ := mirror.NormalizeURL(config.URL)
		return name == deletedName
	})
}

// getLegacyName returns the name under which release 3652da2 stored the removal of the HTTP meta source
// at address, and is empty for any other source. The result may contain a key, so it is only for comparisons.
func getLegacyName(address string) string {
	parsed, err := url.Parse(address)
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return ""
	}
	elements := strings.Split(strings.TrimRight(parsed.EscapedPath(), "/"), "/")
	for index, element := range elements {
		hasUpperCase := len(element) >= 8 && strings.ContainsFunc(element, unicode.IsUpper)
		hasDigits := len(element) >= 16 && strings.ContainsFunc(element, unicode.IsDigit)
		if hasUpperCase || hasDigits {
			elements[index] = httpclient.HiddenKeyPrefix
		}
	}
	return httpclient.GetOrigin(parsed) + strings.Join(elements, "/")
}
