package recording

import (
	"bufio"
	"context"
	"io"
	"os"
	"path/filepath"

	"ledgersync/internal/engine"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// Archive implements [engine.Source] for an archive directory.
type Archive struct{ directory string }

var _ engine.Source = (*Archive)(nil)

func readArchive(directory string) (chains []Chain, err error) {
	source := &Archive{directory}
	var checkpoints []chain.Sequence
	err = filepath.WalkDir(filepath.Join(directory, string(archive.CategoryLedger)), func(path string, _ os.DirEntry, err error) error {
		relativePath, _ := filepath.Rel(directory, path) // path is below directory
		if file, ok := archive.ParsePath(filepath.ToSlash(relativePath)); ok {
			checkpoints = append(checkpoints, file.Checkpoint)
		}
		return err
	})
	if err != nil && !os.IsNotExist(err) {
		return nil, err
	}
	for _, checkpoint := range checkpoints {
		ledgers, err := source.readCheckpoint(checkpoint)
		if err != nil {
			return nil, err
		}
		for _, ledger := range ledgers {
			chains = appendLedger(chains, ledger)
		}
		chains[len(chains)-1].Archive = source
	}
	return chains, nil
}

func (a *Archive) readCheckpoint(checkpoint chain.Sequence) (ledgers []chain.Ledger, err error) {
	err = a.readFile(archive.GetCheckpointPath(archive.CategoryLedger, checkpoint), func(content io.Reader) (err error) {
		ledgers, err = archive.ReadHeaders(content, checkpoint, nil)
		return err
	})
	if err == nil {
		err = a.readFile(archive.GetCheckpointPath(archive.CategoryTransactions, checkpoint), func(content io.Reader) error {
			return archive.ReadTransactions(content, ledgers)
		})
	}
	if err == nil {
		err = a.GetResults(context.Background(), ledgers)
	}
	if err != nil && !os.IsNotExist(err) {
		err = &InvalidLedgerError{checkpoint, err}
	}
	return ledgers, err
}

// readFile calls consume with the uncompressed content of a gzip file.
func (a *Archive) readFile(path string, consume func(io.Reader) error) error {
	file, err := os.Open(filepath.Join(a.directory, path))
	if err != nil {
		return err
	}
	defer file.Close()
	content := archive.NewDecompressor(bufio.NewReader(file))
	defer content.Close()
	if err := consume(content); err != nil {
		return &os.PathError{Op: "read", Path: path, Err: err}
	}
	return nil
}

// GetState implements [engine.Source]. It keeps the recorded outputs of pending
// merges, which the header of the ledger that commits them proves.
func (a *Archive) GetState(_ context.Context, checkpoint *chain.Ledger) ([]byte, error) {
	data, err := os.ReadFile(filepath.Join(a.directory, archive.GetCheckpointPath(archive.CategoryHistory, checkpoint.Sequence)))
	if err == nil {
		_, err = archive.VerifyState(data, checkpoint)
	}
	return data, err
}

// GetResults implements [engine.Source].
func (a *Archive) GetResults(_ context.Context, ledgers []chain.Ledger) error {
	return a.readFile(archive.GetCheckpointPath(archive.CategoryResults, ledgers[0].Sequence), func(content io.Reader) error {
		return archive.ReadResults(content, ledgers)
	})
}

// GetBucket implements [engine.Source].
func (a *Archive) GetBucket(_ context.Context, hash chain.Hash, consume func(io.Reader) error) error {
	return a.readFile(archive.GetBucketPath(hash), func(content io.Reader) error { return consume(archive.NewBucketReader(content, hash)) })
}
