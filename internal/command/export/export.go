// Package export copies a node's stitched history into a standard archive
// directory. It checks every file against the node's header chain, keeps the
// valid files that the directory already has, and writes the root state last.
// It also exports meta as a data lake, and decoded rows as Parquet tables.
package export

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"
	"resenje.org/singleflight"

	"ledgersync/internal/engine"
	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/source/ownership"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/wire/nodeclient"
	"ledgersync/internal/wire/protocol"
)

// groupSize is the number of ledgers that one goroutine exports between two
// headers that it requests from the node. A larger group saves few requests,
// and leaves cores idle while the last ones finish.
const groupSize chain.SegmentSize = 4 * chain.CheckpointLedgers

// TrustedHashesName is the file of an export that holds the hash of its last ledger.
const TrustedHashesName = "trusted-hashes.json"

// exportMarker ends a file TrustedHashesName that an export has written. JSON has no comments, so it is white space.
const exportMarker = "\t\n"

// Options configures Run.
type Options struct {
	// Directory is a path or an s3 or gs URL.
	Directory string
	// Concurrency is the number of files in flight. The default suits the machine.
	Concurrency int
	// AcceptsClearedMerges permits state files without the pending merges that a node with the engine none lacks.
	AcceptsClearedMerges bool
	// HasClassicEvents adds the fee and classic events of CAP-67 to the meta of a data lake.
	HasClassicEvents bool
	// Progress, if not nil, receives the totals after each checkpoint. Calls do not overlap.
	Progress func(Summary)
}

// Summary counts the work of an export.
type Summary struct {
	// FirstLedger is set by RunParquet.
	FirstLedger chain.Sequence
	// OutdatedKey, if not empty, is a Parquet file outside the range that has an earlier schema version.
	OutdatedKey string
	// Checkpoint is the last ledger of the archive.
	Checkpoint chain.Sequence
	// CheckpointHash is its hash, which the file TrustedHashesName of the archive also holds if HasTrustedHashes is true.
	CheckpointHash   chain.Hash
	HasTrustedHashes bool
	LedgersDone      uint64
	FilesWritten     uint64
	FilesKept        uint64 // present and valid already
	BytesWritten     uint64
}

type exporter struct {
	client  *nodeclient.Client
	options Options
	output  *objectstore.Output
	// inFlight serializes the groups that need the same bucket.
	inFlight singleflight.Group[string, struct{}]
	// hasPendingMerges is false if the node's state files omit them.
	hasPendingMerges bool
	shadows          segment.ShadowCache
	// mergeOutputs holds, by hash, a func() error that exports the output of a pending merge once.
	mergeOutputs sync.Map

	mutex   sync.Mutex
	summary Summary
}

// Run exports ledgers 1 to the node's last stitched checkpoint. After an
// interruption, or when the node has advanced, running it again adds the rest.
// It refuses a directory of another chain, or whose root state is ahead of the node.
func Run(ctx context.Context, client *nodeclient.Client, options Options) (Summary, error) {
	if options.Concurrency <= 0 {
		options.Concurrency = min(2*runtime.GOMAXPROCS(0), 64)
	}
	status, err := client.GetStatus(ctx)
	if err != nil {
		return Summary{}, err
	}
	last := status.Watermark.LastCheckpoint()
	if last == 0 {
		return Summary{}, fmt.Errorf("the node has no stitched checkpoint; its watermark is %d", status.Watermark)
	}
	store, err := objectstore.Open(options.Directory)
	if err != nil {
		return Summary{}, err
	}
	output, err := objectstore.OpenOutput(store)
	if err != nil {
		return Summary{}, err
	}
	defer output.Close()
	top, err := client.GetHeader(ctx, last)
	if err != nil {
		return Summary{}, err
	}
	e := &exporter{client: client, options: options, output: output, summary: Summary{Checkpoint: last, CheckpointHash: top.Hash}}
	e.hasPendingMerges = engine.ComputesState(status.Identity.Engine)
	root, err := objectstore.ReadIfPresent(ctx, output, archive.RootStatePath, archive.MaxStateBytes)
	if err != nil {
		return Summary{}, err
	}
	if err := checkExistingRoot(root, last); err != nil {
		return Summary{}, fmt.Errorf("%s holds another archive: %w", options.Directory, err)
	}
	release, err := e.claimOutput(ctx, status)
	if err != nil {
		return Summary{}, err
	}
	defer release()
	if e.summary.HasTrustedHashes, err = e.checkTrustedHashes(ctx, status.Watermark, root); err != nil {
		return Summary{}, fmt.Errorf("%s in %s: %w", TrustedHashesName, options.Directory, err)
	}
	if err := e.checkFirstState(ctx); err != nil {
		return Summary{}, err
	}
	if err = e.exportGroups(ctx, last); err == nil {
		err = e.publishRoot(ctx, root, last)
	}
	return e.summary, err
}

// claimOutput is ownership.ClaimOutput, except that a directory is locked and needs only the check.
func (e *exporter) claimOutput(ctx context.Context, status *protocol.Status) (release func(), err error) {
	if _, isDirectory := e.output.Store.(*objectstore.Directory); isDirectory {
		return func() {}, ownership.CheckOutput(ctx, e.client, status, e.output)
	}
	return ownership.ClaimOutput(ctx, e.client, status, e.output)
}

func (e *exporter) exportGroups(ctx context.Context, last chain.Sequence) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(e.options.Concurrency)
	// Recent ledgers are the largest, so they start first.
	for index := groupSize.Index(last); index >= 0 && groupContext.Err() == nil; index-- {
		ledgers := groupSize.Range(index)
		ledgers.Last = min(ledgers.Last, last)
		group.Go(func() error { return e.exportGroup(groupContext, ledgers) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

func checkExistingRoot(content []byte, last chain.Sequence) error {
	if content == nil {
		return nil
	}
	state, err := archive.ParseState(content)
	if err != nil {
		return fmt.Errorf("%s: %w", archive.RootStatePath, err)
	}
	if state.CurrentLedger > last {
		return fmt.Errorf("it ends at ledger %d, beyond the node's last checkpoint %d", state.CurrentLedger, last)
	}
	return nil
}

// checkTrustedHashes compares an existing file TrustedHashesName with the node. It reports whether the export
// may write that file: if it is absent, or is the single hash of an earlier export. Any other is the operator's source of trust.
func (e *exporter) checkTrustedHashes(ctx context.Context, watermark chain.Sequence, root []byte) (isWritable bool, err error) {
	body, _, err := e.output.Get(ctx, TrustedHashesName, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	defer body.Close()
	var content bytes.Buffer
	reader := &errorRecorder{input: body}
	anchors, err := archive.ReadTrustedHashes(io.TeeReader(reader, &content))
	if reader.err != nil {
		return false, reader.err
	}
	if err != nil {
		return false, fmt.Errorf("%w; if the file is damaged, delete it", err)
	}
	var highest chain.Anchor
	for _, anchor := range anchors {
		if anchor.Ledger <= watermark && anchor.Ledger > highest.Ledger {
			highest = anchor
		}
	}
	header, err := e.client.GetHeader(ctx, highest.Ledger)
	if err == nil && header.Hash != highest.Hash {
		err = fmt.Errorf("it is of another chain: ledger %d has the hash %s, and the node has %s", highest.Ledger, highest.Hash, header.Hash)
	}
	unmarked, isMarked := bytes.CutSuffix(content.Bytes(), []byte(exportMarker))
	state, rootError := archive.ParseState(root)
	// Earlier versions wrote the hash of the root state's ledger without exportMarker.
	isExported := rootError == nil && bytes.Equal(unmarked, encodeTrustedHash(highest)) && (isMarked || highest.Ledger == state.CurrentLedger)
	return isExported && highest.Ledger <= e.summary.Checkpoint, err
}

func encodeTrustedHash(anchor chain.Anchor) []byte {
	var content bytes.Buffer
	_ = archive.WriteTrustedHashes(&content, []chain.Anchor{anchor}) // A bytes.Buffer accepts every write.
	return content.Bytes()
}

// readState reads at most one byte more than archive.ParseState accepts.
func readState(source io.Reader) ([]byte, error) {
	return io.ReadAll(io.LimitReader(source, archive.MaxStateBytes+1))
}

// exportGroup exports whole checkpoints from the last to the first, because each
// one's headers prove the one before.
func (e *exporter) exportGroup(ctx context.Context, ledgers chain.Range) error {
	top, err := e.client.GetHeader(ctx, ledgers.Last)
	if err != nil {
		return err
	}
	base, err := e.client.GetHeader(ctx, ledgers.First-1)
	if err != nil {
		return err
	}
	anchor := chain.Anchor{Ledger: top.Sequence, Hash: top.Hash}
	var laterState *archive.State
	for anchor.Ledger >= ledgers.First {
		checkpoint, err := e.exportRecords(ctx, anchor)
		if err != nil {
			return err
		}
		content, state, err := e.fetchState(ctx, &checkpoint[len(checkpoint)-1])
		if err == nil {
			err = e.saveState(ctx, &checkpoint[len(checkpoint)-1], state, content)
		}
		if err == nil {
			err = e.exportBuckets(ctx, laterState.ListNewBuckets(state))
		}
		if err != nil {
			return err
		}
		laterState, anchor = state, chain.Anchor{Ledger: checkpoint[0].Sequence - 1, Hash: checkpoint[0].PreviousHash}
		e.reportProgress(len(checkpoint))
	}
	if anchor.Hash != base.Hash {
		return fmt.Errorf("the node's header chain breaks after ledger %d: expected hash %s, actual %s", anchor.Ledger, anchor.Hash, base.Hash)
	}
	var baseState *archive.State
	if base.Sequence > 0 {
		if _, baseState, err = e.fetchState(ctx, &base.Ledger); err != nil {
			return err
		}
	}
	return e.exportBuckets(ctx, laterState.ListNewBuckets(baseState))
}

// exportRecords exports the header, transactions and results files of the
// checkpoint that ends at anchor, and returns its ledgers.
func (e *exporter) exportRecords(ctx context.Context, anchor chain.Anchor) (ledgers []chain.Ledger, err error) {
	exportCategory := func(category archive.Category, check func(io.Reader) error) {
		if err == nil {
			err = e.exportFile(ctx, archive.GetCheckpointPath(category, anchor.Ledger), check)
		}
	}
	exportCategory(archive.CategoryLedger, func(content io.Reader) (err error) {
		ledgers, err = archive.ReadHeaders(content, anchor.Ledger, &anchor)
		return err
	})
	exportCategory(archive.CategoryTransactions, func(content io.Reader) error { return archive.ReadTransactions(content, ledgers) })
	exportCategory(archive.CategoryResults, func(content io.Reader) error { return archive.ReadResults(content, ledgers) })
	return ledgers, err
}

// fetchState always asks the node, because no hash covers most of a state file.
func (e *exporter) fetchState(ctx context.Context, checkpoint *chain.Ledger) (content []byte, state *archive.State, err error) {
	path := archive.GetCheckpointPath(archive.CategoryHistory, checkpoint.Sequence)
	err = e.client.Get(ctx, archivePrefix+path, func(body io.Reader) (err error) {
		if content, err = readState(body); err == nil {
			state, err = archive.VerifyState(content, checkpoint)
		}
		return err
	})
	return content, state, err
}

func (e *exporter) exportBuckets(ctx context.Context, hashes []chain.Hash) error {
	for _, hash := range hashes {
		path := archive.GetBucketPath(hash)
		// No caller returns before the write has ended, so a canceled export leaves no temporary file.
		_, _, err := e.inFlight.Do(context.WithoutCancel(ctx), path, func(context.Context) (struct{}, error) {
			return struct{}{}, e.exportFile(ctx, path, func(content io.Reader) error {
				_, err := io.Copy(io.Discard, archive.NewBucketReader(content, hash))
				return err
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// publishRoot makes every file durable before the root state refers to it. It fails if another export has replaced the root state previous.
func (e *exporter) publishRoot(ctx context.Context, previous []byte, last chain.Sequence) error {
	content, err := objectstore.ReadAll(ctx, e.output, archive.GetCheckpointPath(archive.CategoryHistory, last), archive.MaxStateBytes)
	if err = cmp.Or(err, e.output.Flush()); err != nil {
		return err
	}
	if err := e.output.Replace(ctx, archive.RootStatePath, previous, content); err != nil || !e.summary.HasTrustedHashes {
		return err
	}
	return objectstore.WriteAll(ctx, e.output, TrustedHashesName, append(encodeTrustedHash(chain.Anchor{Ledger: last, Hash: e.summary.CheckpointHash}), exportMarker...))
}

func (e *exporter) reportProgress(ledgerCount int) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.summary.LedgersDone += uint64(ledgerCount)
	if e.options.Progress != nil {
		e.options.Progress(e.summary)
	}
}
