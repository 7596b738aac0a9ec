package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"regexp"
	"slices"
	"strings"

	"ledgersync/internal/command/warehouse"
	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/chain"
)

var parquetKeyPattern = regexp.MustCompile(`^[a-z_]+/[0-9]{10}\.parquet$`)

func getParquetKey(table string, partitionStart chain.Sequence) string {
	return fmt.Sprintf("%s/%010d.parquet", table, partitionStart)
}

// inspectOutput lists the existing files, and sets ledgersPerFile. It refuses an output of another layout, schema or chain.
func (e *parquetExporter) inspectOutput(ctx context.Context, requestedLedgersPerFile uint32) error {
	e.listedKeys = map[string]bool{}
	for _, table := range warehouse.Tables {
		if err := e.store.List(ctx, table, func(key string, _ int64) {
			if parquetKeyPattern.MatchString(key) {
				e.listedKeys[key] = true
			}
		}); err != nil {
			return err
		}
	}
	key, sample, err := e.findSample(ctx)
	if err != nil {
		return err
	}
	e.ledgersPerFile = chain.Sequence(cmp.Or(requestedLedgersPerFile, sample.LedgersPerFile, DefaultLedgersPerFile))
	if key != "" {
		err = e.checkDescription(ctx, key, &sample)
	}
	if directory, isDirectory := e.store.(*objectstore.Directory); isDirectory && err == nil {
		return directory.DeleteTemporaryFiles(ctx)
	}
	return err
}

// findSample returns the intact file with the highest ledgers up to the watermark, whose hash covers all before them.
// If there is none, it returns any intact file, or else no key.
func (e *parquetExporter) findSample(ctx context.Context) (sampleKey string, sample warehouse.Description, _ error) {
	keys := slices.SortedFunc(maps.Keys(e.listedKeys), func(a, b string) int {
		return strings.Compare(b[strings.IndexByte(b, '/'):], a[strings.IndexByte(a, '/'):])
	})
	if index := slices.IndexFunc(keys, func(key string) bool {
		return key <= getParquetKey(key[:strings.IndexByte(key, '/')], e.watermark)
	}); index > 0 {
		keys = keys[index:]
	}
	for _, key := range keys {
		description, isIntact, err := e.readDescription(ctx, key)
		if err != nil {
			return "", sample, err
		}
		if !isIntact {
			continue
		}
		if sampleKey, sample = key, description; sample.LastLedger <= e.watermark {
			break
		}
	}
	return sampleKey, sample, nil
}

// describePartition returns the descriptions of a partition's intact files, and whether it has any file.
func (e *parquetExporter) describePartition(ctx context.Context, start chain.Sequence) (
	descriptions []warehouse.Description, hasFiles bool, _ error,
) {
	for _, table := range warehouse.Tables {
		key := getParquetKey(table, start)
		if !e.listedKeys[key] {
			continue
		}
		description, isIntact, err := e.readDescription(ctx, key)
		if isIntact && !slices.Contains(descriptions, description) {
			err = e.checkDescription(ctx, key, &description)
		}
		if err != nil {
			return nil, false, err
		}
		if hasFiles = true; isIntact {
			descriptions = append(descriptions, description)
		}
	}
	return descriptions, hasFiles, nil
}

// findOutdatedFile returns a file of an earlier schema version outside the partitions of exported, or "". So that a run costs
// only its own range, it reads the first partition and those beside exported. The outdated partitions always include one of
// those, unless runs with --from and --to have skipped some and have reported that.
func (e *parquetExporter) findOutdatedFile(ctx context.Context, exported chain.Range) (string, error) {
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(e.listedKeys)), func(key string) bool {
		return !strings.HasPrefix(key, warehouse.TableLedgers+"/")
	})
	start, _ := slices.BinarySearch(keys, getParquetKey(warehouse.TableLedgers, e.getPartitionStart(exported.First)))
	end, _ := slices.BinarySearch(keys, getParquetKey(warehouse.TableLedgers, e.getPartitionStart(exported.Last)+1))
	for _, key := range slices.Concat(keys[:min(start, 1)], keys[max(start-1, 0):start], keys[end:min(end+1, len(keys))]) {
		description, isIntact, err := e.readDescription(ctx, key)
		if err != nil || isIntact && !description.IsCurrent() {
			return key, err
		}
	}
	return "", nil
}

// checkPartition reads the files of a partition, and reports whether each has its checksum.
func (e *parquetExporter) checkPartition(ctx context.Context, start chain.Sequence) (isIntact bool, _ error) {
	for _, table := range warehouse.Tables {
		key := getParquetKey(table, start)
		content, sizeBytes, err := e.store.Get(ctx, key, 0)
		if err == nil {
			err = warehouse.CheckFile(content, sizeBytes)
			_ = content.Close() // It was only read.
		}
		if errors.Is(err, warehouse.ErrDamaged) {
			slog.Warn("a file is damaged, so its partition is written again", "file", key)
			return false, nil
		}
		if err != nil {
			return false, fmt.Errorf("check %s: %w", key, err)
		}
	}
	return true, nil
}

// readDescription reports a file without a valid footer as not intact. A failed read is an error.
// It starts again if an export of another range replaces the file meanwhile.
func (e *parquetExporter) readDescription(ctx context.Context, key string) (description warehouse.Description, isIntact bool, err error) {
	err = httpclient.Retry(ctx, e.client.RetryTimeout, func() httpclient.Attempt {
		description, isIntact, err = e.readFooter(ctx, key)
		return httpclient.Attempt{Err: err, IsTransient: errors.Is(err, objectstore.ErrConflict)}
	})
	return description, isIntact, err
}

func (e *parquetExporter) readFooter(ctx context.Context, key string) (_ warehouse.Description, isIntact bool, _ error) {
	input, sizeBytes, err := objectstore.OpenReaderAt(ctx, e.store, key)
	if err != nil {
		return warehouse.Description{}, false, err
	}
	// The section itself refuses the reads outside the file that a damaged footer causes.
	content := &readAtErrorRecorder{input: input}
	description, err := warehouse.ReadDescription(io.NewSectionReader(content, 0, sizeBytes), sizeBytes)
	if errors.Is(err, warehouse.ErrNoDescription) {
		return description, false, fmt.Errorf("%s is another program's file: %w; give a new location", key, err)
	}
	return description, err == nil && content.err == nil, content.err
}

// readAtErrorRecorder is errorRecorder for random access within a file.
type readAtErrorRecorder struct {
	input io.ReaderAt
	err   error
}

func (r *readAtErrorRecorder) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := r.input.ReadAt(buffer, offset)
	r.err = cmp.Or(r.err, err)
	return count, err
}

// checkDescription returns an error unless this export could have written the file key.
func (e *parquetExporter) checkDescription(ctx context.Context, key string, description *warehouse.Description) error {
	switch {
	case description.SchemaVersion > warehouse.SchemaVersion:
		return fmt.Errorf("%s has schema version %d, expected at most %d; upgrade ledgersync",
			key, description.SchemaVersion, warehouse.SchemaVersion)
	case chain.Sequence(description.LedgersPerFile) != e.ledgersPerFile:
		return fmt.Errorf("%s was written with --ledgers-per-file %d, not %d", key, description.LedgersPerFile, e.ledgersPerFile)
	case key != getParquetKey(key[:strings.IndexByte(key, '/')], e.getPartitionStart(description.FirstLedger)):
		return fmt.Errorf("%s starts at ledger %d, which is not in the partition that its name gives", key, description.FirstLedger)
	case description.LastLedger > e.watermark:
		return fmt.Errorf("%s ends at ledger %d, beyond the node's watermark %d", key, description.LastLedger, e.watermark)
	}
	header, err := e.client.GetHeader(ctx, description.LastLedger)
	if err == nil && header.Hash != description.LastLedgerHash {
		return fmt.Errorf("it holds another chain: in %s ledger %d has the hash %s, and the node has %s",
			key, description.LastLedger, description.LastLedgerHash, header.Hash)
	}
	return err
}
