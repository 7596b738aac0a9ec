package checker

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"iter"
	"net/http"
	"slices"
	"strconv"

	"github.com/klauspost/compress/gzip"
	"github.com/stellar/go-stellar-sdk/clients/rpcclient"
	"github.com/stellar/go-stellar-sdk/network"
	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// ledgerRecords holds the archive records of one ledger, each of them valid XDR.
// transactions and results are empty if the archive has none.
type ledgerRecords struct {
	header       xdr.LedgerHeaderHistoryEntryView
	transactions xdr.TransactionHistoryEntryView
	results      xdr.TransactionHistoryResultEntryView
}

func (l *ledgerRecords) getSequence() chain.Sequence {
	return chain.Sequence(l.header.MustHeader().MustLedgerSeq().MustValue())
}

func (l *ledgerRecords) countResults() int {
	if len(l.results) == 0 {
		return 0
	}
	return l.results.MustTxResultSet().MustResults().MustCount()
}

// copyFrom copies source into the buffers of l.
func (l *ledgerRecords) copyFrom(source *ledgerRecords) {
	l.header = append(l.header[:0], source.header...)
	l.transactions = append(l.transactions[:0], source.transactions...)
	l.results = append(l.results[:0], source.results...)
}

// appliedTransaction is an element of txProcessing in any version of LedgerCloseMeta.
type appliedTransaction struct {
	result xdr.TransactionResultPairView
	meta   xdr.TransactionMetaView
}

// processingView is implemented by the views of TransactionResultMeta and TransactionResultMetaV1.
type processingView interface {
	MustResult() xdr.TransactionResultPairView
	MustTxApplyProcessing() xdr.TransactionMetaView
}

func listApplied[View processingView](processing iter.Seq[View]) (applied []appliedTransaction) {
	for transaction := range processing {
		applied = append(applied, appliedTransaction{transaction.MustResult(), transaction.MustTxApplyProcessing()})
	}
	return applied
}

// extractFromMeta sets l to the records that encoded contains, reusing its buffers. It returns the
// transactions' parts of encoded, in apply order, or an error unless that is one LedgerCloseMeta.
func (l *ledgerRecords) extractFromMeta(encoded xdr.LedgerCloseMetaView) (applied []appliedTransaction, err error) {
	if err := xdr.ValidateExact(encoded); err != nil {
		return nil, err
	}
	var header xdr.LedgerHeaderHistoryEntryView
	var setFields []byte // of the TransactionHistoryEntry
	const emptyExtension, generalizedExtension = "\x00\x00\x00\x00", "\x00\x00\x00\x01"
	unusedLegacySet := make([]byte, sha256.Size+4)
	switch encoded.MustV() {
	case 0:
		meta := encoded.MustV0()
		header, applied = meta.MustLedgerHeader(), listApplied(meta.MustTxProcessing().MustIter())
		setFields = slices.Concat(meta.MustTxSet().MustRaw(), []byte(emptyExtension))
	case 1:
		meta := encoded.MustV1()
		header, applied = meta.MustLedgerHeader(), listApplied(meta.MustTxProcessing().MustIter())
		setFields = slices.Concat(unusedLegacySet, []byte(generalizedExtension), meta.MustTxSet().MustRaw())
	default:
		meta := encoded.MustV2()
		header, applied = meta.MustLedgerHeader(), listApplied(meta.MustTxProcessing().MustIter())
		setFields = slices.Concat(unusedLegacySet, []byte(generalizedExtension), meta.MustTxSet().MustRaw())
	}
	l.header = append(l.header[:0], header.MustRaw()...)
	sequence := uint32(l.getSequence())
	l.transactions = append(binary.BigEndian.AppendUint32(l.transactions[:0], sequence), setFields...)
	l.results = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(l.results[:0], sequence), uint32(len(applied)))
	for _, transaction := range applied {
		l.results = append(l.results, transaction.result.MustRaw()...)
	}
	l.results = append(l.results, emptyExtension...)
	if len(applied) > 0 {
		return applied, nil
	}
	envelopes, err := archive.AppendEnvelopes(nil, l.transactions)
	if len(envelopes) == 0 {
		l.transactions, l.results = l.transactions[:0], l.results[:0]
	}
	return nil, err
}

// listClaims returns the facts of the ledger as a whole.
func (l *ledgerRecords) listClaims(sequence chain.Sequence) []Claim {
	return []Claim{
		{Fact{subjectLedgerHash, sequence, ""}, chain.Hash(l.header.MustHash().MustRaw())},
		{Fact{subjectStateHash, sequence, ""}, chain.Hash(l.header.MustHeader().MustBucketListHash().MustRaw())},
		newClaim(subjectHeader, sequence, "", l.header),
		newClaim(subjectTransactions, sequence, "", l.transactions),
		newClaim(subjectResults, sequence, "", l.results),
	}
}

// listTransactionClaims returns the facts of each transaction, and the transactions' hashes in apply order.
func (l *ledgerRecords) listTransactionClaims(passphrase string) (claims []Claim, hashes []chain.Hash, err error) {
	if len(l.transactions) == 0 {
		return nil, nil, nil
	}
	hasher, err := network.NewTransactionViewHasher(passphrase)
	if err != nil {
		return nil, nil, err
	}
	sequence := l.getSequence()
	envelopes, err := archive.AppendEnvelopes(nil, l.transactions)
	if err != nil {
		return nil, nil, err
	}
	for _, envelope := range envelopes {
		transactionHash, err := hasher.Hash(envelope)
		if err != nil {
			return nil, nil, err
		}
		claims = append(claims, newClaim(subjectEnvelope, sequence, chain.Hash(transactionHash).String(), envelope))
	}
	if len(l.results) > 0 {
		for pair := range l.results.MustTxResultSet().MustResults().MustIter() {
			transactionHash := chain.Hash(pair.MustTransactionHash().MustRaw())
			hashes = append(hashes, transactionHash)
			claims = append(claims, Claim{Fact{subjectTransaction, sequence, strconv.Itoa(len(hashes))}, transactionHash},
				newClaim(subjectResult, sequence, transactionHash.String(), pair.MustResult().MustRaw()))
		}
	}
	return append(claims, Claim{Fact: Fact{subjectTransaction, sequence, strconv.Itoa(len(hashes) + 1)}}), hashes, nil
}

// recordStream holds one record of a compressed file at a time, and hashes the file as it is served.
type recordStream[View interface {
	xdr.View
	~[]byte
}] struct {
	path    string
	file    io.ReadCloser
	hasher  hash.Hash
	content io.Reader
	record  View // empty at the end of the file
}

// open opens the file and reads its first record. The caller must call close, even after an error.
func (s *recordStream[View]) open(ctx context.Context, reference *Reference, path string) (err error) {
	s.path, s.hasher = path, sha256.New()
	file, err := reference.openFile(ctx, path)
	if err != nil {
		return err
	}
	s.file = file
	if s.content, err = gzip.NewReader(bufio.NewReaderSize(io.TeeReader(file, s.hasher), 32<<10)); err != nil {
		return fmt.Errorf("reference file %s: %w", path, err)
	}
	return s.readNext()
}

func (s *recordStream[View]) close() {
	if s.file != nil {
		s.file.Close()
	}
}

func (s *recordStream[View]) readNext() error {
	s.record = s.record[:0]
	sizeBytes, err := xdr.ReadFrameLength(s.content)
	switch {
	case errors.Is(err, io.EOF):
		return nil
	case err == nil && sizeBytes > xdr.DefaultMaxXDRStreamRecordSize:
		err = xdr.ErrRecordTooLarge
	case err == nil:
		s.record = slices.Grow(s.record, int(sizeBytes))[:sizeBytes]
		if _, err = io.ReadFull(s.content, s.record); err == nil {
			err = xdr.ValidateExact(s.record)
		}
	}
	if err != nil {
		return fmt.Errorf("reference file %s: %w", s.path, err)
	}
	return nil
}

// getRecordOf returns the current record if it is that of sequence. Transactions and results records start with their sequence.
func (s *recordStream[View]) getRecordOf(sequence chain.Sequence) View {
	if len(s.record) == 0 || chain.Sequence(binary.BigEndian.Uint32(s.record)) != sequence {
		return nil
	}
	return s.record
}

// getFileClaim returns the fact of the whole file, which must have been read to its end.
func (s *recordStream[View]) getFileClaim(checkpoint chain.Sequence) Claim {
	return Claim{Fact{subjectFile, checkpoint, s.path}, chain.Hash(s.hasher.Sum(nil))}
}

// visitLedgers calls visit with each ledger of a checkpoint that has closed, in order. The records
// are valid only during the call. It returns the facts of the files that it read.
func (r *Reference) visitLedgers(ctx context.Context, checkpoint chain.Sequence, visit func(*ledgerRecords) error) ([]Claim, error) {
	var headers recordStream[xdr.LedgerHeaderHistoryEntryView]
	var transactions recordStream[xdr.TransactionHistoryEntryView]
	var results recordStream[xdr.TransactionHistoryResultEntryView]
	defer headers.close()
	defer transactions.close()
	defer results.close()
	if err := headers.open(ctx, r, getCheckpointPath("ledger", checkpoint)); errors.Is(err, fs.ErrNotExist) {
		return nil, r.visitUnpublishedLedgers(ctx, checkpoint.CheckpointRange(), visit)
	} else if err != nil {
		return nil, err
	}
	err := errors.Join(transactions.open(ctx, r, getCheckpointPath("transactions", checkpoint)), results.open(ctx, r, getCheckpointPath("results", checkpoint)))
	for err == nil && len(headers.record) > 0 {
		ledger := ledgerRecords{header: headers.record}
		ledger.transactions, ledger.results = transactions.getRecordOf(ledger.getSequence()), results.getRecordOf(ledger.getSequence())
		err = errors.Join(visit(&ledger), headers.readNext())
		if err == nil && ledger.transactions != nil {
			err = transactions.readNext()
		}
		if err == nil && ledger.results != nil {
			err = results.readNext()
		}
	}
	if err != nil {
		return nil, err
	}
	if len(transactions.record)+len(results.record) > 0 {
		return nil, fmt.Errorf("reference checkpoint %d: a transactions or results record is out of order or has no header", checkpoint)
	}
	return []Claim{headers.getFileClaim(checkpoint), transactions.getFileClaim(checkpoint), results.getFileClaim(checkpoint)}, nil
}

// contextTransport gives ctx to the requests of the SDK's client, which have none.
type contextTransport struct {
	*http.Transport
	ctx context.Context
}

func (t contextTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	return t.Transport.RoundTrip(request.WithContext(t.ctx))
}

func (r *Reference) visitUnpublishedLedgers(ctx context.Context, within chain.Range, visit func(*ledgerRecords) error) error {
	if r.NetworkURL == "" {
		return nil
	}
	transport := contextTransport{httpclient.NewTransport(), ctx}
	defer transport.CloseIdleConnections()
	client := rpcclient.NewClient(r.NetworkURL, &http.Client{Transport: transport})
	defer client.Close()
	latest, err := client.GetLatestLedger(ctx)
	if err != nil {
		return fmt.Errorf("read the tip of the reference network: %w", err)
	}
	var ledger ledgerRecords
	for next, last := within.First, min(within.Last, chain.Sequence(latest.Sequence)); next <= last; {
		page, err := client.GetLedgers(ctx, rpc.GetLedgersRequest{StartLedger: uint32(next), Pagination: &rpc.LedgerPaginationOptions{Limit: uint(last - next + 1)}})
		if err == nil && len(page.Ledgers) == 0 {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			return fmt.Errorf("read ledger %d from the reference network: %w", next, err)
		}
		for _, info := range page.Ledgers {
			meta, err := xdr.ViewFromBase64[xdr.LedgerCloseMetaView](info.LedgerMetadata)
			if err == nil {
				_, err = ledger.extractFromMeta(meta)
			}
			if err != nil {
				return fmt.Errorf("meta of reference ledger %d is not a LedgerCloseMeta: %w", next, err)
			}
			if err := visit(&ledger); err != nil {
				return err
			}
			next++
		}
	}
	return nil
}
