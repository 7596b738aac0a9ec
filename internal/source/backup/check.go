package backup

import (
	"context"
	"errors"
	"fmt"

	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/wire/protocol"
)

// Checker holds the checks of one aligned range, which verify and Run share. It is safe for concurrent use.
type Checker struct {
	source   *clonesource.Backup
	identity protocol.Identity
	end      chain.Sequence
	history  clonesource.History
}

// NewChecker returns the checks of the ledgers of source up to end. node, if not nil, supplies the files of other ranges that source lacks.
func NewChecker(source *clonesource.Backup, identity protocol.Identity, end chain.Sequence, node *clonesource.Node) *Checker {
	history := clonesource.History{
		Readers: []clonesource.FileReader{source.ReadFile}, MetaReaders: []clonesource.MetaReader{source.ReadMeta},
		Shadows: new(segment.ShadowCache), Commits: new(clonesource.CommitCache),
	}
	if node != nil {
		history.Readers, history.MetaReaders = append(history.Readers, node.ReadFile), append(history.MetaReaders, node.ReadMeta)
	}
	return &Checker{source, identity, end, history}
}

// NewContentChecker returns the checks of the content of segments.
func (c *Checker) NewContentChecker(segments clonesource.Segments) *clonesource.ContentChecker {
	return c.source.NewContentChecker(segments, c.identity, c.end, &c.history)
}

// CheckCompanionFiles checks the bucket objects and the archive files of held.
func (c *Checker) CheckCompanionFiles(ctx context.Context, held *clonesource.Segment) error {
	objects, err := held.ListObjects()
	if err != nil {
		return err
	}
	for _, id := range objects {
		if err := checkObject(ctx, c.source, id); err != nil {
			return err
		}
	}
	for _, file := range ListArchiveFiles(held.GetRange()) {
		if file.Category == archive.CategoryHistory {
			if err := CheckStateFile(ctx, c.source, held.Reader); err != nil {
				return err
			}
			continue
		}
		checkpoint, err := held.ReadLedger(file.Checkpoint)
		if err != nil {
			return err
		}
		stored, err := objectstore.ReadAll(ctx, c.source, file.Path(), archive.MaxStateBytes)
		if err != nil {
			return err
		}
		if _, err := segment.DecodeHeaders(stored, file.Checkpoint, &chain.Anchor{Ledger: file.Checkpoint, Hash: checkpoint.Hash}); err != nil {
			return fmt.Errorf("%w: %s: %w", clonesource.ErrWrongData, file.Path(), err)
		}
	}
	return nil
}

func checkObject(ctx context.Context, store objectstore.Store, id segment.ObjectID) error {
	key := clonesource.GetObjectKey(id)
	body, _, err := store.Get(ctx, key, 0)
	if err == nil {
		err = errors.Join(segment.CheckObject(id, body), body.Close())
	}
	if err != nil {
		return fmt.Errorf("%s: %w", key, err)
	}
	return nil
}
