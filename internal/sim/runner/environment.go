package runner

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"time"

	"ledgersync/internal/command/progress"
	"ledgersync/internal/engine"
	"ledgersync/internal/platform/endpoint"
	"ledgersync/internal/sim/checker"
	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/network"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// environment is everything outside the cluster: the chain, its mirrors and its network.
type environment struct {
	manifest  *generator.Manifest
	anchors   []chain.Anchor
	reference *checker.Reference

	mirrors     mirrorSet
	stopMirrors func() // nil until they start
	// network is nil if the archive holds the whole chain and the chain does not grow.
	network     *network.Network
	stopServing context.CancelFunc // of the network
}

// startEnvironment generates the chain unless options names one, and serves it.
func startEnvironment(ctx context.Context, options *Options) (*environment, error) {
	e := &environment{}
	if err := e.start(ctx, options); err != nil {
		e.close()
		return nil, err
	}
	return e, nil
}

func (e *environment) start(ctx context.Context, options *Options) error {
	description := options.Scenario
	directory, err := e.prepareChain(ctx, options)
	if err != nil {
		return err
	}
	if e.anchors, err = archive.LoadAnchors(generator.GetTrustedHashesPath(directory), nil); err != nil {
		return err
	}
	switch description.Trust {
	case scenario.TrustOneHash:
		e.anchors = e.anchors[len(e.anchors)-1:]
	case scenario.TrustNetwork:
		e.anchors = nil
	}
	archiveDirectory := generator.GetArchiveDirectory(directory)
	e.reference = &checker.Reference{ArchiveDirectory: archiveDirectory, Passphrase: e.manifest.Passphrase, HasNoMeta: !engine.GetCapabilities(description.Cluster.Engine).Has(chain.CapabilityMeta)}
	if description.Chain.NeedsMeta() && !e.reference.HasNoMeta {
		e.reference.FirstMetaLedger = description.Chain.FindContractUpgrade()
	}
	if e.mirrors.lakeDirectory, err = e.prepareLake(ctx, options, directory); err != nil {
		return err
	}
	var liveDirectory string
	if description.HasNetwork() {
		liveDirectory = filepath.Join(options.WorkDirectory, "live")
		networkOptions := network.Options{Directory: directory, PublishDirectory: liveDirectory}
		if err := e.addLiveLake(&networkOptions, description.GetLakeBatchSize()); err != nil {
			return err
		}
		if e.network, err = network.Open(ctx, networkOptions); err != nil {
			return err
		}
		listener, err := options.Backend.Listen("network")
		if err != nil {
			return err
		}
		var serveContext context.Context
		serveContext, e.stopServing = context.WithCancel(ctx)
		go endpoint.Serve(serveContext, listener, nil, e.network) //nolint:errcheck // a failure stalls the run
		e.reference.NetworkURL = "http://" + listener.Addr().String()
	}
	return e.startMirrors(ctx, options, directory, liveDirectory)
}

func (e *environment) startMirrors(ctx context.Context, options *Options, chainDirectory, liveDirectory string) (err error) {
	spec := MirrorSpec{
		Scenario: options.Scenario, WorkDirectory: options.WorkDirectory,
		ArchiveDirectory: e.reference.ArchiveDirectory, LakeDirectory: e.mirrors.lakeDirectory,
	}
	forks := map[float64]string{}
	for _, mirror := range options.Scenario.Mirrors {
		if mirror.ForkFrom == nil {
			spec.Overlays = append(spec.Overlays, liveDirectory)
			continue
		}
		fraction := *mirror.ForkFrom
		if forks[fraction] == "" {
			forks[fraction], err = options.generateOnce(fmt.Sprint("fork-", fraction), e.manifest.Chain, func(directory string) error {
				reporter := progress.Start(options.Diagnostics, "fork", "ledgers")
				defer reporter.Finish()
				return generator.GenerateFork(ctx, chainDirectory, fraction, directory, generator.ForwardProgress(reporter))
			})
		}
		if err != nil {
			return err
		}
		spec.Overlays = append(spec.Overlays, forks[fraction])
	}
	e.mirrors.urls, e.stopMirrors, err = options.Backend.StartMirrors(ctx, spec)
	return err
}

// ErrWrongChain reports an Options.ChainDirectory that does not hold the scenario's chain.
var ErrWrongChain = errors.New("not the output of sim generate for this scenario")

// prepareChain sets e.manifest and returns the directory of the chain.
func (e *environment) prepareChain(ctx context.Context, options *Options) (directory string, err error) {
	if directory = options.ChainDirectory; directory != "" {
		if e.manifest, err = generator.ReadManifest(directory); err == nil {
			err = e.manifest.CheckComplete("")
		}
		if err != nil {
			return "", fmt.Errorf("%s is %w: %w", directory, ErrWrongChain, err)
		}
		if !reflect.DeepEqual(e.manifest.Chain, options.Scenario.Chain) {
			return "", fmt.Errorf("%s is %w: its chain is %+v, expected %+v", directory, ErrWrongChain, e.manifest.Chain, options.Scenario.Chain)
		}
		return directory, nil
	}
	directory, err = options.generateOnce("chain", options.Scenario.Chain, func(directory string) error {
		start, reporter := time.Now(), progress.Start(options.Diagnostics, "generate", "ledgers")
		defer reporter.Finish()
		manifest, err := generator.Generate(ctx, options.Scenario.Chain, directory, generator.ForwardProgress(reporter))
		if err == nil {
			reporter.Printf("Generated %d ledgers with %d transactions in %.1fs.",
				manifest.Tip, manifest.TransactionCount, time.Since(start).Seconds())
		}
		return err
	})
	if err == nil {
		e.manifest, err = generator.ReadManifest(directory)
	}
	return directory, err
}

// getTip returns the newest ledger of the chain.
func (e *environment) getTip() chain.Sequence {
	if e.network == nil {
		return e.manifest.Tip
	}
	return e.network.GetTip().Sequence
}

// getReachable returns the watermark of a node that is synced to tip.
func (e *environment) getReachable(tip chain.Sequence) chain.Sequence {
	if e.reference.HasNoMeta {
		return tip.LastCheckpoint()
	}
	return tip
}

func (e *environment) computeBytesNeeded(ctx context.Context, workerCount int) (int64, error) {
	counts := make([]uint64, e.manifest.Tip.LastCheckpoint().CheckpointIndex()+1)
	for index := range counts {
		counts[index] = uint64(e.manifest.Checkpoints[index].Transactions)
	}
	return e.reference.ComputeBytesNeeded(ctx, counts, workerCount)
}

func (e *environment) close() {
	if e.stopMirrors != nil {
		e.stopMirrors()
	}
	if e.stopServing != nil {
		e.stopServing()
	}
	if e.network != nil {
		e.network.Close()
	}
}
