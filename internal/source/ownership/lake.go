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

// lakeObjectKey matches the objects of every layout, and captures the first ledger.
var lakeObjectKey = regexp.MustCompile(`^(?:[0-9A-F]{8}--[\d-]+/)?[0-9A-F]{8}--(\d+)(?:-\d+)?\.xdr\.zstd?$`)

// lakeKeyLimit sorts after every key that matches lakeObjectKey, and before the keys of archives and backups.
const lakeKeyLimit = "G"

func (c *checker) checkLakeConfig(ctx context.Context) error {
	content, err := objectstore.ReadIfPresent(ctx, c.output, sep54.ConfigPath, archive.MaxStateBytes)
	if config, parseError := sep54.ParseConfig(content); err == nil && parseError == nil && config.NetworkPassphrase != c.status.Identity.Passphrase {
		return fmt.Errorf("it holds a lake of the network %.100q, expected %q", config.NetworkPassphrase, c.status.Identity.Passphrase)
	}
	return err
}

// checkLakeObjects compares the highest intact object up to the watermark. A lake's keys sort by descending ledger, so the listing ends early.
func (c *checker) checkLakeObjects(ctx context.Context) (err error) {
	listContext, stopListing := context.WithCancel(ctx)
	defer stopListing()
	var isDone bool
	listError := c.output.List(listContext, "", func(key string, _ int64) {
		if isDone = isDone || key >= lakeKeyLimit; !isDone {
			isDone, err = c.compareLakeObject(ctx, key)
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

func (c *checker) compareLakeObject(ctx context.Context, key string) (isCompared bool, err error) {
	match := lakeObjectKey.FindStringSubmatch(key)
	if match == nil {
		return false, nil
	}
	if first, _ := strconv.ParseUint(match[1], 10, 32); c.skipIfAhead(key, chain.Sequence(first)) {
		return false, nil
	}
	content, err := objectstore.ReadIfPresent(ctx, c.output, key, sep54.MaxBatchBytes)
	if err != nil {
		return false, err
	}
	if batch, err := sep54.ReadBatch(bytes.NewReader(content), sep54.MaxLedgersPerBatch); err == nil && !c.skipIfAhead(key, batch.Ledgers.First) {
		ledger := min(batch.Ledgers.Last, c.status.Watermark)
		if hash, err := ledgermeta.GetLedgerHash(batch.Records[ledger-batch.Ledgers.First]); err == nil {
			return true, c.compareHash(ctx, key, ledger, hash)
		}
	}
	return false, nil
}
