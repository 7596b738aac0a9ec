// Package meta is the engine that closes ledgers from their LedgerCloseMeta. It
// applies the recorded changes to the bucket lists, adds the changes that meta
// omits, and requires the hash of the anchored header. That proves the value of
// every entry at the end of the ledger, for any protocol version. Package
// effects checks the values within the ledger.
//
// With an executor, it executes the ledgers that it can and proves the others.
package meta

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/meta/effects"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// Prover proves the meta of consecutive ledgers. It is not safe for concurrent use.
type Prover struct {
	networkID chain.Hash
	directory *bucketlist.Directory
	state     state
	parsed    ledgermeta.Ledger
	changes   changeSet
	parser    *movement.Parser // nil until the first ledger
	// trace describes the last ledger that was proven.
	trace chain.Trace
	// repairs is added to the hot archive batch of the next ledger.
	repairs []bucketlist.Change
	// refutedLiveHashes holds the hash of the live list in each state that the last call found not to match the header.
	refutedLiveHashes []chain.Hash
	// isPrefetched means that a shallow state has already fetched the entries that the next copy of meta names.
	isPrefetched bool
	// remoteBytes is the size of the buckets that a shallow live list did not hold at the last sample of protocols 20 to 22.
	remoteBytes int64
}

// NewProver returns a prover after ledger 1, which has the given protocol
// version and LedgerEntry values. It keeps all buckets in memory.
func NewProver(networkID chain.Hash, version uint32, entries [][]byte) (*Prover, error) {
	p := &Prover{networkID: networkID}
	return p, p.closeGenesis(version, entries)
}

func (p *Prover) closeGenesis(version uint32, entries [][]byte) (err error) {
	changes := make([]bucketlist.Change, len(entries))
	for index, entry := range entries {
		changes[index] = bucketlist.Change{Kind: bucketlist.Init, Data: entry}
	}
	empty := state{live: bucketlist.New(p.directory)}
	defer empty.close()
	p.state.close()
	p.state, err = empty.addBatches(p.directory, &archive.Header{Sequence: 1, Version: version}, changes, nil)
	return err
}

// Close releases the state.
func (p *Prover) Close() { p.state.close() }

// GetSnapshot returns what the archive publishes for the last ledger, or nil if that is not a checkpoint ledger.
func (p *Prover) GetSnapshot(passphrase string) (*chain.Snapshot, error) {
	return p.state.getSnapshot(passphrase)
}

// Prove closes the next ledger, which is anchored and has well-formed Meta of any version. It
// replaces ledger with its canonical form. After an *engine.InvalidMetaError, ledger and
// the state are unchanged, and another copy may be tried.
func (p *Prover) Prove(ledger *chain.Ledger) error { return p.proveLedger(ledger, false) }

// proveLedger is Prove. If isTrusted is set, meta that gives the state but fails a later check is accepted as chain.MethodTrustedMeta.
func (p *Prover) proveLedger(ledger *chain.Ledger, isTrusted bool) error {
	header, err := archive.ParseHeader(ledger.Header)
	if err != nil {
		return err
	}
	if expected := p.state.live.Ledger() + 1; header.Sequence != expected {
		return fmt.Errorf("prove ledger %d: expected ledger %d", header.Sequence, expected)
	}
	var next state
	p.refutedLiveHashes = p.refutedLiveHashes[:0]
	closed, err := p.parseMeta(ledger)
	if err == nil {
		next, err = p.applyLedger(&header)
	}
	switch _, isMismatch := errors.AsType[*engine.InvalidMetaError](err); {
	case isStateError(err) || isMismatch:
		return err
	case err != nil:
		return &engine.InvalidMetaError{Ledger: header.Sequence, Detail: err.Error()}
	}
	closed.Meta, closed.Method = p.parsed.Encode(), chain.MethodProvenMeta
	effectsErr, finalEntriesErr := p.checkServedValues(&closed)
	if isStateError(effectsErr) {
		next.close()
		return effectsErr
	}
	if err := cmp.Or(effectsErr, finalEntriesErr); err != nil {
		closed.HasProvenFinalEntries = finalEntriesErr == nil
		if closed.Method = chain.MethodTrustedMeta; !isTrusted {
			next.close()
			return &engine.InvalidMetaError{Ledger: header.Sequence, Detail: err.Error()}
		}
	}
	p.state.close()
	p.state, p.repairs = next, nil
	*ledger, p.trace = closed, chain.Trace{Meta: closed.Meta, ApplyIndexes: p.parser.GetApplyIndexes()}
	return nil
}

// checkServedValues checks what queries derive from closed, whose meta p.changes has applied.
func (p *Prover) checkServedValues(closed *chain.Ledger) (effectsErr, finalEntriesErr error) {
	if p.parser == nil {
		p.parser = movement.NewParser(p.networkID)
	}
	served := p.changes.newFinalEntries()
	effectsErr = effects.Check(closed, p.parser, effects.Options{
		Version: p.state.version, HasUpgrades: len(p.parsed.Upgrades) > 0, State: p.state.live, FinalEntries: served.locate,
	})
	if effectsErr != nil {
		served = p.changes.newFinalEntries()
		finalEntriesErr = ledgerview.FillFinalEntries(closed.Meta, served.locate)
	}
	return effectsErr, cmp.Or(finalEntriesErr, served.check())
}

// parseMeta sets p.parsed, and returns the records that it holds if they match anchored.
func (p *Prover) parseMeta(anchored *chain.Ledger) (chain.Ledger, error) {
	if err := p.parsed.ParseValid(anchored.Meta); err != nil {
		return chain.Ledger{}, err
	}
	if !bytes.Equal(p.parsed.Header, anchored.Header) {
		return chain.Ledger{}, errors.New("it has another header")
	}
	return p.parsed.VerifyWithState(p.state.live)
}

// applyLedger returns the state that has the hash in header.
func (p *Prover) applyLedger(header *archive.Header) (state, error) {
	if p.parsed.IsGeneralized != (p.state.version >= versionWithSoroban) {
		return state{}, fmt.Errorf("the format of its transaction set is not that of protocol %d", p.state.version)
	}
	if err := p.fetchEntries(header.Sequence); err != nil {
		return state{}, err
	}
	changes := &p.changes
	changes.begin(header.Sequence, p.state.version)
	if changes.live, changes.hotArchive = p.state.live, nil; p.state.hotArchive != nil {
		changes.hotArchive = p.state.hotArchive
	}
	if err := changes.applyMeta(&p.parsed); err != nil {
		return state{}, err
	}
	if err := changes.checkNetChanges(); err != nil {
		return state{}, err
	}
	if p.state.version < versionWithSoroban {
		return p.sealLedger(&p.state, header)
	}
	setting, err := changes.readSetting(xdr.ConfigSettingIdConfigSettingStateArchival)
	if err != nil {
		return state{}, err
	}
	if err := changes.applyEvictions(p.state.live, p.parsed.EvictedKeys, setting.StateArchivalSettings); err != nil {
		return state{}, err
	}
	changes.hotChanges = append(changes.hotChanges, p.repairs...)
	return p.sealWithSizeWindow(header, uint32(setting.StateArchivalSettings.LiveSorobanStateSizeWindowSamplePeriod))
}

// sealWithSizeWindow is sealLedger after the sample of the state size, if one is due.
func (p *Prover) sealWithSizeWindow(header *archive.Header, samplePeriod uint32) (next state, err error) {
	window, err := p.changes.readSizeWindow()
	if err != nil {
		return state{}, err
	}
	switch {
	case samplePeriod == 0 || uint32(header.Sequence)%samplePeriod != 0:
		next, err = p.sealLedger(&p.state, header)
	case header.Version < versionWithHotArchive:
		next, window, err = p.sealWithBucketSizes(header, window)
	case len(window) > maxSearchedWindowSamples:
		return state{}, fmt.Errorf("the size window has %d samples, the limit is %d", len(window), maxSearchedWindowSamples)
	default:
		next, window, err = p.sealWithAnyWindow(header, window.listSuccessors(p.parsed.MeanStateSizeBytes))
	}
	if err != nil {
		return state{}, err
	}
	// No hash covers the recorded mean, but the proven window determines it.
	p.parsed.MeanStateSizeBytes = window.computeMean()
	return next, nil
}

// sealWithBucketSizes samples the size of the live list, as protocols 20 to 22 do. The stores would have to load every deep
// curr for its size, so a shallow list first tries the samples that the recorded mean allows. The header hash selects one.
func (p *Prover) sealWithBucketSizes(header *archive.Header, window sizeWindow) (state, sizeWindow, error) {
	live := p.state.live
	if live.IsShallow() && len(window) <= maxSearchedWindowSamples {
		localBytes, candidates := live.SumLocalBucketSizes(), window.listSuccessors(p.parsed.MeanStateSizeBytes)
		candidates = slices.Insert(candidates, 0, window.appendSample(uint64(localBytes+p.remoteBytes)))
		next, proven, err := p.sealWithAnyWindow(header, candidates)
		if err == nil {
			p.remoteBytes = int64(proven[len(proven)-1]) - localBytes
		}
		if !isStateMismatch(err) {
			return next, proven, err
		}
	}
	sizeBytes, err := live.SumBucketSizes()
	if err != nil {
		return state{}, nil, err
	}
	p.remoteBytes = sizeBytes - live.SumLocalBucketSizes()
	return p.sealWithAnyWindow(header, []sizeWindow{window.appendSample(uint64(sizeBytes))})
}

// sealWithAnyWindow is sealLedger with the first of candidates that gives the hash in header.
func (p *Prover) sealWithAnyWindow(header *archive.Header, candidates []sizeWindow) (next state, window sizeWindow, _ error) {
	spilled, err := p.state.spill()
	if err != nil {
		return state{}, nil, err
	}
	defer spilled.close()
	err = fmt.Errorf("no sample gives the size window the mean %d", p.parsed.MeanStateSizeBytes)
	for _, window = range candidates {
		if err = p.changes.writeSizeWindow(window); err == nil {
			next, err = p.sealLedger(&spilled, header)
		}
		if !isStateMismatch(err) {
			break
		}
	}
	return next, window, err
}

// sealLedger returns previous with the batches of p.changes, if that has the hash in header.
func (p *Prover) sealLedger(previous *state, header *archive.Header) (state, error) {
	next, err := previous.addBatches(p.directory, header, p.changes.buildBatch(), p.changes.hotChanges)
	if err != nil {
		return state{}, err
	}
	if actual := next.computeHash(); actual != header.StateHash {
		p.refutedLiveHashes = append(p.refutedLiveHashes, next.live.Hash())
		next.close()
		return state{}, &engine.InvalidMetaError{Ledger: header.Sequence, StateHash: actual, Detail: fmt.Sprintf("bucketListHash: expected %s, actual %s", header.StateHash, actual)}
	}
	return next, nil
}
