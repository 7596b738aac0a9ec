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
func (s repairSource) GetState(ctx context.Context, checkpoint *chain.Ledger) ([]byte, error) {
	readClone := func(ctx context.Context, origin clonesource.Origin, _ *inputSource) ([]byte, error) {
		content, err := origin.ReadFile(ctx, archive.File{Category: archive.CategoryHistory, Checkpoint: checkpoint.Sequence})
		if err != nil {
			return nil, err
		}
		if _, err := archive.VerifyState(content, checkpoint); err != nil {
			return nil, fmt.Errorf("%w: %w", clonesource.ErrWrongData, err)
		}
		return content, nil
	}
	readMirrors := func(ctx context.Context) ([]byte, error) { return s.source.GetState(ctx, checkpoint) }
	return readSources(ctx, listPartSources(getLease(ctx), checkpoint.Sequence.CheckpointRange(), false, readClone, readMirrors)...)
}

// GetCheckpointBucket implements meta.RepairSource.
func (s repairSource) GetCheckpointBucket(ctx context.Context, checkpoint chain.Sequence, hash chain.Hash, consume func(io.Reader) error) error {
	l := getLease(ctx)
	readClone := func(ctx context.Context, origin clonesource.Origin, _ *inputSource) (io.Reader, error) {
		content, err := origin.ReadFile(ctx, archive.File{Category: archive.CategoryBucket, Checkpoint: checkpoint, Bucket: hash})
		if err != nil {
			return nil, err
		}
		if actual := chain.Hash(sha256.Sum256(content)); actual != hash {
			return nil, fmt.Errorf("%w: bucket hash: expected %s, actual %s", clonesource.ErrWrongData, hash, actual)
		}
		return bytes.NewReader(content), nil
	}
	isConsumed := false
	readMirrors := func(ctx context.Context) (io.Reader, error) {
		// The stores index their buckets, whereas a backup is searched one segment at a time.
		err := s.fetchBucket(ctx, hash, bucketHome{key: binary.BigEndian.Uint64(hash[:])}, len(l.CloneSources) > 0, consume)
		isConsumed = err == nil
		return nil, err
	}
	verified, err := readSources(ctx, listPartSources(l, checkpoint.CheckpointRange(), false, readClone, readMirrors)...)
	if err != nil || isConsumed {
		return err
	}
	return consume(verified)
}

// ListLaterMeta implements meta.RepairSource.
func (s repairSource) ListLaterMeta(ctx context.Context, ledgers []chain.Ledger) ([]engine.MetaCopy, error) {
	l, needed := getLease(ctx), chain.Range{First: ledgers[0].Sequence, Last: ledgers[len(ledgers)-1].Sequence}
	copies := l.node.meta.ListCopies(ctx, ledgers)
	ledgers = slices.Clone(ledgers) // A read may outlast this call.
	readCopy := func(ctx context.Context, origin clonesource.Origin, source *inputSource) (engine.MetaCopy, error) {
		filled := slices.Clone(ledgers)
		err := newOriginReader(origin)(ctx, needed, func(ledger *chain.Ledger) error {
			filled[ledger.Sequence-needed.First].Meta = ledger.Meta
			return nil
		})
		return engine.MetaCopy{Source: source.Name, Ledgers: filled}, err
	}
	for _, source := range l.listInputSources() {
		if cloned, err := readInputSource(ctx, &source, needed, readCopy); err == nil { // Another source's copy may suffice.
			copies = append(copies, cloned)
		}
	}
	if len(copies) > 0 || len(l.CloneSources) == 0 {
		return copies, nil
	}
	cloned, err := readOnlyCloneSources(ctx, needed, readCopy)
	if err != nil {
		return nil, err
	}
	return []engine.MetaCopy{cloned}, nil
}

// readClonedMeta implements meta.Options.ReadClonedMeta.
func readClonedMeta(ctx context.Context, needed chain.Range) ([]chain.Ledger, error) {
	read := func(ctx context.Context, origin clonesource.Origin, _ *inputSource) (ledgers []chain.Ledger, err error) {
		err = newOriginReader(origin)(ctx, needed, func(ledger *chain.Ledger) error {
			ledgers = append(ledgers, *ledger)
			return nil
		})
		return ledgers, err
	}
	return readOnlyCloneSources(ctx, needed, read)
}

// readOnlyCloneSources reads meta of ledgers that no mirror can supply.
func readOnlyCloneSources[T any](ctx context.Context, ledgers chain.Range, read cloneRead[T]) (T, error) {
	refuse := func(context.Context) (value T, _ error) { return value, newClonedMetaError(ledgers.First) }
	return readSources(ctx, listPartSources(getLease(ctx), ledgers, false, read, refuse)...)
}
