package checker

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"regexp"
	"strings"

	"github.com/stellar/go-stellar-sdk/clients/rpcclient"
	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/sim/generator"
	"ledgersync/internal/stellar/chain"
)

// Reference is the true chain.
type Reference struct {
	// HasNoMeta is true if the node runs the engine none, which serves no meta and no accounts.
	HasNoMeta        bool
	ArchiveDirectory string
	// ArchiveURL, if set, is a mirror without faults that supplies the files of other shards.
	ArchiveURL string
	Passphrase string
	// NetworkURL, if set, is the sim network. It supplies the checkpoints that
	// ArchiveDirectory lacks and the ledgers after the last checkpoint.
	NetworkURL string
}

// checkpointCategories lists the files of a checkpoint.
var checkpointCategories = []string{"ledger", "transactions", "results", "history"}

func getFilePath(category, hexName string) string {
	extension := "xdr.gz"
	if category == "history" {
		extension = "json"
	}
	return fmt.Sprintf("%s/%s/%s/%s/%[1]s-%[5]s.%s", category, hexName[:2], hexName[2:4], hexName[4:6], hexName, extension)
}

func getCheckpointPath(category string, checkpoint chain.Sequence) string {
	return getFilePath(category, fmt.Sprintf("%08x", uint32(checkpoint)))
}

// openFile opens a file of the archive. The error matches fs.ErrNotExist if it is not published.
func (r *Reference) openFile(ctx context.Context, path string) (io.ReadCloser, error) {
	file, err := generator.OpenFile(ctx, r.ArchiveDirectory, path)
	if errors.Is(err, fs.ErrNotExist) && r.ArchiveURL != "" {
		file, err = generator.OpenFile(ctx, r.ArchiveURL, path)
	}
	if errors.Is(err, fs.ErrNotExist) && r.NetworkURL != "" {
		file, err = generator.OpenFile(ctx, strings.TrimSuffix(r.NetworkURL, "/")+"/archive", path)
	}
	return file, err
}

// computeFileDigest returns the SHA-256 of a file as it is served.
func (r *Reference) computeFileDigest(ctx context.Context, path string) (chain.Hash, error) {
	file, err := r.openFile(ctx, path)
	if err != nil {
		return chain.Hash{}, err
	}
	defer file.Close()
	if r.HasNoMeta && strings.HasPrefix(path, "history/") {
		state, err := io.ReadAll(file)
		return sha256.Sum256(pendingOutputPattern.ReplaceAll(state, []byte(`"state": 0`))), err
	}
	return computeStreamDigest(file)
}

// pendingOutputPattern matches what the engine none clears in a state file, because it cannot prove it.
var pendingOutputPattern = regexp.MustCompile(`"state": 1,\s*"output": "[0-9a-f]{64}"`)

func computeStreamDigest(content io.Reader) (chain.Hash, error) {
	hasher := sha256.New()
	_, err := io.Copy(hasher, content)
	return chain.Hash(hasher.Sum(nil)), err
}

func (r *Reference) openStream(ctx context.Context, path string) (*xdr.Stream, error) {
	file, err := r.openFile(ctx, path)
	if err != nil {
		return nil, err
	}
	stream, err := xdr.NewGzStream(file)
	if err != nil {
		return nil, fmt.Errorf("reference file %s: %w", path, err)
	}
	return stream, nil
}

// readRecords decodes every record of a compressed file.
func readRecords[Record any, Pointer interface {
	*Record
	xdr.DecoderFrom
}](ctx context.Context, reference *Reference, path string) ([]Record, error) {
	stream, err := reference.openStream(ctx, path)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	var records []Record
	for {
		var record Record
		if err := stream.ReadOne(Pointer(&record)); errors.Is(err, io.EOF) {
			return records, nil
		} else if err != nil {
			return nil, fmt.Errorf("reference file %s: %w", path, err)
		}
		records = append(records, record)
	}
}

// listBuckets returns the paths of the curr and snap buckets of a checkpoint, level 0 first. An empty bucket has the path "".
func (r *Reference) listBuckets(ctx context.Context, checkpoint chain.Sequence) ([]string, error) {
	file, err := r.openFile(ctx, getCheckpointPath("history", checkpoint))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var state struct {
		CurrentBuckets []struct{ Curr, Snap chain.Hash }
	}
	if err := json.NewDecoder(file).Decode(&state); err != nil {
		return nil, fmt.Errorf("reference state of checkpoint %d: %w", checkpoint, err)
	}
	var paths []string
	for _, level := range state.CurrentBuckets {
		for _, hash := range []chain.Hash{level.Curr, level.Snap} {
			if hash.IsZero() {
				paths = append(paths, "")
			} else {
				paths = append(paths, getFilePath("bucket", hash.String()))
			}
		}
	}
	return paths, nil
}

// readRecentAccounts returns the accounts in the newest bucket of a checkpoint, by address.
func (r *Reference) readRecentAccounts(ctx context.Context, checkpoint chain.Sequence) (map[string]xdr.LedgerEntry, error) {
	paths, err := r.listBuckets(ctx, checkpoint)
	if err != nil || len(paths) == 0 || paths[0] == "" {
		return nil, err
	}
	entries, err := readRecords[xdr.BucketEntry](ctx, r, paths[0])
	accounts := map[string]xdr.LedgerEntry{}
	for _, entry := range entries {
		if live, ok := entry.GetLiveEntry(); ok && live.Data.Account != nil {
			accounts[live.Data.Account.AccountId.Address()] = live
		}
	}
	return accounts, err
}

// referenceLedger holds the records of one ledger. transactions and results are nil if the archive has none.
type referenceLedger struct {
	header       xdr.LedgerHeaderHistoryEntry
	transactions *xdr.TransactionHistoryEntry
	results      *xdr.TransactionHistoryResultEntry
}

func (l *referenceLedger) listResults() []xdr.TransactionResultPair {
	if l.results == nil {
		return nil
	}
	return l.results.TxResultSet.Results
}

// readLedgers returns the ledgers of a checkpoint that have closed, by sequence.
func (r *Reference) readLedgers(ctx context.Context, checkpoint chain.Sequence) (map[chain.Sequence]*referenceLedger, error) {
	headers, err := readRecords[xdr.LedgerHeaderHistoryEntry](ctx, r, getCheckpointPath("ledger", checkpoint))
	if errors.Is(err, fs.ErrNotExist) {
		return r.readUnpublishedLedgers(ctx, checkpoint.CheckpointRange())
	}
	transactions, transactionsError := readRecords[xdr.TransactionHistoryEntry](ctx, r, getCheckpointPath("transactions", checkpoint))
	results, resultsError := readRecords[xdr.TransactionHistoryResultEntry](ctx, r, getCheckpointPath("results", checkpoint))
	if err := errors.Join(err, transactionsError, resultsError); err != nil {
		return nil, err
	}
	ledgers := map[chain.Sequence]*referenceLedger{}
	for _, header := range headers {
		ledgers[chain.Sequence(header.Header.LedgerSeq)] = &referenceLedger{header: header}
	}
	for index, record := range transactions {
		if ledger := ledgers[chain.Sequence(record.LedgerSeq)]; ledger != nil {
			ledger.transactions = &transactions[index]
		}
	}
	for index, record := range results {
		if ledger := ledgers[chain.Sequence(record.LedgerSeq)]; ledger != nil {
			ledger.results = &results[index]
		}
	}
	return ledgers, nil
}

func (r *Reference) readUnpublishedLedgers(ctx context.Context, within chain.Range) (map[chain.Sequence]*referenceLedger, error) {
	ledgers := map[chain.Sequence]*referenceLedger{}
	if r.NetworkURL == "" {
		return ledgers, nil
	}
	client := rpcclient.NewClient(r.NetworkURL, nil)
	defer client.Close()
	latest, err := client.GetLatestLedger(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the tip of the reference network: %w", err)
	}
	for next, last := within.First, min(within.Last, chain.Sequence(latest.Sequence)); next <= last; {
		page, err := client.GetLedgers(ctx, rpc.GetLedgersRequest{StartLedger: uint32(next), Pagination: &rpc.LedgerPaginationOptions{Limit: uint(last - next + 1)}})
		if err == nil && len(page.Ledgers) == 0 {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			return nil, fmt.Errorf("read ledger %d from the reference network: %w", next, err)
		}
		for _, info := range page.Ledgers {
			var meta xdr.LedgerCloseMeta
			if err := xdr.SafeUnmarshalBase64(info.LedgerMetadata, &meta); err != nil || meta.V0 == nil {
				return nil, fmt.Errorf("meta of reference ledger %d is not a LedgerCloseMeta of version 0", next)
			}
			ledgers[next] = extractRecords(meta.V0)
			next++
		}
	}
	return ledgers, nil
}

// extractRecords returns the archive records that meta contains.
func extractRecords(meta *xdr.LedgerCloseMetaV0) *referenceLedger {
	ledger := &referenceLedger{header: meta.LedgerHeader}
	if len(meta.TxSet.Txs)+len(meta.TxProcessing) > 0 {
		sequence := meta.LedgerHeader.Header.LedgerSeq
		ledger.transactions = &xdr.TransactionHistoryEntry{LedgerSeq: sequence, TxSet: meta.TxSet}
		ledger.results = &xdr.TransactionHistoryResultEntry{LedgerSeq: sequence}
		for _, processing := range meta.TxProcessing {
			ledger.results.TxResultSet.Results = append(ledger.results.TxResultSet.Results, processing.Result)
		}
	}
	return ledger
}

// listClaims returns the facts of the ledger as a whole.
func (l *referenceLedger) listClaims(sequence chain.Sequence) []Claim {
	var transactions, results []byte
	if l.transactions != nil {
		transactions = encodeXDR(l.transactions)
	}
	if l.results != nil {
		results = encodeXDR(l.results)
	}
	return []Claim{
		{Fact{subjectLedgerHash, sequence, ""}, chain.Hash(l.header.Hash)},
		{Fact{subjectStateHash, sequence, ""}, chain.Hash(l.header.Header.BucketListHash)},
		newClaim(subjectHeader, sequence, "", encodeXDR(&l.header)),
		newClaim(subjectTransactions, sequence, "", transactions),
		newClaim(subjectResults, sequence, "", results),
	}
}

func newClaim(subject Subject, ledger chain.Sequence, key string, content ...[]byte) Claim {
	return Claim{Fact{subject, ledger, key}, sha256.Sum256(bytes.Join(content, nil))}
}

// encodeXDR encodes a value that the SDK decoded, which cannot fail.
func encodeXDR(value encoding.BinaryMarshaler) []byte {
	encoded, err := value.MarshalBinary()
	if err != nil {
		panic(err)
	}
	return encoded
}
