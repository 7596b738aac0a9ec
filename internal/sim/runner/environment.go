package runner

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path/filepath"
	"reflect"
	"strconv"
	"time"

	"ledgersync/internal/archive"
	"ledgersync/internal/chain"
	"ledgersync/internal/progress"
	"ledgersync/internal/sim/checker"
	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/mirrorserver"
	"ledgersync/internal/sim/network"
)

// environment is everything outside the cluster: the chain, its mirrors and its network.
type environment struct {
	manifest  *generator.Manifest
	anchors   []chain.Anchor
	reference *checker.Reference

	mirrors    []*mirrorserver.Server
	mirrorURLs []string
	// network is nil if the archive holds the whole chain and the chain does not grow.
	network *network.Network
	servers []*http.Server
}

// startEnvironment generates the chain unless options names one, and serves it on loopback ports.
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
	archiveDirectory := generator.GetArchiveDirectory(directory)
	e.reference = &checker.Reference{ArchiveDirectory: archiveDirectory, Passphrase: e.manifest.Passphrase}
	trueChain := []string{archiveDirectory}
	if description.Live != nil || !description.Chain.Ledgers.IsCheckpoint() {
		liveDirectory := filepath.Join(options.WorkDirectory, "live")
		if e.network, err = network.Open(ctx, network.Options{Directory: directory, PublishDirectory: liveDirectory}); err != nil {
			return err
		}
		if e.reference.NetworkURL, err = e.serve(e.network); err != nil {
			return err
		}
		trueChain = []string{liveDirectory, archiveDirectory}
	}
	forks := map[float64]string{}
	for index, mirror := range description.Mirrors {
		directories := trueChain
		if fraction := mirror.ForkFrom; fraction != nil {
			if forks[*fraction] == "" {
				forks[*fraction] = filepath.Join(options.WorkDirectory, "fork-"+strconv.Itoa(index))
				reporter := progress.Start(options.Diagnostics, "fork", "ledgers")
				err := generator.GenerateFork(ctx, directory, *fraction, forks[*fraction], ForwardProgress(reporter))
				if reporter.Finish(); err != nil {
					return err
				}
			}
			directories = []string{forks[*fraction], archiveDirectory}
		}
		server, err := mirrorserver.New(mirrorserver.NewOptions(description, index, directories...))
		if err != nil {
			return err
		}
		e.mirrors = append(e.mirrors, server)
		url, err := e.serve(server)
		if err != nil {
			return err
		}
		e.mirrorURLs = append(e.mirrorURLs, url)
	}
	return nil
}

// ErrWrongChain reports an Options.ChainDirectory that does not hold the scenario's chain.
var ErrWrongChain = errors.New("not the output of sim generate for this scenario")

// prepareChain sets e.manifest and returns the directory of the chain.
func (e *environment) prepareChain(ctx context.Context, options *Options) (directory string, err error) {
	if directory = options.ChainDirectory; directory != "" {
		if e.manifest, err = generator.ReadManifest(directory); err != nil {
			return "", fmt.Errorf("%s is %w: %w", directory, ErrWrongChain, err)
		}
		if !reflect.DeepEqual(e.manifest.Chain, options.Scenario.Chain) {
			return "", fmt.Errorf("%s is %w: its chain is %+v, expected %+v", directory, ErrWrongChain, e.manifest.Chain, options.Scenario.Chain)
		}
		return directory, nil
	}
	directory = filepath.Join(options.WorkDirectory, "chain")
	start, reporter := time.Now(), progress.Start(options.Diagnostics, "generate", "ledgers")
	defer reporter.Finish()
	if e.manifest, err = generator.Generate(ctx, options.Scenario.Chain, directory, ForwardProgress(reporter)); err != nil {
		return "", err
	}
	reporter.Printf("Generated %d ledgers with %d transactions in %.1fs.", e.manifest.Tip, e.manifest.TransactionCount, time.Since(start).Seconds())
	return directory, nil
}

// ForwardProgress returns a generator callback that updates reporter.
func ForwardProgress(reporter *progress.Reporter) func(generator.Progress) {
	return func(state generator.Progress) {
		reporter.Update(progress.State{Done: uint64(state.Ledger), Total: uint64(state.LedgerCount), Fraction: state.Fraction})
	}
}

func (e *environment) serve(handler http.Handler) (url string, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}
	e.servers = append(e.servers, server)
	go server.Serve(listener) //nolint:errcheck // it ends with close
	return "http://" + listener.Addr().String(), nil
}

// getTip returns the newest ledger of the chain.
func (e *environment) getTip() chain.Sequence {
	if e.network == nil {
		return e.manifest.Tip
	}
	return e.network.GetTip().Sequence
}

func (e *environment) countBytesFetched() (total int64) {
	for _, mirror := range e.mirrors {
		total += mirror.GetCounters().BodyBytes
	}
	return total
}

func (e *environment) computeBytesNeeded(ctx context.Context, workerCount int) (int64, error) {
	counts := make([]uint64, e.manifest.Tip.LastCheckpoint().CheckpointIndex()+1)
	for index := range counts {
		counts[index] = uint64(e.manifest.Checkpoints[index].Transactions)
	}
	return e.reference.ComputeBytesNeeded(ctx, counts, workerCount)
}

func (e *environment) close() {
	for _, mirror := range e.mirrors {
		mirror.Close()
	}
	for _, server := range e.servers {
		_ = server.Close()
	}
	if e.network != nil {
		e.network.Close()
	}
}
