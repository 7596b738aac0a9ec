package meta

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/stellar/go-stellar-sdk/xdr"
	"golang.org/x/sync/errgroup"

	"ledgersync/internal/engine"
	"ledgersync/internal/engine/lookahead"
	"ledgersync/internal/engine/replay"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
)

// loadShallowState loads the small levels of published, and leaves the deep ones of both lists to the sources of options.
func loadShallowState(
	ctx context.Context, directory *bucketlist.Directory, source engine.Source, published *archive.State, version uint32,
	options bucketlist.DeepOptions,
) (state, error) {
	loaded := state{version: version}
	options.SkipsResidents = true
	options.FindScanned = findScannedBucket
	var group errgroup.Group
	group.Go(func() (err error) {
		loaded.live, err = bucketlist.RestoreShallow(ctx, directory, published, source, options)
		return err
	})
	if published.HotArchive != nil {
		group.Go(func() (err error) {
			hotOptions := options
			hotOptions.MaxCacheBytes /= 4
			loaded.hotArchive, err = bucketlist.RestoreShallowHotArchive(ctx, directory, published, source, hotOptions)
			return err
		})
	}
	err := group.Wait()
	if err != nil {
		loaded.close()
	}
	return loaded, err
}

func (s *state) isShallow() bool { return s.live != nil && s.live.IsShallow() }

// deferToWholeSnapshot returns err, the failure to prove a ledger after a copy was rejected. On a shallow state it
// matches only bucketlist.ErrDeepUnavailable, so that no halt and no trusted ledger is ever due to a store's answer.
func (s *state) deferToWholeSnapshot(ctx context.Context, err error) error {
	if err == nil || !s.isShallow() || isEnvironmentError(ctx, err) {
		return err
	}
	return fmt.Errorf("%w: %s", bucketlist.ErrDeepUnavailable, err.Error())
}

// Announce implements engine.Announcer.
func (s *session) Announce(input []chain.Ledger) {
	if s.executor != nil {
		s.executor.Announce(input)
	} else if s.prover.state.isShallow() {
		s.lookahead.Announce(s.last.Sequence, input)
	}
}

// fetchEntries returns once a shallow state has the entries that the meta of inputs, the next ledgers, names.
func (s *session) fetchEntries(inputs [][]chain.Ledger, horizon chain.Sequence) error {
	current := &s.prover.state
	if !current.isShallow() {
		return nil
	}
	for _, list := range current.listLists() {
		isRebased, err := list.RebaseIfLarge()
		if err != nil {
			return err
		}
		if isRebased {
			s.lookahead.ForgetRounds()
		}
	}
	s.forecast.startIfDue(current.live, horizon)
	s.lookahead.Wait(s.last.Sequence, inputs, func() lookahead.FetchFunc { return newReadSet(current).fetchLedgers })
	lastInput := inputs[len(inputs)-1]
	s.prefetchedLedger = lastInput[len(lastInput)-1].Sequence
	return nil
}

// fetchEntries fetches in one round what p.parsed names, if it is a copy that no lookahead has seen.
func (p *Prover) fetchEntries(ledger chain.Sequence) error {
	if p.isPrefetched || !p.state.isShallow() {
		return nil
	}
	reads := newReadSet(&p.state)
	reads.addLedger(&p.parsed, ledger)
	return reads.fetch()
}

// readSet collects the remote entries that a changeSet will read. Unproven meta selects them, which can cost only time.
type readSet struct {
	live *bucketlist.Prefetch
	// hotArchive is nil unless the state has a shallow one.
	hotArchive *bucketlist.Prefetch
}

func newReadSet(shallow *state) readSet {
	reads := readSet{live: shallow.live.NewPrefetch(false)}
	if shallow.hotArchive != nil && shallow.hotArchive.IsShallow() {
		reads.hotArchive = shallow.hotArchive.NewPrefetch(false)
	}
	return reads
}

// fetchLedgers is a lookahead.FetchFunc.
func (r readSet) fetchLedgers(ledgers []chain.Ledger) error {
	var parsed ledgermeta.Ledger
	for index := range ledgers {
		meta, err := ledgermeta.Unpack(ledgers[index].Meta)
		if err == nil && meta != nil && parsed.ParseValid(meta) == nil {
			r.addLedger(&parsed, ledgers[index].Sequence)
		}
	}
	return r.fetch()
}

func (r readSet) addLedger(parsed *ledgermeta.Ledger, ledger chain.Sequence) {
	_ = parsed.VisitChanges(func(list *[]ledgermeta.Change) error { // It returns no error.
		for index := range *list {
			change := &(*list)[index]
			if index == 0 || string(change.Key) != string((*list)[index-1].Key) {
				r.addFirstChange(change)
			}
		}
		return nil
	})
	for _, key := range parsed.EvictedKeys {
		r.live.AddKey(key)
		if getKeyType(key) != xdr.LedgerEntryTypeTtl {
			r.live.AddEvictedKey(key, ledger)
		}
	}
}

// addFirstChange adds the reads of the first change of one key in a list.
func (r readSet) addFirstChange(change *ledgermeta.Change) {
	if change.Type != xdr.LedgerEntryChangeTypeLedgerEntryState {
		r.live.AddKey(change.Key)
		if r.hotArchive != nil && isPersistent(change.Key) {
			r.hotArchive.AddKey(change.Key)
		}
	} else if r.live.IsRemote(chain.Sequence(binary.BigEndian.Uint32(change.Entry))) {
		r.live.AddKey(change.Key)
	}
}

func (r readSet) fetch() error {
	var group errgroup.Group
	if r.hotArchive != nil {
		group.Go(func() error { return r.hotArchive.Fetch(nil) })
	}
	return errors.Join(r.live.Fetch(nil), group.Wait())
}

// advanceShallow calls an executor whose list is shallow. Any failure of its own matches
// bucketlist.ErrDeepUnavailable, since only execution on a whole list can show that the engine diverges.
func advanceShallow(ctx context.Context, executor replay.Session, inputs [][]chain.Ledger, horizon chain.Sequence) ([]chain.Batch, error) {
	batches, err := advanceRecovering(ctx, executor, inputs, horizon)
	if err != nil && !isEnvironmentError(ctx, err) {
		err = fmt.Errorf("%w: %w", bucketlist.ErrDeepUnavailable, err)
	}
	return batches, err
}
