// Package localsync syncs a node on one machine: it checks the data directory
// and the sources, runs the cluster, and reports its progress.
package localsync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"time"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/command/config"
	"ledgersync/internal/command/preflight"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/vfs"
	"ledgersync/internal/store/segmentstore"
	"ledgersync/internal/wire/protocol"
)

// Options configures a sync. A zero count in Spec takes the value of the
// previous run in the directory, or else a default that suits the machine.
type Options struct {
	Directory string
	Spec      cluster.Spec // its Anchors and QueryListener are set by Run
	// Listen opens the query endpoint and returns it with its URL.
	Listen func() (*net.TCPListener, string, error)
	// Hangups, if not nil, delivers the signals that are passed on to the stores.
	Hangups        <-chan os.Signal
	ExitWhenSynced bool
	// ConfirmReplicas may refuse the number of replicas before anything is changed. presentCount is 0 for a new node.
	ConfirmReplicas func(presentCount, newCount int) error
	// PrepareAuditReport, if set, is called before any work. It returns the function that writes the report when the sync ends.
	PrepareAuditReport func() (func(write func(io.Writer) error) error, error)
	// Output receives the summary, and Diagnostics the progress, warnings and errors.
	Output, Diagnostics io.Writer
}

// InputError reports options that are invalid in themselves.
type InputError struct{ error }

// Run syncs and then serves until ctx ends. It leaves the directory unmodified
// if that is in use or holds another node. With ExitWhenSynced it returns nil
// at the target, and a *HaltError at a halt once no other work remains.
func Run(ctx context.Context, options Options) error {
	start := time.Now()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	directory, err := cluster.OpenDirectory(options.Directory)
	if err != nil {
		return fmt.Errorf("--data: %w", err)
	}
	defer directory.Close()
	var writeAuditReport func(func(io.Writer) error) error
	if options.PrepareAuditReport != nil { // The report may be in the directory, which now exists.
		if writeAuditReport, err = options.PrepareAuditReport(); err != nil {
			return err
		}
	}
	directory.WaitForPreviousChildren(ctx)
	spec := &options.Spec
	spec.Coordinators = cmp.Or(spec.Coordinators, directory.Layout.Coordinators, 1)
	if err := config.CheckCoordinatorCount("--coordinators", spec.Coordinators); err != nil {
		return &InputError{err}
	}
	record, err := directory.ReadRecord(spec.Coordinators)
	if err != nil {
		return fmt.Errorf("--data %s: %w", options.Directory, err)
	}
	sources, err := resolveSpec(spec, directory.Layout, record)
	if err != nil {
		return &InputError{err}
	}
	if err := checkStoredNode(directory, spec, record); err != nil {
		return fmt.Errorf("--data %s: %w", options.Directory, err)
	}
	if err := spec.CheckReplicas(); err != nil {
		return &InputError{err}
	}
	if err := checkSourceDirectories(sources, &record.Settings); err != nil {
		return err
	}
	if err := options.ConfirmReplicas(record.Settings.Replicas, spec.Node.Replicas); err != nil {
		return err
	}
	isResuming := record.Identity != protocol.Identity{}
	if !isResuming {
		if err := preflight.AdoptCloneSources(ctx, &spec.Node, sources); err != nil {
			return err
		}
	}
	listener, url, err := options.Listen()
	if err != nil {
		return err
	}
	defer listener.Close()
	spec.QueryListener = listener

	warnings := make(chan string, len(sources.Mirrors)+len(sources.MetaSources)+3) // one for each source, the network, the trusted hash and the disk
	checks := preflight.Options{
		MetaSources: sources.MetaSources, CloneSources: sources.CloneSources,
		Mirrors: sources.Mirrors, Anchors: sources.Anchors, NetworkURLs: spec.Node.NetworkURLs,
		Passphrase: spec.Node.Passphrase, PassphraseSource: "--network-passphrase",
		Engine: spec.Node.Engine, Directory: directory.Path, Replicas: spec.Node.Replicas, Watermark: record.Watermark.Ledger,
		Warn: func(message string) { warnings <- message },
	}
	if isResuming {
		checks.IsResuming, checks.PassphraseSource = true, "the data directory "+options.Directory
	}
	if err := preflight.Run(ctx, checks); err != nil {
		return err
	}
	processes, err := cluster.New(directory, *spec)
	if err != nil {
		return fmt.Errorf("--data %s: %w", options.Directory, err)
	}
	defer processes.Stop()
	processes.Start()
	go processes.ForwardToStores(options.Hangups)
	go processes.RemoveRetiredCoordinators(ctx)
	fmt.Fprintf(options.Diagnostics, "Query endpoint: %s\nCoordinators: %d, stores: %d, workers: %d. Logs: %s\n",
		url, spec.Coordinators, spec.Node.Stores, spec.Node.Workers, directory.GetLogDirectory())
	m := &monitor{Options: &options, cluster: processes, logDirectory: directory.GetLogDirectory(), start: start, warnings: warnings}
	err = m.run(ctx)
	if writeAuditReport != nil && m.latest != nil {
		err = errors.Join(err, saveAuditReport(context.WithoutCancel(ctx), processes, writeAuditReport))
	}
	return err
}

func saveAuditReport(ctx context.Context, processes *cluster.Cluster, writeOutput func(func(io.Writer) error) error) error {
	if err := writeOutput(func(file io.Writer) error { return processes.WriteAuditReport(ctx, file) }); err != nil {
		return fmt.Errorf("--audit-report: %w", err)
	}
	return nil
}

// resolveSpec validates spec and sets its defaults. record is the newest of the members of the previous run.
func resolveSpec(spec *cluster.Spec, previous cluster.Layout, record *protocol.Record) (config.Sources, error) {
	node := &spec.Node
	node.Workers, node.Stores = cmp.Or(node.Workers, cluster.GetDefaultWorkerCount()), cmp.Or(node.Stores, previous.Stores)
	if node.Replicas == 0 {
		var err error
		if node.Replicas, err = getKeptReplicas(node.Stores, previous, record); err != nil {
			return config.Sources{}, err
		}
	}
	sources, err := node.Resolve()
	if err != nil {
		return sources, err
	}
	spec.Anchors = sources.Anchors
	return sources, nil
}

// getKeptReplicas returns the replicas of a run without --replicas, or 0 for the default. A lower count deletes
// copies, so only that flag may give one: neither another number of stores, nor the loss of a file.
func getKeptReplicas(storeCount int, previous cluster.Layout, record *protocol.Record) (int, error) {
	const defaultCount = 2
	keptCount := max(previous.Replicas, record.Settings.Replicas)
	hasData := record.Identity != protocol.Identity{}
	mayExceedDefault := hasData && previous.Stores > defaultCount
	switch {
	case keptCount == 0 && mayExceedDefault:
		return 0, fmt.Errorf("neither the layout file nor a record has the replicas of the %d stores; give --replicas", previous.Stores)
	case previous.Stores == 1 && storeCount > 1: // One replica was no choice.
		return max(keptCount, defaultCount), nil
	}
	return keptCount, nil
}

// checkSourceDirectories returns an *InputError for an unusable local source, unless stored has its URL. Such a path was valid
// in an earlier run, so its volume may be unmounted: a mirror is left to the probe of preflight.Run, and a meta source is a plain error.
func checkSourceDirectories(sources config.Sources, stored *protocol.NodeSettings) error {
	containsURL := func(configs []protocol.MirrorConfig, url string) bool {
		return slices.ContainsFunc(configs, func(other protocol.MirrorConfig) bool { return other.URL == url })
	}
	for _, mirror := range sources.Mirrors {
		if containsURL(stored.Mirrors, mirror.URL) {
			continue
		}
		if err := config.CheckMirrorDirectory(mirror); err != nil {
			return &InputError{fmt.Errorf("--mirror %w", err)}
		}
	}
	for _, source := range sources.MetaSources {
		if err := config.CheckLakeDirectory(source); err != nil {
			if err = fmt.Errorf("--meta-source %w", err); containsURL(stored.MetaSources, source.URL) {
				return err
			}
			return &InputError{err}
		}
	}
	return nil
}

// checkStoredNode returns an error if the members in directory contradict spec. Otherwise it gives spec their
// names, passphrase and segment size. record is their newest, whose identity is zero for a new node.
func checkStoredNode(directory *cluster.Directory, spec *cluster.Spec, record *protocol.Record) error {
	if stored, node := record.Identity, &spec.Node; stored != (protocol.Identity{}) {
		node.Passphrase = cmp.Or(node.Passphrase, stored.Passphrase)
		node.SegmentLedgers = cmp.Or(node.SegmentLedgers, int(stored.SegmentSize))
		requested := protocol.Identity{
			FormatVersion: protocol.FormatVersion, Engine: node.Engine,
			Passphrase: node.Passphrase, SegmentSize: chain.SegmentSize(node.SegmentLedgers),
		}
		if err := requested.CheckMatch(stored); err != nil {
			return fmt.Errorf("it holds a node that does not match the flags: %w", err)
		}
	}
	for _, path := range directory.ListStoreDirectories() {
		if anchor, hash, found := segmentstore.FindStoredAnchor(vfs.OS{}, path, spec.Anchors); found && hash != anchor.Hash {
			return fmt.Errorf("it holds another chain, %q: its ledger %d has the hash %s, but the trusted hash is %s",
				record.Identity.Passphrase, anchor.Ledger, hash, anchor.Hash)
		}
	}
	return spec.SelectStores(directory.Layout, record)
}
