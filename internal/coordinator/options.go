package coordinator

import (
	"cmp"
	"net"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"ledgersync/internal/coordinator/nodesettings"
	"ledgersync/internal/coordinator/survey"
	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

// Options configures one coordinator. The values that protocol.NodeSettings holds create a new
// node. An existing one keeps the settings in its record, unless they precede MinSettingsRevision.
type Options struct {
	// NodeID is node_id.
	NodeID string
	Name   string
	Zone   string // may be empty
	// Address is the host:port at which other processes reach Listener. It should be an element of Coordinators.
	Address string
	// Coordinators holds the address of every coordinator.
	Coordinators []string
	// StoreNames holds the stores of a new node.
	StoreNames []string
	// Directory holds the coordinator's files on FS, which defaults to the operating system's. Run creates and migrates it.
	Directory string
	FS        vfs.FS

	Listener    net.Listener
	Credentials *transport.Credentials
	// Registerer receives the metrics. It may be nil.
	Registerer prometheus.Registerer

	Engine string
	// Passphrase is found from the network or the mirrors if it is empty.
	Passphrase string
	// SegmentSize, if 0, is that of the stored node, or else SourceSegmentSize, that of the clone sources, or else the default.
	SegmentSize, SourceSegmentSize chain.SegmentSize
	Replicas                       int
	// Workers is the number of workers expected at the start, or 0 if unknown.
	Workers int

	Mirrors       []protocol.MirrorConfig
	MetaSources   []protocol.MirrorConfig
	TrustedHashes []chain.Anchor // in ascending order
	NetworkURLs   []string
	ReadThrough   bool
	// RemoteLevel is as in config.Node. It has no effect without ReadThrough.
	RemoteLevel int

	// CloneSources holds the URLs of nodes and backups. ContentDigest, unless it is zero, must prove their meta.
	CloneSources  []string
	ContentDigest chain.Anchor

	// TransientTimeout is how long a file may fail without a definite answer.
	TransientTimeout time.Duration
	// PublishGrace is how long the newest checkpoint may be missing before the sync halts.
	PublishGrace time.Duration
	// StoreTimeout is how long a store may be away before its segments are replaced. With 0 it depends on their size.
	StoreTimeout time.Duration
	// MinSettingsRevision makes the configuration replace settings of a lower revision. sync sets it, to apply its flags once.
	MinSettingsRevision uint64
}

// ConfigurationError reports that the node cannot start without a change of its configuration.
type ConfigurationError struct{ error }

// FlagError wraps a ConfigurationError or a transport.RefusedError that is due to the flags, and not to the content of a source.
type FlagError struct{ error }

func (e *FlagError) Unwrap() error { return e.error }

// defaultRemoteLevel balances the workers' starts against the stores' cores; see journal/deep-levels.md.
const defaultRemoteLevel = 7

// getRemoteLevel returns protocol.Settings.RemoteLevel.
func (o *Options) getRemoteLevel() int {
	if !o.ReadThrough || !engine.ComputesState(o.Engine) || o.RemoteLevel == bucketlist.LevelCount {
		return 0
	}
	return cmp.Or(o.RemoteLevel, defaultRemoteLevel)
}

// isRunBySync reports whether the operator changes the settings by a restart with other flags.
func (o *Options) isRunBySync() bool { return o.MinSettingsRevision > 0 }

// getSettings returns the configured settings, without defaults.
func (o *Options) getSettings() *protocol.NodeSettings {
	return &protocol.NodeSettings{
		Replicas: o.Replicas, TransientTimeout: o.TransientTimeout, PublishGrace: o.PublishGrace, StoreTimeout: o.StoreTimeout,
		NetworkURLs: o.NetworkURLs, Mirrors: o.Mirrors, MetaSources: o.MetaSources,
	}
}

// listOtherCoordinators returns the addresses of the other coordinators.
func (o *Options) listOtherCoordinators() []string {
	if len(o.Coordinators) <= 1 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(o.Coordinators), func(address string) bool { return address == o.Address })
}

func (o *Options) getSurveyOptions() survey.Options {
	return survey.Options{
		Engine: o.Engine, Mirrors: o.Mirrors, TrustedHashes: o.TrustedHashes, NetworkURLs: o.NetworkURLs,
		TransientTimeout: cmp.Or(o.TransientTimeout, nodesettings.DefaultTransientTimeout), Workers: o.Workers, RemoteLevel: o.getRemoteLevel(),
		HasCloneSources: len(o.CloneSources) > 0, HasMetaSources: len(o.MetaSources) > 0,
	}
}

func (o *Options) getConfiguration() *nodesettings.Configuration {
	return &nodesettings.Configuration{NodeSettings: *o.getSettings(), Name: o.Name, MinRevision: o.MinSettingsRevision}
}
