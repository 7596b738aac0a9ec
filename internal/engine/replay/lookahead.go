package replay

import (
	"slices"

	"ledgersync/internal/engine/replay/apply"
	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// lookahead fetches the remote entries of a shallow list for announced ledgers, while earlier ones execute.
type lookahead struct {
	// announced holds consecutive ledgers that are not closed. Rounds have been started for the first requestedCount.
	announced      []chain.Ledger
	requestedCount int
	rounds         []lookupRound
}

// lookupRound is the fetch for the ledgers from first to the next round's.
type lookupRound struct {
	first chain.Sequence
	done  chan struct{}
}

// Announce implements engine.Announcer.
func (s *session) Announce(input []chain.Ledger) {
	if ahead := &s.lookahead; s.closer.list.IsShallow() {
		if offset := int(s.closer.previous.sequence) + 1 + len(ahead.announced) - int(input[0].Sequence); offset >= 0 && offset < len(input) {
			ahead.announced = append(ahead.announced, input[offset:]...)
		}
	}
}

// fetchEntries returns once a shallow list has the entries that inputs, the next ledgers, are predicted to read.
func (s *session) fetchEntries(inputs [][]chain.Ledger) error {
	list, ahead := s.closer.list, &s.lookahead
	if isRebased, err := list.RebaseIfLarge(); err != nil || !list.IsShallow() {
		return err
	} else if isRebased {
		ahead.requestedCount, ahead.rounds = 0, nil
		if err := s.closer.pinOfferDependencies(); err != nil {
			return err
		}
	}
	count := 0
	for _, input := range inputs {
		s.Announce(input)
		count += len(input)
	}
	if ahead.requestedCount < count {
		ahead.startRound(list, count)
	}
	// Each round costs a request to every remote bucket, so one starts only when half of the later ledgers lack one.
	if len(ahead.announced)-ahead.requestedCount >= max(ahead.requestedCount-count, 1) {
		ahead.startRound(list, len(ahead.announced))
	}
	for ; len(ahead.rounds) > 0 && ahead.rounds[0].first <= ahead.announced[count-1].Sequence; ahead.rounds = ahead.rounds[1:] {
		<-ahead.rounds[0].done
	}
	ahead.announced, ahead.requestedCount = slices.Delete(ahead.announced, 0, count), ahead.requestedCount-count
	return nil
}

// startRound starts the fetch for the announced ledgers before index end that have none.
// It drops errors, because the read of an entry that is still missing meets them again.
func (l *lookahead) startRound(list *bucketlist.List, end int) {
	ledgers, prefetch := slices.Clone(l.announced[l.requestedCount:end]), list.NewPrefetch(false)
	round := lookupRound{first: ledgers[0].Sequence, done: make(chan struct{})}
	l.rounds, l.requestedCount = append(l.rounds, round), end
	go func() {
		defer close(round.done)
		reads := &state.ReadSet{Sink: prefetch}
		var tx envelope.Transaction
		for index := range ledgers {
			for envelopes := getEnvelopes(ledgers[index].Transactions); len(envelopes) > 0 && tx.Parse(nil, envelopes) == nil; envelopes = envelopes[len(tx.Envelope):] {
				apply.PredictReads(reads, &tx)
			}
		}
		if prefetch.Fetch(reads.AddDependencies) == nil {
			_ = prefetch.Fetch(nil)
		}
	}()
}

// pinOfferDependencies fetches what trades will read of the offers' owners, whom no transaction names.
func (c *closer) pinOfferDependencies() error {
	if !c.list.IsShallow() {
		return nil
	}
	prefetch := c.list.NewPrefetch(true)
	if err := (&state.ReadSet{Sink: prefetch}).AddBestOfferDependencies(c.state); err != nil {
		return err
	}
	return prefetch.Fetch(nil)
}
