package checker

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/toid"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
)

const (
	kindPaymentStream = "payment_stream"
	// A deposit monitor takes up to paymentsPerStream from one store, and after reconnectDelay continues at the next.
	paymentsPerStream = 40
	reconnectDelay    = 250 * time.Millisecond
)

// StreamedPayments is what one connection of a deposit monitor received: all payments after the cursor After, up to Last.
type StreamedPayments struct {
	Account string `json:"account,omitempty"` // empty for all accounts
	After   int64  `json:"after"`
	Last    int64  `json:"last"`
	// Classic has their IDs, without those of contract calls, which an archive does not show to be payments.
	Classic []int64 `json:"classic"`
}

func getLedgerOfID(id int64) chain.Sequence { return chain.Sequence(toid.Parse(id).LedgerSequence) }

// streamPayments reads Horizon's stream of the payments after cursor until it ends.
func (c client) streamPayments(ctx context.Context, account string, cursor int64) *Operation {
	path := fmt.Sprintf("/payments?limit=%d&cursor=%d", paymentsPerStream, cursor)
	if account != "" {
		path = "/accounts/" + account + path
	}
	received := &StreamedPayments{Account: account, After: cursor, Last: cursor}
	var defect *Violation
	c.accept = "text/event-stream"
	operation := c.send(ctx, kindPaymentStream, "/horizon"+path, nil, func(body io.Reader) error {
		// A stream may end at any byte, so its end is no error and a partial line is no event.
		for lines := bufio.NewReader(body); defect == nil; {
			line, err := lines.ReadString('\n')
			if err != nil {
				break
			}
			if record, isRecord := strings.CutPrefix(line, "data: {"); isRecord {
				defect = received.addRecord("{" + record)
			}
		}
		return nil
	})
	if defect != nil {
		operation.setDefect(defect.Kind, "%s", defect.Message)
	}
	if received.Last > cursor {
		operation.Payments = received
		operation.AtLeast = getLedgerOfID(received.Last)
	}
	return operation
}

func (s *StreamedPayments) addRecord(text string) *Violation {
	var record struct {
		ID   int64 `json:"paging_token,string"`
		Type string
	}
	if err := json.Unmarshal([]byte(text), &record); err != nil {
		return new(NewViolation(ViolationInvalidReply, "decode an event: %v", err))
	}
	if record.ID <= s.Last {
		return new(NewViolation(ViolationDuplicate, "payment %d follows the cursor %d", record.ID, s.Last))
	}
	s.Last = record.ID
	if record.Type != "invoke_host_function" {
		s.Classic = append(s.Classic, record.ID)
	}
	return nil
}

// monitorDeposits follows the payments of account as an exchange does: it saves the last cursor, and reconnects to the next store.
func (r *Recorder) monitorDeposits(ctx context.Context, account string, cursor int64) {
	for index := 0; wait.Sleep(ctx, reconnectDelay); index++ {
		operation := r.clients[index%len(r.clients)].streamPayments(ctx, account, cursor)
		if operation.Payments != nil {
			cursor = operation.Payments.Last
		}
		if operation.Payments != nil || ctx.Err() == nil {
			r.record(operation)
		}
	}
}

// monitorTip follows all payments from the ledger at which the node is first synced, so that it gets those of live ledgers.
func (r *Recorder) monitorTip(ctx context.Context) {
	for wait.Sleep(ctx, reconnectDelay) {
		if status := r.GetLatestStatus(); status != nil && status.State == protocol.StateSynced {
			r.monitorDeposits(ctx, "", toid.New(int32(status.Watermark), 0, 0).ToInt64())
		}
	}
}

func getOperationSource(envelope *xdr.TransactionEnvelope, operation *xdr.Operation) string {
	if operation.SourceAccount != nil {
		return operation.SourceAccount.ToAccountId().Address()
	}
	return envelope.SourceAccount().ToAccountId().Address()
}

// listPaymentParties returns the source and the destination of operation, or nil unless it is a classic payment in Horizon's sense.
func listPaymentParties(envelope *xdr.TransactionEnvelope, operation *xdr.Operation) []string {
	var destination xdr.MuxedAccount
	switch body := operation.Body; body.Type {
	case xdr.OperationTypeCreateAccount:
		destination = body.CreateAccountOp.Destination.ToMuxedAccount()
	case xdr.OperationTypePayment:
		destination = body.PaymentOp.Destination
	case xdr.OperationTypePathPaymentStrictReceive:
		destination = body.PathPaymentStrictReceiveOp.Destination
	case xdr.OperationTypePathPaymentStrictSend:
		destination = body.PathPaymentStrictSendOp.Destination
	case xdr.OperationTypeAccountMerge:
		destination = *body.Destination
	default:
		return nil
	}
	return []string{getOperationSource(envelope, operation), destination.ToAccountId().Address()}
}

// isClassicPayment reports whether operation is a classic payment, from or to account unless that is empty.
func isClassicPayment(envelope *xdr.TransactionEnvelope, operation *xdr.Operation, account string) bool {
	parties := listPaymentParties(envelope, operation)
	return parties != nil && (account == "" || slices.Contains(parties, account))
}

// listClassicPayments returns the IDs of the ledger's successful classic payments of account, or of all if that is empty.
func (l *ledgerRecords) listClassicPayments(passphrase, account string) (ids []int64, err error) {
	var key []byte
	if account != "" {
		key = xdr.MustAddress(account).Ed25519[:]
	}
	if l.countResults() == 0 || !bytes.Contains(l.transactions, key) {
		return nil, nil
	}
	encoded, err := archive.AppendEnvelopes(nil, l.transactions)
	if err != nil {
		return nil, err
	}
	envelopes := map[chain.Hash]*xdr.TransactionEnvelope{}
	for _, content := range slices.DeleteFunc(encoded, func(content []byte) bool { return !bytes.Contains(content, key) }) {
		envelope := new(xdr.TransactionEnvelope)
		if err := envelope.UnmarshalBinary(content); err != nil {
			return nil, err
		}
		hash, err := network.HashTransactionInEnvelope(*envelope, passphrase)
		if err != nil {
			return nil, err
		}
		envelopes[hash] = envelope
	}
	position := int32(0)
	for pair := range l.results.MustTxResultSet().MustResults().MustIter() {
		position++
		envelope := envelopes[chain.Hash(pair.MustTransactionHash().MustRaw())]
		if isSuccessful, _ := pair.MustResult().Successful(); envelope == nil || !isSuccessful {
			continue
		}
		for index, operation := range envelope.Operations() {
			if isClassicPayment(envelope, &operation, account) {
				ids = append(ids, toid.New(int32(l.getSequence()), position, int32(index+1)).ToInt64())
			}
		}
	}
	return ids, nil
}

// checkPaymentStreams compares each stream that passed a ledger of the reference with that ledger's payments.
func (f *finalCheck) checkPaymentStreams(ledger *ledgerRecords) error {
	sequence := ledger.getSequence()
	for _, operation := range f.paymentStreams {
		stream := operation.Payments
		if sequence < getLedgerOfID(stream.After) || sequence > getLedgerOfID(stream.Last) {
			continue
		}
		expected, err := ledger.listClassicPayments(f.Reference.Passphrase, stream.Account)
		if err != nil {
			return fmt.Errorf("list the payments of ledger %d of the reference: %w", sequence, err)
		}
		expected = slices.DeleteFunc(expected, func(id int64) bool { return id <= stream.After || id > stream.Last })
		actual := slices.DeleteFunc(slices.Clone(stream.Classic), func(id int64) bool { return getLedgerOfID(id) != sequence })
		if !slices.Equal(expected, actual) {
			f.violations.add(ViolationGap, "%s: payments of ledger %d: expected %v, actual %v", operation, sequence, expected, actual)
		}
	}
	return nil
}
