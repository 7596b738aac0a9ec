package protocol

import "time"

// NodeSettings is the part of the configuration that belongs to the node, not to a coordinator. It
// is in the Record. Its slices are replaced, never modified.
type NodeSettings struct {
	// Revision grows with each change. It is 0 if the node has no settings yet.
	Revision uint64

	Replicas                                     int
	TransientTimeout, PublishGrace, StoreTimeout time.Duration

	NetworkURLs []string
	// Mirrors holds the configured mirrors, and SetMirrors and RemovedMirrors the changes made by commands.
	Mirrors, SetMirrors []MirrorConfig
	// MetaSources holds the configured meta sources. RemovedMirrors applies to them too.
	MetaSources []MirrorConfig `json:",omitempty"`
	// RemovedMirrors and RemovedNetworkURLs keep a configuration from adding these sources again.
	RemovedMirrors, RemovedNetworkURLs []string
	// RunID identifies the last run of sync whose flags have replaced those changes.
	RunID string `json:",omitempty"`
}

// SettingsChange sets the NodeSettings for which it has a value other than zero.
type SettingsChange struct {
	Replicas                                     int
	TransientTimeout, PublishGrace, StoreTimeout time.Duration
	NetworkURLs                                  []string
	RemoveNetwork                                bool
}
