package export

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"runtime"

	"golang.org/x/sync/errgroup"

	"ledgersync/internal/command/warehouse"
	"ledgersync/internal/query/statement"
	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/stellar/movement"
	"ledgersync/internal/wire/nodeclient"
)

// The default and the limit of ParquetOptions.LedgersPerFile.
const (
	DefaultLedgersPerFile = 1024
	MaxLedgersPerFile     = 1 << 20
)

// ParquetOptions selects the ledgers and the layout of RunParquet.
type ParquetOptions struct {
	// Ledgers is the range to export. By default it starts at ledger 1 and ends at the watermark.
	Ledgers chain.Range
	// LedgersPerFile is the size of a partition. By default it is that of the existing files, or DefaultLedgersPerFile.
	LedgersPerFile uint32
	// SkipsCheck keeps an existing file after reading only its footer. Otherwise the partition of a damaged file is replaced.
	SkipsCheck bool
}

// A partition is an aligned range of ledgers. It has one file in each table, which holds consecutive ledgers of it.
// A file's name depends only on its partition, so a file with more ledgers replaces it atomically, and no row is ever in two files.
type parquetExporter struct {
	exporter
	store          objectstore.Store
	watermark      chain.Sequence
	networkID      chain.Hash
	ledgersPerFile chain.Sequence
	skipsCheck     bool
	// listedKeys has the files that existed at the start.
	listedKeys map[string]bool
}

// RunParquet exports a range of ledgers as the tables of package warehouse, and checks them against the node's content digests.
// Running it again, with any range, keeps every row and adds those that are missing. It replaces files of an earlier schema version.
func RunParquet(ctx context.Context, client *nodeclient.Client, options Options, selection ParquetOptions) (Summary, error) {
	status, err := getStatusWithMeta(ctx, client)
	if err != nil {
		return Summary{}, err
	}
	ledgers := chain.Range{First: max(selection.Ledgers.First, 1), Last: cmp.Or(selection.Ledgers.Last, status.Watermark)}
	if highest := max(ledgers.First, ledgers.Last); highest > status.Watermark {
		return Summary{}, fmt.Errorf("ledger %d is not synced; the node's watermark is %d", highest, status.Watermark)
	}
	e := &parquetExporter{
		exporter:  exporter{client: client, options: options, summary: Summary{FirstLedger: ledgers.First, Checkpoint: ledgers.Last}},
		watermark: status.Watermark, networkID: archive.ComputeNetworkID(status.Identity.Passphrase), skipsCheck: selection.SkipsCheck,
	}
	if e.store, err = objectstore.Open(options.Directory); err != nil {
		return Summary{}, err
	}
	if directory, isDirectory := e.store.(*objectstore.Directory); isDirectory {
		lock, err := directory.Lock()
		if err != nil {
			return Summary{}, err
		}
		defer lock.Close()
	}
	if err := e.inspectOutput(ctx, selection.LedgersPerFile); err != nil {
		return Summary{}, fmt.Errorf("%s: %w", e.store, err)
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(cmp.Or(options.Concurrency, min(2*runtime.GOMAXPROCS(0), 64)))
	for first := ledgers.First; first <= ledgers.Last && groupContext.Err() == nil; {
		part := chain.Range{First: first, Last: min(e.getPartitionStart(first)+e.ledgersPerFile-1, ledgers.Last)}
		group.Go(func() error { return e.exportPartition(groupContext, part) })
		first = part.Last + 1
	}
	if err = cmp.Or(group.Wait(), ctx.Err()); err == nil {
		e.summary.OutdatedKey, err = e.findOutdatedFile(ctx, ledgers)
	}
	return e.summary, err
}

func (e *parquetExporter) getPartitionStart(ledger chain.Sequence) chain.Sequence {
	return ledger / e.ledgersPerFile * e.ledgersPerFile
}

// exportPartition makes the files of a partition hold requested, the ledgers that any of them holds already, and those between.
func (e *parquetExporter) exportPartition(ctx context.Context, requested chain.Range) error {
	start := e.getPartitionStart(requested.First)
	descriptions, hasFiles, err := e.describePartition(ctx, start)
	if err != nil {
		return fmt.Errorf("%s: %w", e.store, err)
	}
	ledgers, completeCount := requested, 0
	if hasFiles && len(descriptions) == 0 { // No footer says which ledgers the files held, and none of those may be lost.
		ledgers = chain.Range{First: max(start, 1), Last: min(start+e.ledgersPerFile-1, e.watermark)}
	}
	for _, description := range descriptions {
		ledgers = chain.Range{First: min(ledgers.First, description.FirstLedger), Last: max(ledgers.Last, description.LastLedger)}
	}
	for _, description := range descriptions {
		if description.IsCurrent() && description.GetRange() == ledgers {
			completeCount++
		}
	}
	isKept := completeCount == len(warehouse.Tables)
	if isKept && !e.skipsCheck {
		if isKept, err = e.checkPartition(ctx, start); err != nil {
			return fmt.Errorf("%s: %w", e.store, err)
		}
	}
	if isKept {
		for range completeCount {
			e.countKept()
		}
		e.reportProgress(requested.Count())
		return nil
	}
	return e.putFiles(ctx, start, map[string]io.Writer{}, func(outputs map[string]io.Writer) error {
		return e.writeTables(ctx, outputs, ledgers, requested)
	})
}

// putFiles adds the file of each remaining table to outputs, and calls write. The files appear only if that succeeds, and in the
// reverse order of warehouse.Tables. So a ledger that the table ledgers has is complete in every table.
func (e *parquetExporter) putFiles(ctx context.Context, start chain.Sequence, outputs map[string]io.Writer,
	write func(outputs map[string]io.Writer) error) error {
	if len(outputs) == len(warehouse.Tables) {
		return write(outputs)
	}
	table, counter := warehouse.Tables[len(outputs)], &countingWriter{}
	err := e.store.Put(ctx, getParquetKey(table, start), func(file io.Writer) error {
		counter.output, outputs[table] = file, counter
		return e.putFiles(ctx, start, outputs, write)
	})
	if err == nil {
		e.countWritten(counter.sizeBytes)
	}
	return err
}

// writeTables writes the rows of ledgers. Those in requested count as progress.
func (e *parquetExporter) writeTables(ctx context.Context, outputs map[string]io.Writer, ledgers, requested chain.Range) error {
	top, err := e.client.GetHeader(ctx, ledgers.Last)
	if err != nil {
		return err
	}
	digests, err := e.startDigestChain(ctx, ledgers.First)
	if err != nil {
		return err
	}
	writer := warehouse.NewWriter(outputs, e.networkID, warehouse.Description{
		SchemaVersion: warehouse.SchemaVersion, LedgersPerFile: uint32(e.ledgersPerFile),
		FirstLedger: ledgers.First, LastLedger: ledgers.Last, LastLedgerHash: top.Hash,
	}, func(holder movement.Address, ledger chain.Sequence) ([]statement.Record, error) {
		return e.readStatement(ctx, holder, ledger)
	})
	var parsed ledgermeta.Ledger
	err = e.readMeta(ctx, &digests, ledgers.Last, func([]byte) error {
		var ledger chain.Ledger
		err := parsed.Parse(digests.canonical)
		if err == nil {
			ledger, err = parsed.Verify()
		}
		if err != nil {
			return fmt.Errorf("meta of ledger %d: %w", digests.next-1, err)
		}
		ledger.Meta = digests.canonical
		if requested.Contains(ledger.Sequence) {
			e.reportProgress(1)
		}
		return writer.WriteLedger(&ledger)
	})
	if err = cmp.Or(err, digests.checkContent(ledgers, top.ContentDigest)); err != nil {
		return err
	}
	return writer.Close()
}
