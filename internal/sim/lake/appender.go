package lake

import (
	"fmt"
	"os"
	"path/filepath"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/sep54"
)

// Appender continues a generated lake with the ledgers of a live network. It writes each batch once that is complete.
type Appender struct {
	directory string
	config    sep54.Config
	records   [][]byte // of the incomplete batch
}

// NewAppender returns an appender for the ledgers after tip, where the lake in baseDirectory ends.
// It writes into overlayDirectory, whose objects replace those of that lake.
func NewAppender(baseDirectory, overlayDirectory string, config sep54.Config, tip chain.Sequence) (*Appender, error) {
	appender := &Appender{directory: overlayDirectory, config: config}
	batch := config.GetBatchRange(tip + 1)
	if batch.First > tip {
		return appender, nil
	}
	file, err := os.Open(filepath.Join(baseDirectory, config.GetPath(tip)))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if appender.records, err = sep54.DecodeBatch(file, chain.Range{First: batch.First, Last: tip}); err != nil {
		return nil, fmt.Errorf("read %s: %w", file.Name(), err)
	}
	return appender, nil
}

// AppendLedger adds the next ledger, whose Meta it retains.
func (a *Appender) AppendLedger(ledger *chain.Ledger) error {
	a.records = append(a.records, ledger.Meta)
	batch, records := a.config.GetBatchRange(ledger.Sequence), a.records
	if ledger.Sequence < batch.Last {
		return nil
	}
	a.records = nil
	return WriteBatch(a.directory, a.config, batch.First, records)
}
