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
	Mirrors     []MirrorConfig
	MetaSources []MirrorConfig `json:",omitempty"`
	// LastRemovals names the sources of the last removal, whose request is repeated if its reply is lost.
	LastRemovals []string `json:",omitempty"`
}

// SettingsChange sets the NodeSettings for which it has a value other than zero.
type SettingsChange struct {
	Replicas                                     int
	TransientTimeout, PublishGrace, StoreTimeout time.Duration
	NetworkURLs                                  []string
	RemoveNetwork                                bool
}
