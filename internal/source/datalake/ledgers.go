package datalake

import (
	"context"
	"maps"
	"slices"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
)

// maxReads caps the calls of Reader.ReadMeta for one source. They replace archive files that are several times smaller.
const maxReads = 2

// Reader reads one of Settings.Sources without anchors, for the headers and transactions that its meta contains.
type Reader struct {
	// Name is the source's name in status.
	Name   string
	source *Source
	member *member
}

// ListReaders returns a Reader for each of Settings.Sources, ordered by name.
func (s *Source) ListReaders() (readers []Reader) {
	members := *s.members.Load()
	for _, name := range slices.Sorted(maps.Keys(members)) {
		if !members[name].isNetwork {
			readers = append(readers, Reader{Name: name, source: s, member: members[name]})
		}
	}
	return readers
}

// ReadMeta passes the well-formed, unproven meta of ledgers to visit in ascending order.
// ledgers is within one checkpoint, and starts at sep54.FirstLedger or above.
func (r Reader) ReadMeta(ctx context.Context, ledgers chain.Range, visit func(meta []byte) error) error {
	if !mirror.IsProbe(ctx) { // A probe waits for no other fetch.
		if err := r.member.reads.Acquire(ctx, 1); err != nil {
			return context.Cause(ctx)
		}
		defer r.member.reads.Release(1)
	}
	unanchored := make([]chain.Ledger, ledgers.Count())
	for index := range unanchored {
		unanchored[index].Sequence = ledgers.First + chain.Sequence(index)
	}
	if err := r.source.fillLedgers(ctx, unanchored, r.member.getBatchSize(), r.Name, nil); err != nil {
		return err
	}
	for index := range unanchored {
		meta, err := ledgermeta.Unpack(unanchored[index].Meta)
		if err != nil {
			return err
		}
		if err := visit(meta); err != nil {
			return err
		}
	}
	return nil
}
