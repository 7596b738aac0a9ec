package generator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// archiveClient reuses the connections of concurrent readers. http.DefaultClient keeps only two for each host.
var archiveClient = &http.Client{Transport: httpclient.NewTransport()}

// DirectorySource is an engine.Source over archive directories that the
// generator wrote, or http URLs that serve one. The first that has a file supplies it.
type DirectorySource []string

// OpenFile opens a file of the archive at root, a directory or an http URL. The error matches fs.ErrNotExist if it is absent.
func OpenFile(ctx context.Context, root, path string) (io.ReadCloser, error) {
	if !strings.HasPrefix(root, "http://") && !strings.HasPrefix(root, "https://") {
		return os.Open(filepath.Join(root, path))
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(root, "/")+"/"+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := archiveClient.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	response.Body.Close()
	if response.StatusCode == http.StatusNotFound {
		return nil, fmt.Errorf("get %s: %w", request.URL, fs.ErrNotExist)
	}
	return nil, fmt.Errorf("get %s: %s", request.URL, response.Status)
}

func (d DirectorySource) readFile(ctx context.Context, path string, consume func(io.Reader) error) error {
	for _, directory := range d {
		file, err := OpenFile(ctx, directory, path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		defer file.Close()
		if err := consume(file); err != nil {
			return fmt.Errorf("read %s in %s: %w", path, directory, err)
		}
		return nil
	}
	return fmt.Errorf("read %s in %q: %w", path, []string(d), fs.ErrNotExist)
}

// ReadCompressedFile calls consume with the uncompressed content of the file at path.
func (d DirectorySource) ReadCompressedFile(ctx context.Context, path string, consume func(io.Reader) error) error {
	return d.readFile(ctx, path, func(file io.Reader) error {
		content := archive.NewDecompressor(file)
		defer content.Close()
		return consume(content)
	})
}

// ReadHeader returns the header of a checkpoint ledger.
func (d DirectorySource) ReadHeader(ctx context.Context, checkpoint chain.Sequence) (ledger *chain.Ledger, err error) {
	err = d.ReadCompressedFile(ctx, archive.GetCheckpointPath(archive.CategoryLedger, checkpoint), func(content io.Reader) error {
		ledgers, err := archive.ReadHeaders(content, checkpoint, nil)
		if err == nil {
			ledger = &ledgers[len(ledgers)-1]
		}
		return err
	})
	return ledger, err
}

// ListEnvelopes returns the envelopes of a record with either kind of set, in stored order.
func ListEnvelopes(record *xdr.TransactionHistoryEntry) []xdr.TransactionEnvelope {
	if record.Ext.GeneralizedTxSet == nil {
		return record.TxSet.Txs
	}
	return xdr.LedgerCloseMeta{V: 2, V2: &xdr.LedgerCloseMetaV2{TxSet: *record.Ext.GeneralizedTxSet}}.TransactionEnvelopes()
}

// GetState implements engine.Source.
func (d DirectorySource) GetState(ctx context.Context, checkpoint *chain.Ledger) (data []byte, err error) {
	err = d.readFile(ctx, archive.GetCheckpointPath(archive.CategoryHistory, checkpoint.Sequence), func(file io.Reader) error {
		if data, err = io.ReadAll(io.LimitReader(file, archive.MaxStateBytes)); err == nil {
			_, err = archive.VerifyState(data, checkpoint)
		}
		return err
	})
	return data, err
}

// GetResults implements engine.Source.
func (d DirectorySource) GetResults(ctx context.Context, ledgers []chain.Ledger) error {
	return d.ReadCompressedFile(ctx, archive.GetCheckpointPath(archive.CategoryResults, ledgers[0].Sequence), func(content io.Reader) error {
		return archive.ReadResults(content, ledgers)
	})
}

// GetBucket implements engine.Source.
func (d DirectorySource) GetBucket(ctx context.Context, hash chain.Hash, consume func(io.Reader) error) error {
	return d.ReadCompressedFile(ctx, archive.GetBucketPath(hash), func(content io.Reader) error {
		return consume(archive.NewBucketReader(content, hash))
	})
}
