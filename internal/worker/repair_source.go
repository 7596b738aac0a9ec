package worker

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"ledgersync/internal/engine"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// repairSource implements meta.RepairSource. It also asks the clone sources, since a backup has no archive files but the headers.
type repairSource struct{ *source }

// GetState implements engine.Source.
func (s repairSource) GetState(ctx context.Context, checkpoint *chain.Ledger) (content []byte, err error) {
	read := func(origin clonesource.Origin, _ *inputSource) (err error) {
		if content, err = origin.ReadFile(ctx, archive.File{Category: archive.CategoryHistory, Checkpoint: checkpoint.Sequence}); err != nil {
			return err
		}
		if _, err := archive.VerifyState(content, checkpoint); err != nil {
			return fmt.Errorf("%w: %w", clonesource.ErrWrongData, err)
		}
		return nil
	}
	err = getLease(ctx).fetchWithCloneSources(ctx, cloneRead{ledgers: checkpoint.Sequence.CheckpointRange(), read: read}, func() (err error) {
		content, err = s.source.GetState(ctx, checkpoint)
		return err
	})
	return content, err
}

// GetCheckpointBucket implements meta.RepairSource.
func (s repairSource) GetCheckpointBucket(ctx context.Context, checkpoint chain.Sequence, hash chain.Hash, consume func(io.Reader) error) error {
	l := getLease(ctx)
	var verified io.Reader
	read := func(origin clonesource.Origin, _ *inputSource) error {
		content, err := origin.ReadFile(ctx, archive.File{Category: archive.CategoryBucket, Checkpoint: checkpoint, Bucket: hash})
		if err != nil {
			return err
		}
		if actual := chain.Hash(sha256.Sum256(content)); actual != hash {
			return fmt.Errorf("%w: bucket hash: expected %s, actual %s", clonesource.ErrWrongData, hash, actual)
		}
		verified = bytes.NewReader(content)
		return nil
	}
	err := l.fetchWithCloneSources(ctx, cloneRead{ledgers: checkpoint.CheckpointRange(), read: read}, func() error {
		// The stores index their buckets, whereas a backup is searched one segment at a time.
		return s.fetchBucket(ctx, hash, bucketHome{key: binary.BigEndian.Uint64(hash[:])}, len(l.CloneSources) > 0, consume)
	})
	if verified != nil {
		return consume(verified)
	}
	return err
}

// ListLaterMeta implements meta.RepairSource.
func (s repairSource) ListLaterMeta(ctx context.Context, ledgers []chain.Ledger) ([]engine.MetaCopy, error) {
	l, needed := getLease(ctx), chain.Range{First: ledgers[0].Sequence, Last: ledgers[len(ledgers)-1].Sequence}
	copies := l.node.meta.ListCopies(ctx, ledgers)
	request := cloneRead{ledgers: needed, read: func(origin clonesource.Origin, source *inputSource) error {
		filled := slices.Clone(ledgers)
		err := readVerifiedMeta(ctx, origin, needed, func(ledger *chain.Ledger) error {
			filled[ledger.Sequence-needed.First].Meta = ledger.Meta
			return nil
		})
		if err == nil {
			copies = append(copies, engine.MetaCopy{Source: source.Name, Ledgers: filled})
		}
		return err
	}}
	for _, source := range l.listInputSources() {
		_ = l.readInputSource(ctx, &source, &request) // Another source's copy may suffice.
	}
	if len(copies) > 0 || len(l.CloneSources) == 0 {
		return copies, nil
	}
	err := l.fetchWithCloneSources(ctx, request, func() error { return newClonedMetaError(needed.First) })
	return copies, err
}

// readClonedMeta implements meta.Options.ReadClonedMeta.
func readClonedMeta(ctx context.Context, needed chain.Range) (ledgers []chain.Ledger, err error) {
	read := func(origin clonesource.Origin, _ *inputSource) error {
		ledgers = nil
		return readVerifiedMeta(ctx, origin, needed, func(ledger *chain.Ledger) error {
			ledgers = append(ledgers, *ledger)
			return nil
		})
	}
	err = getLease(ctx).fetchWithCloneSources(ctx, cloneRead{ledgers: needed, read: read}, func() error { return newClonedMetaError(needed.First) })
	return ledgers, err
}
