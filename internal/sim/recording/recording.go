// Package recording reads ledgers that stellar-core has closed, from an archive
// directory, a file of LedgerCloseMeta, or a file of ledger objects. A file may be compressed with zstd.
package recording

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/klauspost/compress/zstd"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/stellar/sep54"
)

const (
	byteOrderMark = "\xef\xbb\xbf"
	// maxFileBytes bounds the uncompressed size of a file, which is read whole.
	maxFileBytes = 4 << 30
)

// Chain is consecutive recorded ledgers. Each has the header hash of the one before as its previous hash.
type Chain struct {
	// Ledgers have canonical Header, Transactions and Results, which match their
	// hashes. Meta is canonical too, and nil for an archive.
	Ledgers []chain.Ledger
	// RecordedMeta holds the LedgerCloseMeta of each ledger as the producer wrote it. It is nil for an archive.
	RecordedMeta [][]byte
	// Archive supplies the state files and buckets of an archive directory. It is nil for a file.
	Archive *Archive
}

// InvalidLedgerError reports a record that contradicts the hashes in its own header.
type InvalidLedgerError struct {
	Ledger chain.Sequence // 0 if the header is unreadable
	Err    error
}

func (e *InvalidLedgerError) Error() string { return e.Err.Error() }
func (e *InvalidLedgerError) Unwrap() error { return e.Err }

// Read returns the chains at path, in recorded order. A new chain starts at each
// ledger that does not follow the one before it. The error may wrap an [*InvalidLedgerError].
func Read(path string) ([]Chain, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	var chains []Chain
	if info.IsDir() {
		chains, err = readArchive(path)
	} else {
		chains, err = readMetaFile(path)
	}
	if err == nil && len(chains) == 0 {
		err = errors.New("it holds no ledgers; expected an archive directory, a file of LedgerCloseMeta records or a file of ledger objects")
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return chains, nil
}

// appendLedger appends ledger to the last chain if it follows that, or else to a new one.
func appendLedger(chains []Chain, ledger chain.Ledger) []Chain {
	if count := len(chains); count == 0 || chains[count-1].Ledgers[len(chains[count-1].Ledgers)-1].Hash != ledger.PreviousHash {
		chains = append(chains, Chain{})
	}
	last := &chains[len(chains)-1]
	last.Ledgers = append(last.Ledgers, ledger)
	return chains
}

func readMetaFile(path string) (chains []Chain, err error) {
	data, err := readFile(path)
	if err != nil {
		return nil, err
	}
	var records [][]byte
	if text := bytes.TrimSpace(bytes.TrimPrefix(data, []byte(byteOrderMark))); bytes.HasPrefix(text, []byte("{")) {
		records, err = convertLedgerObjects(text)
	} else {
		records, err = splitMeta(data)
	}
	if err != nil {
		return nil, err
	}
	for index, record := range records {
		ledger, err := ledgermeta.Canonicalize(record)
		if err != nil {
			sequence, _ := xdr.LedgerCloseMetaView(record).LedgerSequence()
			return nil, &InvalidLedgerError{chain.Sequence(sequence), fmt.Errorf("record %d: %w", index+1, err)}
		}
		chains = appendLedger(chains, ledger)
		last := &chains[len(chains)-1]
		last.RecordedMeta = append(last.RecordedMeta, record)
	}
	return chains, nil
}

// splitMeta splits records with marks, one LedgerCloseMeta without a mark, or a LedgerCloseMetaBatch.
func splitMeta(data []byte) ([][]byte, error) {
	if xdr.ValidateExact(xdr.LedgerCloseMetaView(data)) == nil {
		return [][]byte{data}, nil
	}
	if len(data) > 0 && data[0] < 0x80 {
		if batch, err := sep54.SplitBatch(data); err == nil {
			return batch.Records, nil
		}
	}
	return splitRecords(data)
}

func splitRecords(data []byte) (records [][]byte, err error) {
	for len(data) > 0 {
		var record []byte
		if record, data, err = archive.SplitRecord(data); err != nil {
			return nil, fmt.Errorf("record %d: %w", len(records)+1, err)
		}
		records = append(records, record)
	}
	return records, nil
}

// readFile returns the uncompressed content of a file.
func readFile(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if err != nil || !sep54.IsCompressed(data) {
		return data, err
	}
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxFileBytes))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	if data, err = decoder.DecodeAll(data, nil); err != nil {
		return nil, fmt.Errorf("decompress: %w", err)
	}
	return data, nil
}

// ReadGenesis returns the LedgerEntry values of the ledger 1 that has the given
// hash, or nil if directory has no file for it. The file is named by the first
// 8 hex digits of the hash, with the extension .xdr.zst or .xdr.
func ReadGenesis(directory string, hash chain.Hash) ([][]byte, error) {
	if _, err := os.Stat(directory); err != nil {
		return nil, fmt.Errorf("read the genesis directory: %w", err)
	}
	for _, extension := range []string{".xdr.zst", ".xdr"} {
		path := filepath.Join(directory, fmt.Sprintf("%08x%s", binary.BigEndian.Uint32(hash[:]), extension))
		data, err := readFile(path)
		if errors.Is(err, os.ErrNotExist) {
			continue
		}
		var entries [][]byte
		if err == nil {
			entries, err = splitRecords(data)
		}
		if err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
		return entries, nil
	}
	return nil, nil
}
