package storeclient

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

// MetaPath takes a GET of MetaPath+"/FIRST/LAST", for ledgers of one checkpoint.
const MetaPath = "/store/meta"

// FetchStitchedMeta returns the LedgerCloseMeta of the leading ledgers that are
// stitched, or ErrNotFound if the first is not. ledgers is within one checkpoint.
func (c *Client) FetchStitchedMeta(ctx context.Context, stores []protocol.StoreInfo, ledgers chain.Range) (records [][]byte, err error) {
	err = c.fetchFromAny(ctx, stores, uint64(ledgers.First), fmt.Sprintf("%s/%d/%d", MetaPath, ledgers.First, ledgers.Last), func(content io.Reader) error {
		reader := archive.NewRecordReader(bufio.NewReader(content), archive.MaxLedgerBytes)
		for records = nil; len(records) < ledgers.Count(); {
			record, err := reader.AppendNext(nil)
			if errors.Is(err, io.EOF) {
				break
			} else if err != nil {
				return err
			}
			records = append(records, record)
		}
		return nil
	})
	return records, err
}
