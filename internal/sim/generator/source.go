package generator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// DirectorySource is an engine.Source over archive directories that the
// generator wrote. The first directory that has a file supplies it.
type DirectorySource []string

func (d DirectorySource) readFile(path string, consume func(io.Reader) error) error {
	for _, directory := range d {
		file, err := os.Open(filepath.Join(directory, path))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return err
		}
		defer file.Close()
		if err := consume(file); err != nil {
			return fmt.Errorf("read %s: %w", file.Name(), err)
		}
		return nil
	}
	return fmt.Errorf("read %s in %q: %w", path, []string(d), fs.ErrNotExist)
}

// ReadCompressedFile calls consume with the uncompressed content of the file at path.
func (d DirectorySource) ReadCompressedFile(path string, consume func(io.Reader) error) error {
	return d.readFile(path, func(file io.Reader) error {
		content := archive.NewDecompressor(file)
		defer content.Close()
		return consume(content)
	})
}

// ReadHeader returns the header of a checkpoint ledger.
func (d DirectorySource) ReadHeader(checkpoint chain.Sequence) (ledger *chain.Ledger, err error) {
	err = d.ReadCompressedFile(archive.GetCheckpointPath(archive.CategoryLedger, checkpoint), func(content io.Reader) error {
		ledgers, err := archive.ReadHeaders(content, checkpoint, nil)
		if err == nil {
			ledger = &ledgers[len(ledgers)-1]
		}
		return err
	})
	return ledger, err
}

// GetState implements engine.Source.
func (d DirectorySource) GetState(_ context.Context, checkpoint *chain.Ledger) (data []byte, err error) {
	err = d.readFile(archive.GetCheckpointPath(archive.CategoryHistory, checkpoint.Sequence), func(file io.Reader) error {
		if data, err = io.ReadAll(io.LimitReader(file, archive.MaxStateBytes)); err == nil {
			_, err = archive.VerifyState(data, checkpoint)
		}
		return err
	})
	return data, err
}

// GetResults implements engine.Source.
func (d DirectorySource) GetResults(_ context.Context, ledgers []chain.Ledger) error {
	return d.ReadCompressedFile(archive.GetCheckpointPath(archive.CategoryResults, ledgers[0].Sequence), func(content io.Reader) error {
		return archive.ReadResults(content, ledgers)
	})
}

// GetBucket implements engine.Source.
func (d DirectorySource) GetBucket(_ context.Context, hash chain.Hash, consume func(io.Reader) error) error {
	return d.ReadCompressedFile(archive.GetBucketPath(hash), func(content io.Reader) error {
		return consume(archive.NewBucketReader(content, hash))
	})
}
