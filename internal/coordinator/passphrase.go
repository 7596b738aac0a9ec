package coordinator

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

	"github.com/stellar/go-stellar-sdk/network"

	"ledgersync/internal/coordinator/scheduler"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/source/tip"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// passphraseTimeout bounds one request, so that a silent source does not prevent the next.
const passphraseTimeout = 5 * time.Second

// publicPassphrases are tried for archives whose state files name none.
var publicPassphrases = []string{network.PublicNetworkPassphrase, network.TestNetworkPassphrase, network.FutureNetworkPassphrase}

// passphraseSearch is the outcome of the latest attempt.
type passphraseSearch struct {
	passphrase string
	identityFailure
	// isFinal is true if only a change of the configuration can end err.
	isFinal bool
}

// passphraseFinder finds the passphrase of a new node. It is safe for concurrent use.
type passphraseFinder struct {
	survey *surveyor
	relays *networkRelays
	stop   context.CancelFunc
	// Only the search uses prover.
	prover passphraseProver

	mutex          sync.Mutex
	settings       protocol.NodeSettings
	storeAddresses []string
	search         passphraseSearch
}

// startPassphraseFinder searches in background until it succeeds, ctx ends or stop is called. It notifies changed after each attempt.
func startPassphraseFinder(ctx context.Context, background *sync.WaitGroup, survey *surveyor, relays *networkRelays, settings protocol.NodeSettings, changed wait.Signal) *passphraseFinder {
	f := &passphraseFinder{survey: survey, relays: relays, settings: settings, prover: newPassphraseProver(survey)}
	ctx, f.stop = context.WithCancel(ctx)
	background.Go(func() {
		for delay := 100 * time.Millisecond; !f.runAttempt(ctx); delay = min(2*delay, passphraseTimeout) {
			if changed.Notify(); !wait.Sleep(ctx, delay) {
				return
			}
		}
		changed.Notify()
	})
	return f
}

// update gives the next attempt the sources of settings, and returns the latest outcome.
func (f *passphraseFinder) update(settings protocol.NodeSettings) passphraseSearch {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.settings = settings
	return f.search
}

// getSearch returns the latest outcome. It is zero for a nil finder.
func (f *passphraseFinder) getSearch() passphraseSearch {
	if f == nil {
		return passphraseSearch{}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.search
}

// runAttempt reports whether the search has ended.
func (f *passphraseFinder) runAttempt(ctx context.Context) bool {
	f.mutex.Lock()
	settings, previous := f.settings, f.search
	f.prover.storeAddresses = f.storeAddresses
	f.mutex.Unlock()
	search := passphraseSearch{identityFailure: identityFailure{since: cmp.Or(previous.since, time.Now())}}
	var verifiedCheckpoint chain.Sequence
	if isClosed(f.survey.done) {
		verifiedCheckpoint = f.survey.findVerifiedCheckpoint(&f.survey.anchors)
	}
	isExpired := time.Since(search.since) >= settings.TransientTimeout
	f.askSources(ctx, &settings, &search, isExpired)
	if ctx.Err() != nil {
		return true
	}
	if failure, ok := errors.AsType[*mirror.NoGoodCopyError](search.err); ok && (isExpired || !failure.Failure.HasAnswer(protocol.AnswerTransient)) {
		search.block = &scheduler.Block{Cause: protocol.OutcomeNoGoodCopy, Message: failure.Error(), File: new(failure.Failure), Since: search.since}
		search.block.File.VerifiedCheckpoint = verifiedCheckpoint
	}
	if search.err != nil {
		search.err = fmt.Errorf("the network passphrase is not known: %w", search.err)
		if previous.err == nil || previous.err.Error() != search.err.Error() {
			slog.Warn("waiting for the network passphrase", "error", search.err)
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.search = search
	return search.err == nil
}

// askSources asks the trusted network, or else takes the candidate that an anchored ledger proves.
func (f *passphraseFinder) askSources(ctx context.Context, settings *protocol.NodeSettings, search *passphraseSearch, isExpired bool) {
	isNetworkDown := false
	if len(settings.NetworkURLs) > 0 {
		search.party = protocol.PartyTrust
		search.passphrase, isNetworkDown, search.err = f.askNetwork(ctx, settings.NetworkURLs)
		if _, search.isFinal = errors.AsType[*tip.MixedNetworksError](search.err); search.err == nil || search.isFinal || len(f.prover.anchors) == 0 {
			return
		}
	}
	search.party = protocol.PartyMirror
	if search.err = f.survey.pool.Configure(mirror.Config{Mirrors: settings.Mirrors, TransientTimeout: settings.TransientTimeout}); search.err != nil {
		return
	}
	var proof *passphraseProof
	clonedLedger := f.prover.clonedLedger
	if proof, search.err = f.prover.findProof(ctx); search.err != nil {
		if f.prover.clonedLedger > clonedLedger {
			search.since = time.Now() // A clone source is still syncing toward the anchor.
		}
		if proof = f.prover.findSignatureProof(ctx); proof != nil {
			if search.passphrase, _ = f.findCandidate(ctx, proof.matches); search.passphrase != "" {
				search.err = nil
			}
		}
		return
	}
	var outages []protocol.MirrorAnswer
	if search.passphrase, outages = f.findCandidate(ctx, proof.matches); search.passphrase == "" {
		search.isFinal = len(outages) == 0 && !isNetworkDown
		search.err = fmt.Errorf("no mirror's state file names the passphrase that ledger %d of the trusted chain was closed with; set --network-passphrase", proof.ledger)
		if isExpired {
			search.setRootFileBlock(archive.RootStatePath, outages)
		}
	}
}

// askNetwork returns the network's passphrase. If an endpoint that answers has none, its newest checkpoint becomes the anchor.
func (f *passphraseFinder) askNetwork(ctx context.Context, urls []string) (passphrase string, isDown bool, err error) {
	client, err := f.relays.newClient(urls)
	if err != nil {
		return "", true, err
	}
	defer client.Close()
	passphraseContext, cancel := context.WithTimeout(ctx, passphraseTimeout)
	defer cancel()
	if passphrase, err = client.GetPassphrase(passphraseContext); err == nil {
		return passphrase, false, nil
	}
	ctx, cancel = context.WithTimeout(ctx, passphraseTimeout)
	defer cancel()
	_, checkpoint, tipError := fetchTip(ctx, client, 0)
	if len(f.prover.anchors) == 0 && checkpoint.Ledger > 0 {
		f.prover.anchors = []chain.Anchor{checkpoint}
	}
	return "", tipError != nil, err
}

// findCandidate returns the passphrase that matches accepts, or "" and the answers that were not definite.
func (f *passphraseFinder) findCandidate(ctx context.Context, matches func(passphrase string) bool) (passphrase string, outages []protocol.MirrorAnswer) {
	if index := slices.IndexFunc(publicPassphrases, matches); index >= 0 {
		return publicPassphrases[index], nil
	}
	stateContext, cancel := context.WithTimeout(ctx, passphraseTimeout)
	defer cancel()
	request := mirror.Request{File: archive.File{Category: archive.CategoryHistory, Checkpoint: chain.CheckpointLedgers - 1}, IsOptional: true, IsUnproven: true}
	_, err := f.survey.pool.Fetch(stateContext, request, func(content io.Reader) error {
		data, err := archive.ReadStateFile(content)
		if err != nil {
			return err
		}
		state, err := archive.ParseState(data)
		if err != nil {
			return err
		}
		if passphrase = state.NetworkPassphrase; !matches(passphrase) {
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
	for _, root := range f.survey.pool.GetRootStates(rootContext, false) {
		if root.State != nil && matches(root.State.NetworkPassphrase) {
			return root.State.NetworkPassphrase, nil
		}
		outages = append(outages, listTransientAnswers(root.URL, root.Err)...)
	}
	for _, source := range f.prover.cloneSources { // One that ends before the first checkpoint has no state file.
		manifestContext, cancel := context.WithTimeout(ctx, passphraseTimeout)
		manifest, err := source.GetManifest(manifestContext)
		if cancel(); err == nil && matches(manifest.Identity.Passphrase) {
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

// isDefiniteAnswer reports whether err is nil, or says that no mirror has a good copy and none failed transiently.
func isDefiniteAnswer(err error) bool { return len(listTransientAnswers("", err)) == 0 }
