package runner

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"ledgersync/internal/command/progress"
	"ledgersync/internal/engine"
	"ledgersync/internal/sim/checker"
	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/lake"
	"ledgersync/internal/sim/mirrorserver"
	"ledgersync/internal/sim/network"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/sep54"
	"ledgersync/internal/wire/protocol"
)

// prepareLake returns the directory of the data lake, or "" if the scenario has none. It reuses that of the chain.
func (e *environment) prepareLake(ctx context.Context, options *Options, chainDirectory string) (string, error) {
	ledgersPerBatch := options.Scenario.GetLakeBatchSize()
	if ledgersPerBatch == 0 {
		return "", nil
	}
	hasContractLake := e.manifest.Chain.NeedsMeta() && ledgersPerBatch == sep54.DefaultLedgersPerBatch
	if hasContractLake && !options.Scenario.NeedsWholeLake() {
		return generator.GetContractLakeDirectory(chainDirectory), nil
	}
	if kept := lake.GetDirectory(chainDirectory); lake.IsComplete(kept, lake.NewConfig(e.manifest.Passphrase, ledgersPerBatch)) {
		return kept, nil
	}
	return options.generateOnce("lake", []any{e.manifest.Chain, ledgersPerBatch}, func(directory string) error {
		reporter := progress.Start(options.Diagnostics, "lake", "ledgers")
		defer reporter.Finish()
		return lake.Generate(ctx, e.manifest, directory, ledgersPerBatch, func(ledger chain.Sequence) {
			reporter.Update(progress.State{Done: uint64(ledger), Total: uint64(e.manifest.Tip)})
		})
	})
}

// computeLakeBytesNeeded returns the size of the objects that hold a ledger which the node cannot execute.
func (e *environment) computeLakeBytesNeeded(description *scenario.Scenario) (neededBytes int64, err error) {
	if e.mirrors.lakeDirectory == "" {
		return 0, nil
	}
	first := e.manifest.Chain.FindContractUpgrade()
	if engine.RequiresMetaSource(description.Cluster.Engine) {
		first = sep54.FirstLedger
	}
	config := lake.NewConfig(e.manifest.Passphrase, description.GetLakeBatchSize())
	for ledger := first; ledger <= e.manifest.Tip; ledger = config.GetBatchRange(ledger).Last + 1 {
		info, err := os.Stat(filepath.Join(e.mirrors.lakeDirectory, config.GetPath(ledger)))
		if err != nil {
			return 0, err
		}
		neededBytes += info.Size()
	}
	return neededBytes, nil
}

// addLiveLake makes the lake, if there is one, grow with the network, whose endpoint keeps only the recent ledgers.
func (e *environment) addLiveLake(options *network.Options, ledgersPerBatch int) error {
	if ledgersPerBatch == 0 {
		return nil
	}
	config := lake.NewConfig(e.manifest.Passphrase, ledgersPerBatch)
	appender, err := lake.NewAppender(e.mirrors.lakeDirectory, filepath.Join(options.PublishDirectory, mirrorserver.LakePrefix), config, e.manifest.Tip)
	if err == nil {
		options.PublishLedger = appender.AppendLedger
	}
	return err
}

func getLakeURL(mirrorURL string) string {
	return mirrorURL + "/" + strings.TrimSuffix(mirrorserver.LakePrefix, "/")
}

// addMetaSources gives the node the lake of each mirror, and the workers the scenario's engine failures.
func (r *run) addMetaSources(spec *ClusterSpec) {
	if r.Scenario.GetLakeBatchSize() == 0 {
		return
	}
	for _, url := range r.environment.mirrors.urls {
		spec.Node.MetaSources = append(spec.Node.MetaSources, getLakeURL(url))
	}
	spec.Emulation.FailureFraction = r.Scenario.Cluster.EngineFailureFraction
}

// checkEngineFailures reports scenario failures that no ledger of status shows.
func (r *run) checkEngineFailures(status *protocol.Status) {
	fraction := r.Scenario.Cluster.EngineFailureFraction
	if fraction == 0 {
		return
	}
	fault := FiredFault{Action: "engine_failure", Role: "worker"}
	for _, run := range status.Provenance {
		if run.Method == chain.MethodProvenMeta {
			fault.Count += int64(run.Range.Count())
		}
	}
	if r.report.FaultsFired = append(r.report.FaultsFired, fault); fault.Count == 0 && fraction*float64(status.Watermark) >= minExpectedFaults {
		r.report.addViolation(checker.ViolationFaultNotFired, "engine_failure_fraction is %v, but status shows no ledger that was closed from meta", fraction)
	}
}

// listLakeRejections returns the objects that status holds against the lake of a mirror, by their paths on that mirror.
func listLakeRejections(status *protocol.Status, mirrorURL string) (files []protocol.RejectedFile) {
	index := slices.IndexFunc(status.Mirrors, func(mirror protocol.MirrorStatus) bool { return mirror.URL == getLakeURL(mirrorURL) })
	if index < 0 {
		return nil
	}
	for _, file := range status.Mirrors[index].RejectedFiles {
		files = append(files, protocol.RejectedFile{Path: mirrorserver.LakePrefix + file.Path, Reason: file.Reason})
	}
	return files
}
