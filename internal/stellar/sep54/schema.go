// Package sep54 defines the layout and the objects of a SEP-54 data lake.
package sep54

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math"

	"ledgersync/internal/stellar/chain"
)

const (
	// ConfigPath is the path of a lake's manifest.
	ConfigPath = ".config.json"
	// FirstLedger is the first ledger that has meta.
	FirstLedger chain.Sequence = 2
	// MaxLedgersPerBatch bounds the ledgers of a batch, which is read whole.
	MaxLedgersPerBatch = 1 << 16

	// The default layout is that of Galexie.
	DefaultLedgersPerBatch     = 1
	DefaultBatchesPerPartition = 64000

	extension      = ".xdr.zst"
	olderExtension = ".xdr.zstd"
)

// Config is the manifest of a lake.
type Config struct {
	NetworkPassphrase   string `json:"networkPassphrase"`
	Version             string `json:"version"`
	Compression         string `json:"compression"`
	LedgersPerBatch     uint32 `json:"ledgersPerBatch"`
	BatchesPerPartition uint32 `json:"batchesPerPartition"`
}

// NewConfig returns the manifest of a new lake.
func NewConfig(passphrase string, ledgersPerBatch, batchesPerPartition uint32) Config {
	return Config{passphrase, "1.0", "zstd", ledgersPerBatch, batchesPerPartition}
}

// NewLayout returns the Config of a lake without a manifest. A zero argument selects the default.
func NewLayout(ledgersPerBatch, batchesPerPartition uint32) Config {
	return NewConfig("", cmp.Or(ledgersPerBatch, DefaultLedgersPerBatch), cmp.Or(batchesPerPartition, DefaultBatchesPerPartition))
}

// ParseConfig parses and validates a manifest.
func ParseConfig(data []byte) (config Config, err error) {
	if err = json.Unmarshal(bytes.TrimPrefix(data, []byte("\ufeff")), &config); err == nil {
		err = config.Validate()
	}
	if err != nil {
		return config, fmt.Errorf("%s: %w", ConfigPath, err)
	}
	return config, nil
}

// Validate checks the compression and the layout.
func (c Config) Validate() error {
	switch {
	case c.LedgersPerBatch < 1 || c.LedgersPerBatch > MaxLedgersPerBatch:
		return fmt.Errorf("ledgersPerBatch is %d, expected 1 to %d", c.LedgersPerBatch, MaxLedgersPerBatch)
	case uint64(c.LedgersPerBatch)*uint64(c.BatchesPerPartition) > math.MaxUint32:
		return fmt.Errorf("batchesPerPartition is %d, expected at most %d", c.BatchesPerPartition, math.MaxUint32/c.LedgersPerBatch)
	case c.Compression != "zstd" && c.Compression != "zst" && c.Compression != "":
		return fmt.Errorf("compression is %.40q, expected zstd", c.Compression)
	}
	return nil
}

// Encode returns the content of the manifest file.
func (c Config) Encode() []byte {
	data, _ := json.MarshalIndent(c, "", "  ") // Strings and integers always encode.
	return append(data, '\n')
}

// AlignRange returns the range of size ledgers that contains ledger and starts at a multiple of size.
func AlignRange(ledger chain.Sequence, size uint32) chain.Range {
	first := ledger - ledger%chain.Sequence(size)
	return chain.Range{First: first, Last: first + chain.Sequence(size) - 1}
}

// GetBatchRange returns the ledgers of the batch that contains ledger.
func (c Config) GetBatchRange(ledger chain.Sequence) chain.Range {
	batch := AlignRange(ledger, c.LedgersPerBatch)
	batch.First = max(batch.First, FirstLedger)
	return batch
}

// GetPath returns the path of the batch that contains ledger.
func (c Config) GetPath(ledger chain.Sequence) string {
	return c.FormatPath(ledger, PathStyle{extension: extension})
}

// PathStyle is a variant of the paths of a lake.
type PathStyle struct {
	extension string
	// isFlat means that there are no partition directories, whatever the manifest states.
	isFlat bool
}

// PathStyles lists the standard style, and then those of older writers.
var PathStyles = []PathStyle{{extension, false}, {olderExtension, false}, {extension, true}, {olderExtension, true}}

// OlderPathStyles is PathStyles for a lake without a manifest, whose writer probably precedes the standard extension.
var OlderPathStyles = []PathStyle{{olderExtension, false}, {extension, false}, {olderExtension, true}, {extension, true}}

// FormatPath is GetPath in the given style.
func (c Config) FormatPath(ledger chain.Sequence, style PathStyle) string {
	var path []byte
	if c.BatchesPerPartition > 1 && !style.isFlat {
		partition := AlignRange(ledger, c.LedgersPerBatch*c.BatchesPerPartition)
		path = fmt.Appendf(path, "%08X--%d-%d/", math.MaxUint32-uint32(partition.First), partition.First, partition.Last)
	}
	batch := AlignRange(ledger, c.LedgersPerBatch)
	path = fmt.Appendf(path, "%08X--%d", math.MaxUint32-uint32(batch.First), batch.First)
	if batch.Count() > 1 {
		path = fmt.Appendf(path, "-%d", batch.Last)
	}
	return string(path) + style.extension
}
