package query

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"net/http"
	"sync"

	"ledgersync/internal/platform/jsonreply"
	"ledgersync/internal/query/decoded"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
	"ledgersync/internal/store/reader"
)

type ledgerReply struct {
	Sequence         chain.Sequence `json:"sequence"`
	Hash             chain.Hash     `json:"hash"`
	ClosedAt         string         `json:"closed_at"`
	ContentDigest    chain.Hash     `json:"content_digest"`
	TransactionCount int            `json:"transaction_count"`
	ledger           *reader.Ledger
	coreMeta         []byte
	converter        *ledgermeta.Converter // holds coreMeta until write, unless that is the ledger's own
}

// write encodes the XDR while it sends it. The writer keeps any error.
func (r *ledgerReply) write(writer *replyWriter) {
	defer r.converter.Release()
	fields := []itemField{
		{name: "header_xdr", value: r.ledger.Header}, {name: "transactions_xdr", value: r.ledger.Transactions},
		{name: "results_xdr", value: r.ledger.Results}, {name: "meta_xdr", value: r.coreMeta},
	}
	startJSON(writer, http.StatusOK)
	object, _ := jsonreply.Marshal(r)
	_, _ = writer.Write(bytes.TrimSuffix(object, []byte("}")))
	for _, field := range fields {
		if field.value == nil {
			field.value, field.isJSON = []byte("null"), true
		}
		field.write(writer)
	}
	_, _ = writer.Write([]byte("}\n"))
}

func (h *Handler) getLedger(ctx context.Context, request *http.Request) (any, error) {
	sequence, err := parseSequence("ledger sequence", request.PathValue("sequence"))
	if err != nil {
		return nil, err
	}
	return h.describeLedger(ctx, sequence)
}

func (h *Handler) getLedgerAtTime(ctx context.Context, request *http.Request) (any, error) {
	at, err := parseTimeBound("at", request.Form.Get("at"))
	if err != nil {
		return nil, err
	}
	sequence, err := h.resolveLedger(ctx, at)
	if err != nil {
		return nil, err
	}
	return h.describeLedger(ctx, sequence)
}

func (h *Handler) describeLedger(ctx context.Context, sequence chain.Sequence) (*ledgerReply, error) {
	ledger, err := h.readLedger(ctx, sequence)
	if err != nil {
		return nil, err
	}
	converter := ledgermeta.AcquireConverter()
	coreMeta, err := converter.ConvertToCoreForm(ledger.Meta)
	if err != nil {
		return nil, err
	}
	digest, err := h.backend.GetContentDigest(ctx, ledger)
	return &ledgerReply{
		Sequence: sequence, Hash: ledger.Hash, ClosedAt: formatTime(ledger.CloseTime), ContentDigest: digest, TransactionCount: archive.CountResults(ledger.Results),
		ledger: ledger, coreMeta: coreMeta, converter: converter,
	}, err
}

type transactionReply struct {
	Hash             chain.Hash     `json:"hash"`
	InnerHash        chain.Hash     `json:"inner_hash,omitzero"`
	Ledger           chain.Sequence `json:"ledger"`
	ClosedAt         string         `json:"closed_at"`
	ApplicationOrder int            `json:"application_order"`
	Successful       bool           `json:"successful"`
	*decoded.Transaction
	ownMovements
	Envelope   []byte `json:"envelope_xdr"`
	Result     []byte `json:"result_xdr"`
	FeeChanges []byte `json:"fee_changes_xdr"`
	Meta       []byte `json:"meta_xdr"`
}

// newTransactionReply copies the XDR, so that a page does not retain its ledgers.
func (h *Handler) newTransactionReply(transaction *reader.Transaction, movements ownMovements) (transactionReply, error) {
	networkID, err := h.getNetworkID()
	if err != nil {
		return transactionReply{}, err
	}
	meta, err := transaction.GetCoreMeta()
	if err != nil {
		return transactionReply{}, err
	}
	described, err := decoded.DecodeTransaction(&transaction.Transaction, networkID)
	return transactionReply{
		Hash: transaction.Hash, InnerHash: transaction.InnerHash, Ledger: transaction.Ledger, ClosedAt: formatTime(transaction.CloseTime),
		ApplicationOrder: transaction.Index + 1, Successful: transaction.IsSuccessful(), Transaction: described, ownMovements: movements,
		Envelope: bytes.Clone(transaction.Envelope), Result: bytes.Clone(transaction.Result),
		FeeChanges: bytes.Clone(transaction.FeeChanges), Meta: bytes.Clone(meta),
	}, err
}

func (h *Handler) getTransaction(ctx context.Context, request *http.Request) (any, error) {
	hash, err := chain.ParseHash(request.PathValue("hash"))
	if err != nil {
		return nil, newArgumentError("transaction %v", err)
	}
	parameters := request.Form
	var account movement.Address
	if parameters.Has("account") {
		if account, err = parseHolderID(parameters.Get("account")); err == nil {
			err = h.requireMeta("the parameter account")
		}
		if err != nil {
			return nil, err
		}
	}
	transaction, err := h.backend.FindTransaction(ctx, hash)
	if err != nil {
		return nil, err
	} else if !parameters.Has("account") {
		return h.newTransactionReply(transaction, ownMovements{})
	}
	rows, err := h.readLedgerRows(ctx, account, transaction.Ledger)
	if err != nil {
		return nil, err
	}
	movements, err := h.selectOwnMovements(account, rows, &transaction.Transaction)
	if err != nil {
		return nil, err
	}
	return h.newTransactionReply(transaction, movements)
}

// readTransactions returns a ledger and its transactions, which the caller must not modify.
func (h *Handler) readTransactions(ctx context.Context, sequence chain.Sequence) (*reader.Ledger, []ledgerview.Transaction, error) {
	networkID, err := h.getNetworkID()
	if err != nil {
		return nil, nil, err
	}
	ledger, err := h.readLedger(ctx, sequence)
	if err != nil {
		return nil, nil, err
	}
	transactions, err := ledger.GetTransactions(networkID)
	return ledger, transactions, err
}

// transactionPage collects transactions until it is full, and then has a NextCursor.
type transactionPage struct {
	handler      *Handler
	limit        pageLimit
	Transactions []transactionReply `json:"transactions"`
	NextCursor   *string            `json:"next_cursor"`
}

func (p *transactionPage) addTransaction(ctx context.Context, transaction *reader.Transaction, movements ownMovements) error {
	p.limit.addItem(transaction.Envelope, transaction.Result, transaction.FeeChanges, transaction.Meta)
	if err := reserveMemory(ctx, pageExpansion*int64(p.handler.options.MaxPageBytes-p.limit.sizeBytes)); err != nil {
		return err
	}
	described, err := p.handler.newTransactionReply(transaction, movements)
	p.Transactions = append(p.Transactions, described)
	if p.limit.isReached() {
		p.NextCursor = new(formatCursor(described.Ledger, described.ApplicationOrder))
	}
	return err
}

func (h *Handler) getLedgerTransactions(ctx context.Context, request *http.Request) (any, error) {
	sequence, err := parseSequence("ledger sequence", request.PathValue("sequence"))
	if err != nil {
		return nil, err
	}
	parameters := request.Form
	page := &transactionPage{handler: h, limit: pageLimit{sizeBytes: h.options.MaxPageBytes}, Transactions: []transactionReply{}}
	if page.limit.itemCount, err = parseLimit(parameters, defaultPageSize, maxPageSize); err != nil {
		return nil, err
	}
	next := 0
	if text := parameters.Get("cursor"); text != "" {
		cursor, err := parseCursor(text)
		if next = int(cursor.TransactionOrder); err != nil || chain.Sequence(cursor.LedgerSequence) != sequence {
			return nil, newCursorError(text)
		}
	}
	ledger, transactions, err := h.readTransactions(ctx, sequence)
	for ; err == nil && next < len(transactions) && page.NextCursor == nil; next++ {
		transaction := &reader.Transaction{Transaction: transactions[next], Ledger: sequence, CloseTime: ledger.CloseTime}
		err = page.addTransaction(ctx, transaction, ownMovements{})
	}
	if next >= len(transactions) {
		page.NextCursor = nil
	}
	return page, err
}

// mapLedgers yields the results of read for sequences, in order, and ends after
// yielding an error. It reads up to getWindow ledgers at once, but no more than maxParallelReads.
func mapLedgers[Result any](ctx context.Context, sequences iter.Seq2[chain.Sequence, error], getWindow func() int,
	read func(context.Context, chain.Sequence) (Result, error)) iter.Seq2[Result, error] {
	type outcome struct {
		result Result
		err    error
	}
	return func(yield func(Result, error) bool) {
		var reads sync.WaitGroup
		defer reads.Wait() // Their ledgers count against the request's memory.
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		// A goroutine takes several reads, since growing a stack for each costs a twentieth of a page.
		idleReaders := make(chan func())
		defer close(idleReaders)
		startRead := func(task func()) {
			select {
			case idleReaders <- task:
			default:
				reads.Go(func() {
					for isOpen := true; isOpen; task, isOpen = <-idleReaders {
						task()
					}
				})
			}
		}
		var pending []chan outcome
		yieldOldest := func() bool {
			oldest := <-pending[0]
			pending = pending[1:]
			return yield(oldest.result, oldest.err) && oldest.err == nil
		}
		for sequence, err := range sequences {
			done := make(chan outcome, 1)
			pending = append(pending, done)
			startRead(func() {
				current := outcome{err: cmp.Or(err, ctx.Err())}
				if current.err == nil {
					current.result, current.err = read(ctx, sequence)
				}
				done <- current
			})
			for len(pending) > 0 && len(pending) >= min(getWindow(), limitParallelReads(ctx, maxParallelReads)) {
				if !yieldOldest() {
					return
				}
			}
		}
		for len(pending) > 0 && yieldOldest() {
		}
	}
}

// pageLimit counts the items and bytes that a page may still take. The item
// that exceeds the bytes is included, so that every page makes progress.
type pageLimit struct{ itemCount, sizeBytes int }

func (l *pageLimit) addItem(fields ...[]byte) {
	l.itemCount--
	for _, field := range fields {
		l.sizeBytes -= len(field)
	}
}

func (l *pageLimit) isReached() bool { return l.itemCount <= 0 || l.sizeBytes <= 0 }
