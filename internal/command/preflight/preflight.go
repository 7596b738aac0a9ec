// Package preflight finds, before a sync starts, what will not work: mirrors or
// a network that cannot be reached or serve another chain, and a disk that is
// too small. Nothing that it reads is trusted.
package preflight

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"ledgersync/internal/platform/endpoint"
	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/source/tip"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	// startTimeout is the longest delay that Run adds for sources that do not answer.
	startTimeout  = httpclient.StallTimeout * 3 / 10
	retryInterval = httpclient.StallTimeout / 100
	probeTimeout  = 3 * httpclient.StallTimeout
)

// Options describes the sync.
type Options struct {
	Mirrors     []protocol.MirrorConfig
	Anchors     []chain.Anchor // ascending
	NetworkURLs []string
	// Passphrase, if not empty, is that of the chain, according to PassphraseSource.
	Passphrase, PassphraseSource string
	// IsResuming turns unreachable sources into warnings, since the node can serve what it has.
	IsResuming bool

	// The disk estimate covers the ledgers above Watermark, stored Replicas
	// times over DiskCount disks (0 means 1). Directory is on one of them, or empty.
	Engine    string
	Directory string
	Replicas  int
	DiskCount int
	Watermark chain.Sequence

	// Warn receives what does not prevent the sync, also after Run has returned, until ctx ends.
	Warn func(message string)
	// Inform, if not nil, receives the result of each check that passes.
	Inform func(message string)

	// MetaSources supply the ledgers that the engine cannot execute.
	MetaSources []protocol.MirrorConfig
	// CloneSources are the URLs of --clone-from. RunAll compares them with ContentDigest, unless that is zero.
	CloneSources  []string
	ContentDigest chain.Anchor

	checkpointsPerSample int  // of the disk estimate
	isThorough           bool // no sync follows that would find the remaining problems
}

func (o *Options) isCloning() bool {
	return slices.ContainsFunc(o.Mirrors, func(config protocol.MirrorConfig) bool { return config.IsCloneSource })
}

func (o *Options) warnf(format string, arguments ...any) { o.Warn(fmt.Sprintf(format, arguments...)) }

func (o *Options) informf(format string, arguments ...any) {
	if o.Inform != nil {
		o.Inform(fmt.Sprintf(format, arguments...))
	}
}

// Run returns as soon as the network and one mirror have answered, which takes
// one round trip each. The other mirrors, the trusted hash and the disk are checked in the background.
func Run(ctx context.Context, options Options) error {
	options.checkpointsPerSample = syncCheckpointsPerSample
	return startChecks(ctx, options, new(sync.WaitGroup))
}

// RunAll is Run, but also checks every source, every trusted hash and samples of the history,
// and returns only when every check has ended.
func RunAll(ctx context.Context, options Options) error {
	options.checkpointsPerSample, options.isThorough = 1, true
	var background sync.WaitGroup
	options.adoptPassphrase(ctx)
	err := startChecks(ctx, options, &background)
	if err == nil {
		options.compareSources(ctx)
	}
	background.Wait()
	return cmp.Or(err, ctx.Err())
}

func startChecks(ctx context.Context, options Options, background *sync.WaitGroup) error {
	probes := make(chan probe, len(options.Mirrors))
	for _, config := range options.Mirrors {
		go func() { probes <- options.probeSource(ctx, config) }()
	}
	deadline := time.After(startTimeout + time.Second)
	var target chain.Sequence
	if len(options.Anchors) > 0 {
		target = options.Anchors[len(options.Anchors)-1].Ledger
	}
	if len(options.NetworkURLs) > 0 {
		latest, err := options.checkNetwork(ctx)
		if err != nil {
			return err
		}
		target = max(target, latest)
	}
	var failures []probe
	pendingCount := len(options.Mirrors)
	for isWaiting := true; isWaiting && pendingCount > 0; {
		select {
		case result := <-probes:
			pendingCount--
			if options.checkProbePassphrase(&result); result.problem != "" {
				failures = append(failures, result)
			}
			isWaiting = result.problem != ""
		case <-deadline:
			isWaiting = false
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if len(failures) == len(options.Mirrors) && options.shouldRefuse(failures) {
		var problems []string
		for _, failure := range failures {
			problems = append(problems, failure.name+": "+failure.problem)
		}
		slices.Sort(problems)
		return fmt.Errorf("no --mirror is usable: %s", strings.Join(problems, "; "))
	}
	background.Go(func() { options.warnOfMirrors(failures, probes, pendingCount) })
	for _, config := range options.MetaSources {
		background.Go(func() { options.checkMetaSource(ctx, config) })
	}
	background.Go(func() { options.checkHistory(ctx, target) })
	background.Go(func() { options.checkDiskSpace(ctx, target) })
	return nil
}

// shouldRefuse reports whether failures, one for each mirror, should stop the sync.
func (o *Options) shouldRefuse(failures []probe) bool {
	if o.IsResuming {
		// A failed mirror with a passphrase serves another chain.
		return slices.ContainsFunc(failures, func(p probe) bool { return p.passphrase != "" })
	}
	return !slices.ContainsFunc(failures, func(p probe) bool { return !p.isPermanent })
}

func (o *Options) warnOfMirrors(results []probe, pending <-chan probe, pendingCount int) {
	for index := range len(results) + pendingCount {
		if index == len(results) {
			results = append(results, <-pending)
		}
		if o.checkProbePassphrase(&results[index]); results[index].problem != "" {
			o.warnf("mirror %s: %s", results[index].name, results[index].problem)
		}
	}
}

// checkNetwork returns the network's latest ledger, or 0 if it is unknown, and adopts its passphrase.
func (o *Options) checkNetwork(parent context.Context) (chain.Sequence, error) {
	client, err := tip.NewClient(o.NetworkURLs...)
	if err != nil {
		return 0, err
	}
	defer client.Close()
	for _, networkURL := range o.NetworkURLs {
		if parsed, err := url.Parse(networkURL); err == nil && parsed.Scheme == "http" && !endpoint.IsLoopback(parsed.Hostname()) {
			o.warnf("--network http://%s is a source of trust but is not authenticated; use https unless the path to it is trusted", parsed.Host)
		}
	}
	ctx, cancel := context.WithTimeout(parent, startTimeout)
	defer cancel()
	var latest chain.Anchor
	wait.Retry(ctx, wait.Constant(retryInterval), func() bool {
		previousError := err
		latest, err = client.GetLatestAnchor(ctx)
		if err != nil && ctx.Err() != nil { // The timeout says less than the failure before it.
			err = cmp.Or(previousError, err)
		}
		return err == nil || o.IsResuming
	})
	switch {
	case parent.Err() != nil:
		return 0, parent.Err()
	case err != nil && !o.IsResuming && !errors.Is(err, context.DeadlineExceeded):
		return 0, fmt.Errorf("--network %s does not answer as a Stellar RPC endpoint: %w", client, err)
	case err != nil:
		o.warnf("--network %s does not answer: %v", client, err)
		return 0, nil
	}
	passphrase, err := client.GetPassphrase(ctx)
	switch {
	case err != nil: // getNetwork is not required of the endpoint
	case o.Passphrase == "":
		o.Passphrase, o.PassphraseSource = passphrase, "--network"
	case o.Passphrase != passphrase:
		return 0, fmt.Errorf("--network %s is another chain: its passphrase is %.200q, but that of %s is %q", client, passphrase, o.PassphraseSource, o.Passphrase)
	}
	o.informf("--network %s is at ledger %d", client, latest.Ledger)
	return latest.Ledger, nil
}

// probe is the result of asking one mirror.
type probe struct {
	name       string
	passphrase string // that its root state claims, if any
	problem    string // empty if the mirror is usable
	// isPermanent is true if the problem points to a wrong URL and not to an outage.
	isPermanent bool
	// lacksFiles is true if the mirror has answered, but has no valid root state or first header file.
	lacksFiles bool
}

func (o *Options) checkProbePassphrase(result *probe) {
	if o.Passphrase != "" && result.passphrase != "" && result.passphrase != o.Passphrase {
		result.problem = fmt.Sprintf("it serves another chain: its passphrase is %.200q, but that of %s is %q", result.passphrase, o.PassphraseSource, o.Passphrase)
		result.isPermanent = true
	}
	if result.problem == "" {
		o.informf("mirror %s answers", result.name)
	}
}

// addressErrors are the transient failures that mean that no archive server is at an address.
var addressErrors = []string{"connection refused", "no such host", "certificate", "HTTP response to HTTPS client"}

// probeMirror reads the root state, or else the first header file. A server that is not listening gets startTimeout to start.
func probeMirror(ctx context.Context, config protocol.MirrorConfig) (result probe) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	start := time.Now()
	wait.Retry(ctx, wait.Constant(retryInterval), func() bool {
		result = probeMirrorOnce(ctx, config)
		mayStart := result.isPermanent && !result.lacksFiles
		return !mayStart || time.Since(start) > startTimeout-2*retryInterval
	})
	result.name, _ = mirror.NormalizeURL(config.URL) // NewPool reports its error
	return result
}

func probeMirrorOnce(ctx context.Context, config protocol.MirrorConfig) probe {
	passphrase, err := readPassphrase(ctx, config)
	if err == nil {
		return probe{passphrase: passphrase}
	}
	failure, isAnswered := errors.AsType[*mirror.NoGoodCopyError](err)
	if !isAnswered || len(failure.Failure.Answers) == 0 {
		return probe{problem: fmt.Sprintf("no answer: %v", err)}
	}
	answer := failure.Failure.Answers[0]
	if answer.Kind != protocol.AnswerTransient {
		problem := fmt.Sprintf("not a history archive: it has no valid %s or %s (%s)", archive.RootStatePath, failure.Failure.Path, answer.Reason)
		return probe{problem: problem, isPermanent: true, lacksFiles: true}
	}
	isAddressError := slices.ContainsFunc(addressErrors, func(text string) bool { return strings.Contains(answer.Reason, text) })
	return probe{problem: answer.Reason, isPermanent: isAddressError}
}

func readPassphrase(ctx context.Context, config protocol.MirrorConfig) (string, error) {
	pool, err := mirror.NewPool(mirror.Config{Mirrors: []protocol.MirrorConfig{config}})
	if err != nil {
		return "", err
	}
	defer pool.Close()
	if root := pool.GetRootStates(ctx, false)[0]; root.Err == nil {
		return root.State.NetworkPassphrase, nil
	}
	_, _, err = pool.GetHeaders(ctx, mirror.HeaderRequest{Checkpoint: 1, IsOptional: true})
	return "", err
}
