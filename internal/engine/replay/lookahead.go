package replay

import (
	"ledgersync/internal/engine/lookahead"
	"ledgersync/internal/engine/replay/apply"
	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// Announce implements engine.Announcer.
func (s *session) Announce(input []chain.Ledger) {
	if s.closer.list.IsShallow() {
		s.lookahead.Announce(s.closer.previous.sequence, input)
	}
}

// fetchEntries returns once a shallow list has the entries that inputs, the next ledgers, are predicted to read.
func (s *session) fetchEntries(inputs [][]chain.Ledger) error {
	list := s.closer.list
	if isRebased, err := list.RebaseIfLarge(); err != nil || !list.IsShallow() {
		return err
	} else if isRebased {
		s.lookahead.ForgetRounds()
		if err := s.closer.pinOfferDependencies(); err != nil {
			return err
		}
	}
	s.lookahead.Wait(s.closer.previous.sequence, inputs, s.newFetch)
	return nil
}

func (s *session) newFetch() lookahead.FetchFunc {
	prefetch := s.closer.list.NewPrefetch(false)
	prefetch.ExcludeLocalKeys(s.closer.list)
	return func(ledgers []chain.Ledger) error {
		reads := &state.ReadSet{Sink: prefetch}
		var tx envelope.Transaction
		for index := range ledgers {
			envelopes := getEnvelopes(ledgers[index].Transactions)
			for ; len(envelopes) > 0 && tx.Parse(nil, envelopes) == nil; envelopes = envelopes[len(tx.Envelope):] {
				apply.PredictReads(reads, &tx)
			}
		}
		if err := prefetch.Fetch(reads.AddDependencies); err != nil {
			return err
		}
		return prefetch.Fetch(nil)
	}
}

// pinOfferDependencies fetches what trades will read of the offers' owners, whom no transaction names.
func (c *closer) pinOfferDependencies() error {
	if !c.list.IsShallow() {
		return nil
	}
	return c.state.FetchOfferOwners(func() state.OwnerFetcher { return ownerFetcher{c.list.NewPrefetch(true), c.list} })
}

// ownerFetcher implements state.OwnerFetcher for the goroutine of list.
type ownerFetcher struct {
	*bucketlist.Prefetch
	list *bucketlist.List
}

func (f ownerFetcher) FetchAdded() error {
	f.ExcludeLocalKeys(f.list)
	return f.Fetch(nil)
}
