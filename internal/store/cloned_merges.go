package store

import (
	"context"
	"time"

	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
)

// mergeProofTimeout bounds the reads of other segments for one state file. It is below the timeout of a peer's request for that file.
const mergeProofTimeout = 3 * time.Second

// newMergeProver returns segmentstore.Options.ProveMerges, which reads the stitched segments of all stores.
func (s *server) newMergeProver() func(context.Context, *segment.Reader, chain.Sequence) error {
	history := &clonesource.History{
		Readers: []clonesource.FileReader{s.reader.ReadStitchedFile}, MetaReaders: []clonesource.MetaReader{s.visitStitchedMeta},
		Shadows: new(segment.ShadowCache), Commits: new(clonesource.CommitCache),
	}
	return func(ctx context.Context, source *segment.Reader, checkpoint chain.Sequence) error {
		ctx, cancel := context.WithTimeout(ctx, mergeProofTimeout)
		defer cancel()
		return history.ProveStoredMerges(ctx, source, checkpoint, s.reader.GetReportedLedger())
	}
}

func (s *server) visitStitchedMeta(ctx context.Context, ledgers chain.Range, visit func(meta []byte) error) error {
	for ledger, err := range s.reader.ReadLedgers(ctx, ledgers) {
		if err == nil {
			err = visit(ledger.Meta)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
