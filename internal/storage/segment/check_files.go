package segment

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"slices"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/bucketlist"
	"ledgersync/internal/stellar/chain"
)

// checkFiles checks the files of the checkpoint that ends with last.
func (c *contentChecker) checkFiles(last *chain.Ledger) error {
	count := 0
	for count < len(c.files) && c.files[count].checkpoint == last.Sequence {
		if min(c.files[count].kind, kindBucket) != min(fileKind(count), kindBucket) {
			return newCorruptionError("unexpected file %s", c.files[count].getFile().Path())
		}
		count++
	}
	if count < int(kindBucket) {
		return newCorruptionError("checkpoint %d has only %d files", last.Sequence, count)
	}
	files, buckets := c.files[:kindBucket], c.files[kindBucket:count]
	c.files = c.files[count:]
	if err := c.checkLedgerFiles(files[kindHeaders:], last); err != nil {
		return err
	}
	state, err := c.readState(&files[kindState], last)
	if err != nil {
		return err
	}
	if err := c.checkNewBuckets(state, buckets); err != nil {
		return err
	}
	c.state = state
	for i := range buckets {
		if err := c.checkBucket(&buckets[i]); err != nil {
			return err
		}
		if c.indexer != nil {
			c.indexer.AddBucket(buckets[i].hash, last.Sequence)
		}
	}
	return c.checkPendingMerges()
}

// checkLedgerFiles checks the stored ones of the header, transactions and results files, which the hash of last proves.
func (c *contentChecker) checkLedgerFiles(rows []fileRow, last *chain.Ledger) error {
	var ledgers []chain.Ledger
	for i := range rows {
		row := &rows[i]
		if row.isDerived() {
			continue
		}
		err := c.decodeFile(row, func(content io.Reader) (err error) {
			stored, canonical := sha256.New(), sha256.New()
			switch content = io.TeeReader(content, stored); row.kind {
			case kindHeaders:
				ledgers, err = archive.ReadHeaders(content, last.Sequence, &chain.Anchor{Ledger: last.Sequence, Hash: last.Hash})
			case kindTransactions:
				err = archive.ReadTransactions(content, ledgers)
			default:
				err = archive.ReadResults(content, ledgers)
			}
			for i := range ledgers {
				if record := archive.GetRecord(&ledgers[i], checkpointCategories[row.kind]); record != nil {
					canonical.Write(archive.AppendRecordMark(nil, len(record)))
					canonical.Write(record)
				}
			}
			if err == nil && !bytes.Equal(stored.Sum(nil), canonical.Sum(nil)) {
				err = errors.New("it is not in canonical form")
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// verifyState returns the state file of last, whose header proves it, and its stored bytes.
func (r *Reader) verifyState(row *fileRow, last *chain.Ledger) (*archive.State, []byte, error) {
	if row.sizeBytes > archive.MaxStateBytes {
		return nil, nil, newCorruptionError("%s has %d bytes, the limit is %d", row.getFile().Path(), row.sizeBytes, archive.MaxStateBytes)
	}
	content, err := r.readExtent(row.extent)
	if err != nil {
		return nil, nil, err
	}
	state, err := archive.VerifyState(content, last)
	if err != nil {
		return nil, nil, newCorruptionError("%s: %w", row.getFile().Path(), err)
	}
	return state, content, nil
}

// readState returns the proven state file of last.
func (c *contentChecker) readState(row *fileRow, last *chain.Ledger) (*archive.State, error) {
	state, content, err := c.reader.verifyState(row, last)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(content, state.Encode()) {
		err = errors.New("it is not in canonical form")
	}
	if err == nil && state.NetworkPassphrase != "" && archive.ComputeNetworkID(state.NetworkPassphrase) != c.reader.info.NetworkID {
		err = errors.New("it has the passphrase of another network")
	}
	if err != nil {
		return nil, newCorruptionError("%s: %w", row.getFile().Path(), err)
	}
	return state, nil
}

// checkNewBuckets checks that rows has each bucket of state that the previous state lacks, and only buckets of state.
func (c *contentChecker) checkNewBuckets(state *archive.State, rows []fileRow) (err error) {
	referenced := state.ListBuckets()
	for i := range rows {
		if !slices.Contains(referenced, rows[i].hash) || i > 0 && bytes.Compare(rows[i-1].hash[:], rows[i].hash[:]) >= 0 {
			return newCorruptionError("%s is not a new bucket of checkpoint %d, in ascending order", rows[i].getFile().Path(), state.CurrentLedger)
		}
	}
	previous := c.state
	if previous == nil && state.CurrentLedger.CheckpointIndex() > 0 {
		if c.History == nil {
			return nil
		}
		if previous, err = c.readPreviousState(state.CurrentLedger - chain.CheckpointLedgers); err != nil {
			return err
		}
	}
	if hash := findBucketWithoutRow(state, previous, rows); !hash.IsZero() {
		return newCorruptionError("the new buckets of checkpoint %d include %s, which has no row", state.CurrentLedger, hash)
	}
	return nil
}

func findBucketWithoutRow(state, previous *archive.State, rows []fileRow) chain.Hash {
	for _, hash := range state.ListNewBuckets(previous) {
		if !slices.ContainsFunc(rows, func(row fileRow) bool { return row.hash == hash && row.checkpoint == state.CurrentLedger }) {
			return hash
		}
	}
	return chain.Hash{}
}

// FindBucketWithoutRow returns a bucket that is new at the checkpoint after previous and has no row there, or the zero hash.
func (r *Reader) FindBucketWithoutRow(previous *archive.State) (chain.Hash, error) {
	file, err := r.OpenFile(archive.File{Category: archive.CategoryHistory, Checkpoint: previous.CurrentLedger + chain.CheckpointLedgers})
	if err != nil {
		return chain.Hash{}, err
	}
	content, err := archive.ReadStateFile(file)
	if err != nil {
		return chain.Hash{}, err
	}
	state, err := archive.ParseState(content)
	if err != nil {
		return chain.Hash{}, err
	}
	rows, err := r.readFileRows()
	return findBucketWithoutRow(state, previous, rows), err
}

// readPreviousState returns the state before the segment, without the pending merges that checkPendingMerges
// refuses. No hash covers them, and each would excuse the absence of a row.
func (c *contentChecker) readPreviousState(checkpoint chain.Sequence) (*archive.State, error) {
	state, err := c.History.GetState(c.ctx, checkpoint)
	if err != nil {
		return nil, err
	}
	for level := range archive.LevelCount {
		if state.HotArchive != nil {
			state.HotArchive[level].Next = archive.Next{}
		}
		var hasShadows bool
		if ledger := bucketlist.GetPendingInputLedger(level, checkpoint); ledger > 0 && !state.Levels[level].Next.Output.IsZero() {
			if hasShadows, err = c.hasShadows(ledger); err != nil {
				return nil, err
			}
		}
		if !hasShadows {
			state.Levels[level].Next = archive.Next{}
		}
	}
	return state, nil
}

// checkBucket checks that a reader can serve the bucket of row, a bucket of c.state.
func (c *contentChecker) checkBucket(row *fileRow) error {
	switch row.kind {
	case kindBucket:
		return c.decodeFile(row, func(content io.Reader) error {
			_, err := io.Copy(io.Discard, archive.NewBucketReader(content, row.hash))
			return err
		})
	case kindLedgerBucket:
		return c.checkLedgerDerivation(row)
	case kindMergedBucket:
		return c.checkMerge(row)
	}
	return nil
}

// checkLedgerDerivation uses the spans that the pass over the ledgers has netted, as a reader nets them.
func (c *contentChecker) checkLedgerDerivation(row *fileRow) error {
	source := c.spans.findSpan(c.state, row.hash)
	if source.ledgers != row.getLedgers() {
		return newCorruptionError("%s is derived from ledgers %s, expected %s", row.getFile().Path(), row.getLedgers(), source.ledgers)
	}
	content, err := source.getContent()
	if err != nil {
		return newCorruptionError("%s: %w", row.getFile().Path(), err)
	}
	_, err = c.reader.completeLedgerBucket(row, content)
	return err
}

// checkMerge computes nothing: a merge without shadows that the schedule commits gives the anchored hash.
func (c *contentChecker) checkMerge(row *fileRow) error {
	bucket := row.getBucketInfo()
	level := bucket.Level
	if !bucket.isMergeOfPrevious(c.state) {
		return newCorruptionError("%s is not a merge into level %d at checkpoint %d", row.getFile().Path(), level, row.checkpoint)
	}
	if c.IsFull && (bucket.IsHotArchive || level == lastLevel || level == minStoredSnapLevel && getCommitIndex(level, row.checkpoint) == 3) {
		return newCorruptionError("%s of level %d bounds derivations, but is not stored", row.getFile().Path(), level)
	}
	hasShadows, err := c.hasShadows(getCommittedInputLedger(level, row.checkpoint))
	if err == nil && hasShadows {
		err = newCorruptionError("%s is a merge with shadows, but is not stored", row.getFile().Path())
	}
	return err
}

// checkPendingMerges requires that c.state names the outputs of only those merges that have shadows.
func (c *contentChecker) checkPendingMerges() (err error) {
	var isShadowedSeen bool
	for level := archive.LevelCount - 1; level >= 0; level-- {
		if c.state.HotArchive != nil && !c.state.HotArchive[level].Next.Output.IsZero() {
			return newCorruptionError("the hot archive of checkpoint %d names a pending merge into level %d", c.state.CurrentLedger, level)
		}
		ledger, hasOutput := bucketlist.GetPendingInputLedger(level, c.state.CurrentLedger), !c.state.Levels[level].Next.Output.IsZero()
		var hasShadows bool
		if ledger > 0 && (hasOutput || !isShadowedSeen) {
			if hasShadows, err = c.hasShadows(ledger); err != nil {
				return err
			}
		}
		if hasOutput && !hasShadows && (c.History != nil || ledger >= c.receipt.Range.First) {
			return newCorruptionError("the state of checkpoint %d names a pending merge into level %d, which has no shadows", c.state.CurrentLedger, level)
		}
		isShadowedSeen = isShadowedSeen || hasShadows
	}
	return nil
}

// hasShadows reports whether the protocol of a ledger up to the present one has shadows. It reports false if that is unknown.
func (c *contentChecker) hasShadows(ledger chain.Sequence) (bool, error) {
	if ledger >= c.receipt.Range.First || c.lastShadowed > 0 || c.History == nil {
		return ledger <= c.lastShadowed, nil
	}
	return c.History.HasShadows(c.ctx, ledger)
}

// decodeFile passes the uncompressed content of a stored file to check.
func (c *contentChecker) decodeFile(file *fileRow, check func(io.Reader) error) error {
	source := &contextReader{ctx: c.ctx, source: c.reader.openExtent(file.extent)}
	err := DecodeFile(source, check)
	if source.err != nil {
		return source.err
	}
	if err != nil {
		return newCorruptionError("%s: %w", file.getFile().Path(), err)
	}
	return nil
}
