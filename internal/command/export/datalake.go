package export

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/platform/buildinfo"
	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/source/ownership"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/stellar/movement"
	"ledgersync/internal/stellar/sep54"
	"ledgersync/internal/wire/nodeclient"
)

// lakeGroupLedgers is the least number of ledgers that one goroutine checks against
// one content digest. It holds their compressed objects in memory until then.
const lakeGroupLedgers = 2 * chain.CheckpointLedgers

// maxWrongPaths bounds the objects that an error names.
const maxWrongPaths = 100

// LakeLayout is the layout of a data lake. A zero field selects that of the existing lake, or the default.
type LakeLayout struct{ LedgersPerBatch, BatchesPerPartition uint32 }

type lakeExporter struct {
	exporter
	config        sep54.Config
	writerVersion string
	// wrongCount counts the existing objects that contradict the node, and wrongPaths holds the first of them. mutex guards both.
	wrongCount int
	wrongPaths []string
}

// RunDataLake exports the meta of ledgers 2 to the watermark, in whole batches,
// as a SEP-54 data lake, and checks it against the node's content digests.
// Running it again keeps the valid objects and adds the rest. It replaces an object in which an
// earlier release wrote the canonical form instead of the core form. Summary.Checkpoint is the last ledger.
func RunDataLake(ctx context.Context, client *nodeclient.Client, options Options, layout LakeLayout) (Summary, error) {
	status, err := getStatusWithMeta(ctx, client)
	if err != nil {
		return Summary{}, err
	}
	store, err := objectstore.Open(options.Directory)
	if err != nil {
		return Summary{}, err
	}
	e := &lakeExporter{exporter: exporter{client: client, options: options}, writerVersion: "ledgersync " + buildinfo.GetInfo().Version}
	if e.output, err = objectstore.OpenOutput(store); err != nil {
		return Summary{}, err
	}
	defer e.output.Close()
	release, err := e.claimOutput(ctx, status)
	if err != nil {
		return Summary{}, err
	}
	defer release()
	isNew, err := e.resolveConfig(ctx, status.Identity.Passphrase, layout)
	if err != nil {
		return Summary{}, fmt.Errorf("%s: %w", store, err)
	}
	batchSize := chain.Sequence(e.config.LedgersPerBatch)
	last := max((status.Watermark+1)/batchSize*batchSize, 1) - 1
	if last < sep54.FirstLedger {
		return Summary{}, fmt.Errorf("the node has no complete batch of %d ledgers; its watermark is %d", batchSize, status.Watermark)
	}
	e.summary.Checkpoint = last
	if isNew {
		if err := objectstore.WriteAll(ctx, e.output, sep54.ConfigPath, e.config.Encode()); err != nil {
			return Summary{}, err
		}
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(cmp.Or(options.Concurrency, min(2*runtime.GOMAXPROCS(0), 64)))
	// Ascending order lets a reader follow the export.
	size := (lakeGroupLedgers + batchSize - 1) / batchSize * batchSize
	for first := chain.Sequence(0); first <= last && groupContext.Err() == nil; first += size {
		ledgers := chain.Range{First: max(first, sep54.FirstLedger), Last: min(first+size-1, last)}
		group.Go(func() error { return e.exportLakeGroup(groupContext, ledgers) })
	}
	err = cmp.Or(group.Wait(), ctx.Err(), e.output.Flush())
	if slices.Sort(e.wrongPaths); err == nil && e.wrongCount > 0 {
		err = fmt.Errorf("%s has %d objects whose meta contradicts the node's; if the node is right, delete them and export again: %s", store, e.wrongCount, strings.Join(e.wrongPaths, " "))
	}
	return e.summary, err
}

func (e *lakeExporter) resolveConfig(ctx context.Context, passphrase string, layout LakeLayout) (isNew bool, err error) {
	existing := sep54.NewConfig(passphrase, sep54.DefaultLedgersPerBatch, sep54.DefaultBatchesPerPartition)
	data, err := objectstore.ReadAll(ctx, e.output, sep54.ConfigPath, archive.MaxStateBytes)
	isNew = errors.Is(err, fs.ErrNotExist) || err == nil && len(data) == 0 // A power loss may leave it empty.
	if err == nil && !isNew {
		existing, err = sep54.ParseConfig(data)
	}
	if err != nil && !isNew {
		return false, err
	}
	// A manifest of another layout would hide the objects of a lake that has none.
	object, err := ownership.FindLakeObject(ctx, e.output)
	if err != nil {
		return false, err
	} else if isNew && object != nil {
		existing.LedgersPerBatch, existing.BatchesPerPartition = object.LedgersPerBatch, object.BatchesPerPartition
	}
	e.config = sep54.NewConfig(passphrase, cmp.Or(layout.LedgersPerBatch, existing.LedgersPerBatch), cmp.Or(layout.BatchesPerPartition, existing.BatchesPerPartition))
	if (!isNew || object != nil) && (e.config.LedgersPerBatch != existing.LedgersPerBatch || e.config.BatchesPerPartition != existing.BatchesPerPartition) {
		return false, fmt.Errorf("it holds a lake with --ledgers-per-batch %d and --batches-per-partition %d", existing.LedgersPerBatch, existing.BatchesPerPartition)
	}
	// A reader keeps the first style of paths that it finds.
	if err = e.config.Validate(); err == nil && object != nil && e.config.GetPath(object.First) != object.Key {
		err = fmt.Errorf("it holds a lake whose object %s has a nonstandard path, expected %s; give a new location", object.Key, e.config.GetPath(object.First))
	}
	return isNew, err
}

// exportLakeGroup exports whole batches.
func (e *lakeExporter) exportLakeGroup(ctx context.Context, ledgers chain.Range) error {
	top, err := e.client.GetHeader(ctx, ledgers.Last)
	if err != nil {
		return err
	}
	digests, err := e.startDigestChain(ctx, ledgers.First)
	if err != nil {
		return err
	}
	// The content digest does not cover added events, so such objects are compared with the node's.
	if e.options.HasClassicEvents || !e.keepIfComplete(ctx, digests, ledgers, top.ContentDigest) {
		err = e.writeObjects(ctx, digests, ledgers, top.ContentDigest)
	}
	if err == nil {
		e.reportProgress(ledgers.Count())
	}
	return err
}

// keepIfComplete reports whether the lake already has the objects of ledgers, in the core form and with the expected content digest.
func (e *lakeExporter) keepIfComplete(ctx context.Context, digests digestChain, ledgers chain.Range, expected chain.Hash) bool {
	objectCount := 0
	for ; digests.next <= ledgers.Last; objectCount++ {
		records, err := e.readObject(ctx, digests.next)
		if err != nil {
			return false
		}
		for _, record := range records {
			if coreMeta, err := digests.addLedger(record); err != nil || !bytes.Equal(record, coreMeta) {
				return false
			}
		}
	}
	for ; digests.content == expected && objectCount > 0; objectCount-- {
		e.countKept()
	}
	return digests.content == expected
}

// errUnreadable marks an object that may exist and be intact, so it must not be replaced.
var errUnreadable = errors.New("the existing lake is unreadable")

// readObject returns the records of the lake's batch that starts at first.
func (e *lakeExporter) readObject(ctx context.Context, first chain.Sequence) ([][]byte, error) {
	content, _, err := e.output.Get(ctx, e.config.GetPath(first), 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", errUnreadable, err)
	}
	defer content.Close()
	reader := &errorRecorder{input: content}
	records, err := sep54.DecodeBatch(reader, e.config.GetBatchRange(first))
	if reader.err != nil {
		return nil, fmt.Errorf("%w: %w", errUnreadable, reader.err)
	}
	return records, err
}

// matchMeta reports whether existing is the node's meta expected, which has the core form, in the form of any writer.
func matchMeta(existing, expected []byte) bool {
	if bytes.Equal(existing, expected) {
		return true
	}
	ledger, err := ledgermeta.Canonicalize(existing)
	return err == nil && isCanonicalFormOf(ledger.Meta, expected)
}

func isCanonicalFormOf(meta, coreMeta []byte) bool {
	converted, err := ledgermeta.ConvertToCoreForm(meta)
	return err == nil && bytes.Equal(converted, coreMeta)
}

// lakeObject is an encoded batch.
type lakeObject struct {
	first chain.Sequence
	// plain has the node's meta. content also has the classic events, if those are exported.
	plain, content []byte
	metadata       map[string]string
}

func (e *lakeExporter) encodeObject(first chain.Sequence, records [][]byte) (object lakeObject, err error) {
	object = lakeObject{first: first, plain: sep54.EncodeBatch(first, records)}
	object.content = object.plain
	if e.options.HasClassicEvents {
		extended := make([][]byte, len(records))
		for index, record := range records {
			if extended[index], err = movement.AddEvents(record, archive.ComputeNetworkID(e.config.NetworkPassphrase)); err != nil {
				return object, fmt.Errorf("add the events of ledger %d: %w", first+chain.Sequence(index), err)
			}
		}
		object.content = sep54.EncodeBatch(first, extended)
	}
	object.metadata, err = e.config.GetObjectMetadata(records, e.writerVersion)
	return object, err
}

// compareObject reports whether the records existing are an earlier release's form of object, or that object without its events.
// Otherwise it counts them as kept or as wrong.
func (e *lakeExporter) compareObject(existing [][]byte, object *lakeObject) (isOutdated bool, _ error) {
	first := object.first
	expected, err := sep54.DecodeBatch(bytes.NewReader(object.plain), e.config.GetBatchRange(first))
	exported := expected
	if err == nil && e.options.HasClassicEvents {
		exported, err = sep54.DecodeBatch(bytes.NewReader(object.content), e.config.GetBatchRange(first))
	}
	switch {
	case err != nil:
		return false, err
	case slices.EqualFunc(existing, exported, bytes.Equal):
		e.countKept()
	case slices.EqualFunc(existing, expected, bytes.Equal), slices.EqualFunc(existing, expected, isCanonicalFormOf):
		return true, nil
	case slices.EqualFunc(existing, expected, matchMeta):
		e.countKept()
	default:
		e.countWrong(first)
	}
	return false, nil
}

func (e *lakeExporter) countWrong(first chain.Sequence) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.wrongCount++; e.wrongCount <= maxWrongPaths {
		e.wrongPaths = append(e.wrongPaths, e.config.GetPath(first))
	}
}

func (e *lakeExporter) writeObjects(ctx context.Context, digests digestChain, ledgers chain.Range, expected chain.Hash) error {
	var objects []lakeObject
	var records [][]byte
	err := e.readMeta(ctx, &digests, ledgers.Last, func(meta []byte) error {
		records = append(records, bytes.Clone(meta))
		batch := e.config.GetBatchRange(digests.next - 1)
		if len(records) < batch.Count() {
			return nil
		}
		object, err := e.encodeObject(batch.First, records)
		objects, records = append(objects, object), records[:0]
		return err
	})
	if err = cmp.Or(err, digests.checkContent(ledgers, expected)); err != nil {
		return err
	}
	for _, current := range objects {
		path := e.config.GetPath(current.first)
		// An intact object may be another writer's, with events that the node does not store, or right where the node's meta is not proven.
		if existing, err := e.readObject(ctx, current.first); err == nil {
			isOutdated, err := e.compareObject(existing, &current)
			if err != nil {
				return err
			}
			if !isOutdated {
				continue
			}
		} else if errors.Is(err, errUnreadable) {
			return err
		}
		if err := e.output.WriteWithMetadata(ctx, path, current.content, current.metadata); err != nil {
			return err
		}
		e.countWritten(len(current.content))
	}
	return nil
}
