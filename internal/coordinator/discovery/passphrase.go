package discovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"time"

	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/engine/replay"
	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/source/tip"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// passphraseTimeout bounds one request, so that a silent source does not prevent the next.
const passphraseTimeout = httpclient.StallTimeout / 2

// minRetryDelay is the first delay after a failed attempt.
const minRetryDelay = protocol.HeartbeatInterval / 2

// passphraseSearch is the outcome of the latest attempt.
type passphraseSearch struct {
	passphrase string
	Failure
}

// passphraseFinder finds the passphrase of a new node. It is safe for concurrent use.
type passphraseFinder struct {
	options Options
	// Only run uses prover.
	prover passphraseProver

	mutex  sync.Mutex
	input  Input
	search passphraseSearch
}

func newPassphraseFinder(options Options, input Input) *passphraseFinder {
	return &passphraseFinder{options: options, input: input, prover: newPassphraseProver(options)}
}

// run searches until it succeeds or ctx ends.
func (f *passphraseFinder) run(ctx context.Context) {
	wait.Retry(ctx, wait.Exponential(minRetryDelay, passphraseTimeout), func() bool {
		defer f.options.Changed.Notify()
		return f.runAttempt(ctx)
	})
}

// update gives input to the next attempt, and returns the latest outcome.
func (f *passphraseFinder) update(input Input) passphraseSearch {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.input = input
	return f.search
}

// runAttempt reports whether the search has ended.
func (f *passphraseFinder) runAttempt(ctx context.Context) bool {
	f.mutex.Lock()
	input, previous := f.input, f.search
	f.mutex.Unlock()
	f.prover.storeAddresses = input.StoreAddresses
	search := passphraseSearch{Failure: Failure{Since: cmp.Or(previous.Since, time.Now())}}
	isExpired := time.Since(search.Since) >= input.Settings.TransientTimeout
	f.askSources(ctx, &input.Settings, &search, isExpired)
	if ctx.Err() != nil {
		return true
	}
	failure, hasNoGoodCopy := errors.AsType[*mirror.NoGoodCopyError](search.Err)
	if hasNoGoodCopy && (isExpired || !failure.Failure.HasAnswer(protocol.AnswerTransient)) {
		search.Block = &scheduler.BlockedRange{
			Cause: protocol.OutcomeNoGoodCopy, Message: failure.Error(), File: new(failure.Failure), Since: search.Since,
		}
		search.Block.File.VerifiedCheckpoint = input.VerifiedCheckpoint
	}
	if search.Err != nil {
		search.Err = fmt.Errorf("the network passphrase is not known: %w", search.Err)
		if previous.Err == nil || previous.Err.Error() != search.Err.Error() {
			slog.Warn("waiting for the network passphrase", "error", search.Err)
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.search = search
	return search.Err == nil
}

// askSources asks the trusted network, or else takes the candidate that an anchored ledger proves.
func (f *passphraseFinder) askSources(ctx context.Context, settings *protocol.NodeSettings, search *passphraseSearch, isExpired bool) {
	isNetworkDown := false
	if len(settings.NetworkURLs) > 0 {
		search.Party = protocol.PartyTrust
		search.passphrase, isNetworkDown, search.Err = f.askNetwork(ctx, settings.NetworkURLs)
		_, search.IsFinal = errors.AsType[*tip.MixedNetworksError](search.Err)
		if search.Err == nil || search.IsFinal || len(f.prover.anchors) == 0 {
			return
		}
	}
	search.Party = protocol.PartyMirror
	search.Err = f.options.Pool.Configure(mirror.Config{Mirrors: settings.Mirrors, TransientTimeout: settings.TransientTimeout})
	if search.Err != nil {
		return
	}
	var proof *passphraseProof
	clonedLedger := f.prover.clonedLedger
	proof, search.Err = f.prover.findProof(ctx)
	if search.Err != nil {
		if f.prover.clonedLedger > clonedLedger {
			search.Since = time.Now() // A clone source is still syncing toward the anchor.
		}
		proof = f.prover.findSignatureProof(ctx)
		if proof != nil {
			search.passphrase, _ = f.findCandidate(ctx, proof.matches)
			if search.passphrase != "" {
				search.Err = nil
			}
		}
		return
	}
	var outages []protocol.MirrorAnswer
	search.passphrase, outages = f.findCandidate(ctx, proof.matches)
	if search.passphrase == "" {
		search.IsFinal = len(outages) == 0 && !isNetworkDown
		search.Err = fmt.Errorf("no mirror's state file names the passphrase that ledger %d of the trusted chain was closed with; "+
			"set --network-passphrase", proof.ledger)
		if isExpired {
			search.setRootFileBlock(archive.RootStatePath, outages)
		}
	}
}

// askNetwork returns the network's passphrase. If an endpoint that answers has none, its newest checkpoint becomes the anchor.
func (f *passphraseFinder) askNetwork(ctx context.Context, urls []string) (passphrase string, isDown bool, err error) {
	client, err := tip.NewClient(urls...)
	if err != nil {
		return "", true, err
	}
	defer client.Close()
	client.SetRelays(f.options.Relays)
	passphraseContext, cancel := context.WithTimeout(ctx, passphraseTimeout)
	defer cancel()
	passphrase, err = client.GetPassphrase(passphraseContext)
	if err == nil {
		return passphrase, false, nil
	}
	if passphraseContext.Err() != nil && len(f.prover.anchors) > 0 { // The tip is not needed, so a silent endpoint is not asked again.
		return "", true, err
	}
	ctx, cancel = context.WithTimeout(ctx, passphraseTimeout)
	defer cancel()
	_, checkpoint, tipError := client.FetchTip(ctx, 0)
	if len(f.prover.anchors) == 0 && checkpoint.Ledger > 0 {
		f.prover.anchors = []chain.Anchor{checkpoint}
	}
	return "", tipError != nil, err
}

// findCandidate returns the passphrase that matches accepts, or "" and the answers that were not definite.
func (f *passphraseFinder) findCandidate(ctx context.Context, matches func(passphrase string) bool) (passphrase string, outages []protocol.MirrorAnswer) {
	publicPassphrases := replay.ListPublicPassphrases()
	if index := slices.IndexFunc(publicPassphrases, matches); index >= 0 {
		return publicPassphrases[index], nil
	}
	stateContext, cancel := context.WithTimeout(ctx, passphraseTimeout)
	defer cancel()
	request := mirror.Request{File: archive.File{Category: archive.CategoryHistory, Checkpoint: chain.CheckpointLedgers - 1}, IsOptional: true, IsUnproven: true}
	_, err := f.options.Pool.Fetch(stateContext, request, func(content io.Reader) error {
		data, err := archive.ReadStateFile(content)
		if err != nil {
			return err
		}
		state, err := archive.ParseState(data)
		if err != nil {
			return err
		}
		passphrase = state.NetworkPassphrase
		if !matches(passphrase) {
			return errors.New("the state file does not name the passphrase of the trusted chain")
		}
		return nil
	})
	if err == nil {
		return passphrase, nil
	}
	rootContext, cancel := context.WithTimeout(ctx, passphraseTimeout)
	defer cancel()
	outages = listTransientAnswers("the mirrors", err)
	for _, root := range f.options.Pool.GetRootStates(rootContext, false) {
		if root.State != nil && matches(root.State.NetworkPassphrase) {
			return root.State.NetworkPassphrase, nil
		}
		outages = append(outages, listTransientAnswers(root.URL, root.Err)...)
	}
	for _, source := range f.prover.cloneSources { // One that ends before the first checkpoint has no state file.
		manifestContext, cancel := context.WithTimeout(ctx, passphraseTimeout)
		manifest, err := source.GetManifest(manifestContext)
		cancel()
		if err == nil && matches(manifest.Identity.Passphrase) {
			return manifest.Identity.Passphrase, nil
		}
		if err != nil && classifyManifestError(err) == protocol.AnswerTransient {
			outages = append(outages, listTransientAnswers(source.String(), err)...)
		}
	}
	return "", slices.Compact(outages)
}

// listTransientAnswers returns the transient answers in err. An error without answers counts as one of url.
func listTransientAnswers(url string, err error) []protocol.MirrorAnswer {
	if err == nil {
		return nil
	}
	failure, hasAnswers := errors.AsType[*mirror.NoGoodCopyError](err)
	if !hasAnswers {
		return []protocol.MirrorAnswer{{URL: url, Kind: protocol.AnswerTransient, Reason: err.Error()}}
	}
	return slices.DeleteFunc(slices.Clone(failure.Failure.Answers), func(answer protocol.MirrorAnswer) bool { return answer.Kind != protocol.AnswerTransient })
}

// IsDefiniteAnswer reports whether err is nil, or says that no mirror has a good copy and none failed transiently.
func IsDefiniteAnswer(err error) bool { return len(listTransientAnswers("", err)) == 0 }
