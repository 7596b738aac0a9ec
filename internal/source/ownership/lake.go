package ownership

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"strconv"

	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/stellar/sep54"
)

// lakeObjectKey matches the objects of every layout, and captures the ranges of the partition and the batch.
var lakeObjectKey = regexp.MustCompile(`^(?:[0-9A-F]{8}--(\d+)(?:-(\d+))?/)?[0-9A-F]{8}--(\d+)(?:-(\d+))?\.xdr\.zstd?$`)

// lakeKeyLimit sorts after every key that matches lakeObjectKey, and before the keys of archives and backups.
const lakeKeyLimit = "G"

func (c *checker) checkLakeConfig(ctx context.Context) error {
	content, err := objectstore.ReadIfPresent(ctx, c.output, sep54.ConfigPath, archive.MaxStateBytes)
	if config, parseError := sep54.ParseConfig(content); err == nil && parseError == nil && config.NetworkPassphrase != c.status.Identity.Passphrase {
		return fmt.Errorf("it holds a lake of the network %.100q, expected %q", config.NetworkPassphrase, c.status.Identity.Passphrase)
	}
	return err
}

// checkLakeObjects compares the highest intact object up to the watermark.
func (c *checker) checkLakeObjects(ctx context.Context) error {
	return visitLakeObjects(ctx, c.output, func(object LakeObject) (bool, error) { return c.compareLakeObject(ctx, object.Key, object.First) })
}

// LakeObject is what the key of a lake's object states.
type LakeObject struct {
	Key                                  string
	First                                chain.Sequence
	LedgersPerBatch, BatchesPerPartition uint32
}

func parseLakeObject(key string) (object LakeObject, isObject bool) {
	match := lakeObjectKey.FindStringSubmatch(key)
	if match == nil {
		return object, false
	}
	parseRange := func(firstText, lastText string) (chain.Sequence, uint32) {
		first, _ := strconv.ParseUint(firstText, 10, 32) // An absent number is 0.
		last, _ := strconv.ParseUint(lastText, 10, 32)
		return chain.Sequence(first), max(uint32(max(last, first)-first+1), 1)
	}
	_, partitionLedgers := parseRange(match[1], match[2])
	first, batchLedgers := parseRange(match[3], match[4])
	return LakeObject{key, first, batchLedgers, max(partitionLedgers/batchLedgers, 1)}, true
}

// FindLakeObject returns the highest object of a lake in store, or nil.
func FindLakeObject(ctx context.Context, store objectstore.Store) (highest *LakeObject, err error) {
	err = visitLakeObjects(ctx, store, func(object LakeObject) (bool, error) {
		highest = &object
		return true, nil
	})
	return highest, err
}

// visitLakeObjects calls visit by descending ledger, the order of a lake's keys, until it returns true or an error.
func visitLakeObjects(ctx context.Context, store objectstore.Store, visit func(LakeObject) (isDone bool, err error)) (err error) {
	listContext, stopListing := context.WithCancel(ctx)
	defer stopListing()
	var isDone bool
	listError := store.List(listContext, "", func(key string, _ int64) {
		if isDone = isDone || key >= lakeKeyLimit; !isDone {
			if object, isObject := parseLakeObject(key); isObject {
				isDone, err = visit(object)
			}
		}
		if isDone = isDone || err != nil; isDone {
			stopListing()
		}
	})
	if isDone || errors.Is(listError, fs.ErrPermission) {
		return err
	}
	return listError
}

func (c *checker) compareLakeObject(ctx context.Context, key string, first chain.Sequence) (isCompared bool, err error) {
	if c.skipIfAhead(key, first) {
		return false, nil
	}
	content, err := objectstore.ReadIfPresent(ctx, c.output, key, sep54.MaxBatchBytes)
	if err != nil {
		return false, err
	}
	options := sep54.ReadOptions{LedgerCount: sep54.MaxLedgersPerBatch}
	if batch, err := sep54.ReadBatch(ctx, bytes.NewReader(content), options); err == nil && !c.skipIfAhead(key, batch.Ledgers.First) {
		ledger := min(batch.Ledgers.Last, c.status.Watermark)
		if hash, err := ledgermeta.GetLedgerHash(batch.Records[ledger-batch.Ledgers.First]); err == nil {
			return true, c.compareHash(ctx, key, ledger, hash)
		}
	}
	return false, nil
}
