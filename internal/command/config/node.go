package config

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"ledgersync/internal/engine"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/source/tip"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/wire/protocol"
)

// MaxProcesses limits the number of stores and of workers.
const MaxProcesses = 4096

// Node is the settings of a node as a whole, which its coordinators read. A
// zero count or duration selects its default.
type Node struct {
	Mirrors           []string // as ParseMirror reads them
	MetaSources       []string // as ParseMetaSource reads them
	TrustedHashesFile string
	TrustedHashes     []string // LEDGER:HASH
	NetworkURLs       []string
	Clone             Clone

	Engine, Passphrase        string
	SegmentLedgers            int
	Stores, Workers, Replicas int
	StoreNames                []string
	// RemoteLevel is the first level of the bucket list that chunks leave to the stores, or bucketlist.LevelCount for none.
	RemoteLevel int

	TransientTimeout, PublishGrace, StoreTimeout time.Duration
}

// AddFlags binds n to flags, with its present values as the defaults.
func (n *Node) AddFlags(flags *pflag.FlagSet) {
	if n.Engine == "" {
		n.Engine = engine.NameReplay
	}
	flags.StringArrayVar(&n.Mirrors, MirrorFlag, n.Mirrors, "archive mirror: an http, https, s3, gs or file `URL` or a path, "+
		"optionally with #max_concurrency=N&max_mbit_s=N&max_bucket_mb=N (repeatable)")
	flags.StringArrayVar(&n.MetaSources, MetaSourceFlag, n.MetaSources, "source of ledger meta: the `URL` or path of a SEP-54 data lake, or a Stellar RPC endpoint, with the caps of --mirror, #trusted=true, and #ledgers_per_batch=N&batches_per_partition=N for a lake without a manifest (repeatable)")
	flags.StringVar(&n.TrustedHashesFile, "trusted-hashes", n.TrustedHashesFile, "`file` of trusted ledger hashes, as written by stellar-core verify-checkpoints")
	flags.StringArrayVar(&n.TrustedHashes, "trusted-hash", n.TrustedHashes, "trusted ledger hash as `LEDGER:HASH` (repeatable)")
	flags.StringArrayVar(&n.NetworkURLs, "network", n.NetworkURLs, "`URL` of a trusted Stellar RPC endpoint whose tip the node follows (repeatable)")
	flags.StringVar(&n.Engine, "engine", n.Engine, "`engine`: replay executes what it can and proves the rest from --meta-source, meta proves every ledger from it, none only proves files by hash")
	flags.StringVar(&n.Passphrase, "network-passphrase", n.Passphrase, "network `passphrase` (default: found from the mirrors and the trust source)")
	flags.IntVar(&n.SegmentLedgers, "segment-ledgers", n.SegmentLedgers, "ledgers in a segment, a multiple of 64, fixed when the node is created (default 256)")
	flags.IntVar(&n.Stores, "stores", n.Stores, "number of stores that sync runs, or that init names (default: that of --store-names, or 1)")
	flags.StringSliceVar(&n.StoreNames, "store-names", n.StoreNames,
		"`NAME` of each store of a new node, separated by commas; 'store add' and 'store drain' change the members later")
	flags.IntVar(&n.Workers, "workers", n.Workers, "number of workers (default: to suit this machine for sync, unknown for a coordinator)")
	flags.IntVar(&n.Replicas, "replicas", n.Replicas, "copies of each segment (default min(2, stores))")
	flags.IntVar(&n.RemoteLevel, "remote-level", n.RemoteLevel, "first `level` of the bucket list that workers query at the stores instead of loading it: 5 to 10, or 11 for none (default 7, and 11 for sync)")
	flags.DurationVar(&n.TransientTimeout, "transient-timeout", n.TransientTimeout, "how long a file may fail without a definite answer before the sync halts (default 5m)")
	flags.DurationVar(&n.PublishGrace, "publish-grace", n.PublishGrace, "how long a trusted checkpoint may be absent from the mirrors before it counts as missing (default 5m)")
	flags.DurationVar(&n.StoreTimeout, "store-timeout", n.StoreTimeout, "how long a store may be away before its segments are replaced (default: as long as a copy of them takes, from 1m to 1h)")
	n.Clone.addFlags(flags)
	MarkPaths(flags, MirrorFlag, MetaSourceFlag, "trusted-hashes")
}

// Sources is the parsed mirrors and trusted hashes of a Node.
type Sources struct {
	Mirrors, MetaSources []protocol.MirrorConfig
	Anchors              []chain.Anchor // ascending
	// CloneSources holds URLs with their tokens. Mirrors ends with their archives.
	CloneSources  []string
	ContentDigest chain.Anchor
}

// Resolve validates n, sets the default counts of stores and replicas, makes the
// mirrors absolute and reads the trusted hashes. An error names the flag and its value.
func (n *Node) Resolve() (sources Sources, err error) {
	if err := n.ResolveCounts(); err != nil {
		return sources, err
	}
	if len(n.Mirrors) == 0 && len(n.Clone.Sources) == 0 {
		return sources, errors.New("--mirror is required; give the URL or path of at least one history archive, or --clone-from")
	}
	if sources.Mirrors, err = n.ResolveMirrors(); err != nil {
		return sources, err
	}
	if err := n.Clone.resolve(&sources); err != nil {
		return sources, err
	}
	switch sources.MetaSources, err = n.resolveMetaSources(); {
	case err != nil:
		return sources, err
	case len(sources.MetaSources) == 0 && len(sources.CloneSources) == 0 && engine.RequiresMetaSource(n.Engine):
		return sources, errors.New("--engine meta needs --meta-source; give the URL or path of a SEP-54 data lake, or a Stellar RPC endpoint")
	case len(sources.MetaSources) > 0 && !engine.GetCapabilities(n.Engine).Has(chain.CapabilityMeta):
		return sources, fmt.Errorf("--engine %s stores no meta; remove it or --meta-source", n.Engine)
	}
	if n.TrustedHashesFile == "" && len(n.TrustedHashes) == 0 && len(n.NetworkURLs) == 0 {
		return sources, errors.New("no source of trust: give --trusted-hashes FILE, --trusted-hash LEDGER:HASH or --network URL, since mirrors alone prove nothing")
	}
	n.NetworkURLs = slices.DeleteFunc(n.NetworkURLs, func(text string) bool { return text == "" })
	for _, networkURL := range n.NetworkURLs {
		client, err := tip.NewClient(networkURL)
		if err != nil {
			return sources, fmt.Errorf("--network %.100q: %w", extractHost(networkURL), err)
		}
		client.Close()
	}
	if sources.Anchors, err = archive.LoadAnchors(n.TrustedHashesFile, n.TrustedHashes); err != nil {
		return sources, err
	}
	if len(sources.Anchors) == 0 && len(n.NetworkURLs) == 0 {
		return sources, fmt.Errorf("no source of trust: --trusted-hashes %s has no hashes", n.TrustedHashesFile)
	}
	return sources, nil
}

// extractHost returns the host of a URL that may be invalid, or "". Its other parts may hold credentials.
func extractHost(text string) string {
	if !strings.Contains(text, "://") {
		text = "//" + text
	}
	parsed, err := url.Parse(text)
	if err != nil || strings.Contains(text, "@") && parsed.User == nil {
		return ""
	}
	return parsed.Host
}

// ResolveCounts validates the engine, counts and timeouts, and sets the default counts of stores and replicas.
func (n *Node) ResolveCounts() error {
	if n.Engine != "" && !slices.Contains(engine.ListNames(), n.Engine) {
		return fmt.Errorf("--engine is %.60q, expected one of %s", n.Engine, strings.Join(engine.ListNames(), ", "))
	}
	if n.SegmentLedgers < 0 || n.SegmentLedgers > segment.MaxLedgerCount || n.SegmentLedgers%chain.CheckpointLedgers != 0 {
		return fmt.Errorf("--segment-ledgers is %d, expected a multiple of %d up to %d", n.SegmentLedgers, chain.CheckpointLedgers, segment.MaxLedgerCount)
	}
	if n.Stores == 0 {
		n.Stores = max(1, len(n.StoreNames))
	}
	if n.Replicas == 0 {
		n.Replicas = min(2, n.Stores)
	}
	if err := n.checkStoreNames(); err != nil {
		return err
	}
	switch {
	case n.Stores < 0 || n.Stores > MaxProcesses:
		return fmt.Errorf("--stores is %d, expected 1 to %d", n.Stores, MaxProcesses)
	case n.Workers < 0 || n.Workers > MaxProcesses:
		return fmt.Errorf("--workers is %d, expected 1 to %d", n.Workers, MaxProcesses)
	case n.Replicas < 0 || n.Replicas > n.Stores:
		return fmt.Errorf("--replicas is %d, expected 1 to --stores, which is %d", n.Replicas, n.Stores)
	case n.RemoteLevel != 0 && (n.RemoteLevel < bucketlist.MinDeepLevel || n.RemoteLevel > bucketlist.LevelCount):
		return fmt.Errorf("--remote-level is %d, expected %d to %d", n.RemoteLevel, bucketlist.MinDeepLevel, bucketlist.LevelCount)
	case n.TransientTimeout < 0 || n.PublishGrace < 0 || n.StoreTimeout < 0:
		return fmt.Errorf("--transient-timeout, --publish-grace and --store-timeout are %v, %v and %v, expected no negative duration",
			n.TransientTimeout, n.PublishGrace, n.StoreTimeout)
	}
	return nil
}

// ResolveMirrors parses n.Mirrors and rewrites them in absolute form. A repeated URL is kept once.
func (n *Node) ResolveMirrors() ([]protocol.MirrorConfig, error) {
	return resolveSources(&n.Mirrors, MirrorFlag, ParseMirror)
}

// resolveMetaSources is ResolveMirrors for n.MetaSources.
func (n *Node) resolveMetaSources() ([]protocol.MirrorConfig, error) {
	n.MetaSources = slices.DeleteFunc(n.MetaSources, func(text string) bool { return text == "" })
	return resolveSources(&n.MetaSources, MetaSourceFlag, ParseMetaSource)
}

func resolveSources(values *[]string, flagName string, parse func(string) (protocol.MirrorConfig, error)) ([]protocol.MirrorConfig, error) {
	var configs []protocol.MirrorConfig
	var texts, names []string
	for _, text := range *values {
		parsed, err := parse(text)
		if err != nil {
			return nil, fmt.Errorf("--%s: %w", flagName, err)
		}
		name, _ := mirror.NormalizeURL(parsed.URL) // it has been parsed
		if index := slices.Index(names, name); index < 0 {
			configs, texts, names = append(configs, parsed), append(texts, formatMirror(parsed)), append(names, name)
		} else if strings.TrimRight(configs[index].URL, "/") != strings.TrimRight(parsed.URL, "/") {
			return nil, fmt.Errorf("--%s: two URLs of %s differ only in their user information or query; keep one, or give them different hosts or paths", flagName, name)
		}
	}
	*values = texts
	return configs, nil
}

// CheckMirrorDirectory returns an error if a mirror is a local path that is not a directory.
func CheckMirrorDirectory(mirror protocol.MirrorConfig) error {
	parsed, err := url.Parse(mirror.URL)
	if err != nil || parsed.Scheme != "file" || mirror.IsCloneSource {
		return nil
	}
	info, err := os.Stat(parsed.Path)
	if err != nil {
		return fmt.Errorf("%s: %w; expected the directory of an archive, or a URL that starts with http://, https:// or file://", parsed.Path, errors.Unwrap(err))
	}
	if !info.IsDir() {
		return fmt.Errorf("%s is a file, expected the directory of an archive", parsed.Path)
	}
	return nil
}
