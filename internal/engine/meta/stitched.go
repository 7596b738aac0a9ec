package meta

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine"
	"ledgersync/internal/platform/activity"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
)

// maxSelectionBytes bounds the bytes hashed in the search for a checkpoint that was stitched from several sources.
const maxSelectionBytes = 16 << 30

// StitchedMetaError reports that no source has the meta that a range was stitched with.
type StitchedMetaError struct {
	Range  chain.Range
	Copies []engine.MetaCopy // without their ledgers
}

func (e *StitchedMetaError) Error() string {
	return fmt.Sprintf("no source has the meta that ledgers %s were stitched with", e.Range)
}

// SelectStitchedMeta gives closed, the leading ledgers of a checkpoint as a session returned them,
// the meta whose running digest isStitched accepts. Sources may differ in what no hash
// covers, so unless closed has that meta already, it is selected from StitchedMeta and the copies of all sources.
// fingerprints is chain.Receipt.Fingerprints from closed[0]. Without them, only a few changes of source are found.
func (e *Engine) SelectStitchedMeta(ctx context.Context, closed []chain.Ledger, fingerprints []byte, isStitched func(runningDigest chain.Hash) bool) error {
	var digest chain.Hash
	for index := range closed {
		digest = chain.ComputeRunningDigest(digest, &closed[index])
	}
	if isStitched(digest) {
		return nil
	}
	copies := e.options.Meta.ListCopies(ctx, closed)
	search := selection{ctx: ctx, isStitched: isStitched, selected: slices.Clone(closed), candidates: make([][][]byte, len(closed))}
	for index := range closed {
		stored := closed[index].StitchedMeta
		if stored == nil {
			stored = closed[index].Meta
		}
		search.candidates[index] = [][]byte{stored, closed[index].Meta}
		for _, current := range copies {
			candidate, _ := amendCopy(current.Ledgers[index].Meta, &closed[index])
			search.candidates[index] = append(search.candidates[index], candidate)
		}
	}
	if !search.runWithFingerprints(fingerprints) && !search.run() {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		for index := range copies {
			copies[index].Ledgers = nil
		}
		return &StitchedMetaError{chain.Range{First: closed[0].Sequence, Last: closed[len(closed)-1].Sequence}, copies}
	}
	for index, selected := range search.selected {
		if !bytes.Equal(selected.Meta, closed[index].Meta) {
			selected.Method, selected.HasProvenFinalEntries = e.classifySelection(&selected, &closed[index]), false
			closed[index] = selected
		}
	}
	return nil
}

// PreferCopy gives each of closed that was proven from outside meta the meta of the same index in preferred, if that is proven too.
func (e *Engine) PreferCopy(closed, preferred []chain.Ledger) {
	for index, selected := range closed {
		if selected.Method != chain.MethodProvenMeta {
			continue
		}
		selected.Meta, _ = amendCopy(preferred[index].Meta, &closed[index])
		if !bytes.Equal(selected.Meta, closed[index].Meta) && e.classifySelection(&selected, &closed[index]) == chain.MethodProvenMeta {
			closed[index] = selected
		}
	}
}

// classifySelection returns the method of selected, whose meta replaces that of closed.
func (e *Engine) classifySelection(selected, closed *chain.Ledger) chain.Method {
	var parsed ledgermeta.Ledger
	amended, fitsState := amendCopy(selected.Meta, closed)
	givesState := (closed.Method.IsStateProven() || closed.HasProvenFinalEntries) &&
		fitsState && bytes.Equal(amended, selected.Meta) && haveEqualFinalEntries(selected.Meta, closed.Meta)
	if givesState && parsed.ParseValid(selected.Meta) == nil && checkEffects(selected, &parsed, archive.ComputeNetworkID(e.options.Passphrase)) == nil {
		return chain.MethodProvenMeta
	}
	return chain.MethodTrustedMeta
}

// amendCopy returns the canonical form that the prover gives record, another copy of the meta
// of closed. It takes the state before the ledger from closed. If record is nil or invalid, it returns the meta of closed.
// If record contradicts that state, it returns the form that a trusted copy is stored in.
func amendCopy(record []byte, closed *chain.Ledger) (canonical []byte, fitsState bool) {
	var proven, parsed ledgermeta.Ledger
	if record == nil || proven.ParseValid(closed.Meta) != nil || parsed.ParseValid(record) != nil || len(parsed.Transactions) != len(proven.Transactions) {
		return closed.Meta, false
	}
	for index := range parsed.Transactions { // A hash covers them, and their recovery may need the state.
		parsed.Transactions[index].Events = proven.Transactions[index].Events
	}
	verified, err := parsed.Verify()
	if err != nil || verified.Hash != closed.Hash {
		return closed.Meta, false
	}
	previous, isSeen := partialState{}, map[string]bool{}
	_ = proven.VisitChanges(func(changes *[]ledgermeta.Change) error { // It returns no error.
		for _, change := range *changes {
			if !isSeen[string(change.Key)] && change.Type == xdr.LedgerEntryChangeTypeLedgerEntryState {
				previous[string(change.Key)] = change.Entry
			}
			isSeen[string(change.Key)] = true
		}
		return nil
	})
	header, _ := archive.ParseHeader(closed.Header) // Verify has parsed it.
	changes, unamended := changeSet{live: previous, isPartial: true}, parsed.Encode()
	if changes.begin(closed.Sequence, header.GetApplyVersion()); changes.applyMeta(&parsed) != nil {
		return unamended, false
	}
	parsed.MeanStateSizeBytes = proven.MeanStateSizeBytes
	return parsed.Encode(), true
}

// selection searches for one candidate of each ledger that together give a running digest.
type selection struct {
	ctx        context.Context
	isStitched func(runningDigest chain.Hash) bool
	// candidates holds the meta of each ledger from each source.
	candidates  [][][]byte
	selected    []chain.Ledger
	hashedBytes int64
	// fingerprints excludes candidates. A ledger that has one may change the source without a limit.
	fingerprints []byte
	// isPruned is set when the limit on changes of source has excluded a combination.
	isPruned bool
}

// runWithFingerprints is run among the candidates that have fingerprints. It reports false without any, and if they are wrong.
func (s *selection) runWithFingerprints(fingerprints []byte) bool {
	guided := *s // It shares selected.
	guided.fingerprints = bytes.TrimRight(fingerprints[:min(len(fingerprints), len(s.selected))], "\x00")
	return len(guided.fingerprints) > 0 && guided.run()
}

// run tries each source alone, then the combinations with one change of source, and so on.
func (s *selection) run() bool {
	s.isPruned = true
	for changeCount := 0; s.isPruned && !s.isExhausted(); changeCount++ {
		s.isPruned = false
		for source := range s.candidates[0] {
			if s.selectFrom(0, source, changeCount, chain.Hash{}) {
				return true
			}
		}
	}
	return false
}

func (s *selection) isExhausted() bool {
	return s.hashedBytes > maxSelectionBytes || s.ctx.Err() != nil
}

// selectFrom selects the ledgers from index, starting with source and changing it at most changeCount times.
func (s *selection) selectFrom(index, source, changeCount int, digest chain.Hash) bool {
	if index == len(s.selected) {
		activity.Note(s.ctx)
		return s.isStitched(digest)
	}
	candidates := s.candidates[index]
	hasFingerprint := index < len(s.fingerprints) && s.fingerprints[index] != 0
	for other, candidate := range candidates {
		remainingCount := changeCount
		if other != source {
			isEqual := func(meta []byte) bool { return bytes.Equal(meta, candidate) }
			if isEqual(candidates[source]) || hasFingerprint && slices.ContainsFunc(candidates[:other], isEqual) {
				continue
			}
			if !hasFingerprint {
				remainingCount--
			}
			if remainingCount < 0 {
				s.isPruned = true
				continue
			}
		}
		if s.hashedBytes += int64(len(candidate)); s.isExhausted() {
			return false
		}
		s.selected[index].Meta = candidate
		next := chain.ComputeRunningDigest(digest, &s.selected[index])
		if (!hasFingerprint || chain.GetFingerprint(next) == s.fingerprints[index]) && s.selectFrom(index+1, other, remainingCount, next) {
			return true
		}
	}
	return false
}
