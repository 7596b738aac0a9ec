package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/chain"
)

var errUnredactedSource = errors.New("a segment has the path of its source's URL, which may contain a key")

// needsReplacement reports whether err is damage, errUnredactedSource, or a bad sector of a file of the backup.
func needsReplacement(err error) bool {
	return IsDamage(err) || errors.Is(err, errUnredactedSource) || objectstore.IsBadSector(err)
}

// recordCheckError makes the run fail at its end, unless err is nil. A failed check must not keep the later ranges out of the backup.
func (w *writer) recordCheckError(aligned chain.Range, format string, err error) {
	if err != nil {
		w.checkErrors[w.size.Index(aligned.First)] = fmt.Errorf("the backup is written, but "+format, aligned, err)
	}
}

// hasUnprovenMerges reports whether an earlier release has cloned any of ledgers to the node without proving their pending merges.
func (w *writer) hasUnprovenMerges(ledgers chain.Range) bool {
	return slices.ContainsFunc(w.provenance, func(run chain.Provenance) bool {
		return run.PendingMergesProvenBy == chain.ProofTrustedFromSource && run.Range.First <= ledgers.Last && ledgers.First <= run.Range.Last
	})
}

// selectedFiles is a backup whose segments are selected by a list instead of the manifest.
type selectedFiles struct {
	*clonesource.Backup
	segments []Upload
}

func (f selectedFiles) OpenSegment(ctx context.Context, ledgers chain.Range) (io.ReadCloser, int64, error) {
	index := slices.IndexFunc(f.segments, func(stored Upload) bool { return stored.Range.First == ledgers.First })
	if index < 0 {
		return nil, 0, fs.ErrNotExist
	}
	return f.Get(ctx, clonesource.GetSegmentKey(f.segments[index].Range), 0)
}

// checkSegments rereads the segments of an aligned range and the files beside them, as verify does, and compares them with the node.
func (w *writer) checkSegments(ctx context.Context, stored []Upload) error {
	if err := w.checkSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer w.checkSlots.Release(1)
	ledgers := chain.Range{First: stored[0].Range.First, Last: stored[len(stored)-1].Range.Last}
	segments, err := clonesource.FetchSegments(ctx, selectedFiles{clonesource.NewBackup(w.Output), stored}, ledgers, os.TempDir())
	if err != nil {
		return err
	}
	defer segments.Close()
	content := w.checks.NewContentChecker(segments)
	if err := content.CheckContent(ctx); err != nil {
		return err
	}
	for index, held := range segments {
		if err := w.compareSegment(ctx, held.Reader, stored[index].Range); err != nil {
			return err
		}
		if err := w.checks.CheckCompanionFiles(ctx, held); err != nil {
			return err
		}
	}
	if _, err = content.CheckPendingMerges(ctx); err == nil && slices.ContainsFunc(segments, (*clonesource.Segment).HasUnredactedSource) {
		return errUnredactedSource
	}
	return err
}

// checkWithRetries repeats checkSegments while the node fails to supply a file of another range.
func (w *writer) checkWithRetries(ctx context.Context, stored []Upload) (err error) {
	_ = w.retry(ctx, func() error { // It returns nil or err.
		if err = w.checkSegments(ctx, stored); errors.Is(err, clonesource.ErrNoHistory) && !IsDamage(err) {
			return err
		}
		return nil
	})
	return err
}
