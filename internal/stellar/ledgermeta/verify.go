package ledgermeta

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// Verify checks everything that the header covers apart from the state: the
// set, the results, contract events and return values, and the list of
// upgrades. It puts the set and the events in canonical form, and returns the
// ledger without Meta, which aliases nothing.
func (l *Ledger) Verify() (chain.Ledger, error) { return l.VerifyWithState(nil) }

// VerifyWithState is Verify with the state before the ledger, which names the administrators that
// backfilled events omit. With a nil state they are searched for, which fails if one call has many different ones.
func (l *Ledger) VerifyWithState(state EntryReader) (chain.Ledger, error) {
	ledger, err := archive.NewLedger(bytes.Clone(l.Header))
	if err != nil {
		return chain.Ledger{}, err
	}
	header, err := archive.ParseHeader(ledger.Header)
	if err != nil {
		return chain.Ledger{}, err
	}
	if ledger.Transactions, err = l.verifySet(&header); err != nil {
		return chain.Ledger{}, err
	}
	if ledger.Results, err = archive.VerifyResultsRecord(&header, l.encodeResults(header.Sequence)); err != nil {
		return chain.Ledger{}, err
	}
	for index := range l.Transactions {
		if err := l.verifyTransaction(index, &header, ledger.Transactions, state); err != nil {
			return chain.Ledger{}, fmt.Errorf("transaction %x of ledger %d: %w", l.Transactions[index].Result[:hashBytes], header.Sequence, err)
		}
	}
	if err := l.verifyUpgrades(&header); err != nil {
		return chain.Ledger{}, fmt.Errorf("ledger %d: %w", header.Sequence, err)
	}
	return ledger, nil
}

// verifySet returns the canonical TransactionHistoryEntry.
func (l *Ledger) verifySet(header *archive.Header) ([]byte, error) {
	if header.TransactionSetHash.IsZero() {
		// Genesis, or from protocol 28 a value whose set was dropped. No hash covers the set.
		l.Set = encodeOmittedSet(header.PreviousHash, l.IsGeneralized)
		return nil, nil
	}
	if l.IsGeneralized {
		return archive.VerifyTransactionsRecord(header, archive.EncodeGeneralizedRecord(header.Sequence, l.Set))
	}
	record := make(encoder, 0, len(l.Set)+2*wordBytes)
	record.writeWords(int(header.Sequence))
	record.writeBytes(l.Set)
	record.writeWords(emptyExtension)
	canonical, err := archive.VerifyTransactionsRecord(header, record)
	if canonical != nil {
		l.Set = canonical[wordBytes : len(canonical)-wordBytes]
	}
	return canonical, err
}

func encodeOmittedSet(previousHash chain.Hash, isGeneralized bool) []byte {
	var set encoder
	if !isGeneralized {
		set.writeBytes(previousHash[:])
		set.writeWords(emptyList)
		return set
	}
	set.writeWords(1)
	set.writeBytes(previousHash[:])
	set.writeWords(2, 0, emptyList, 1, absent, emptyList) // a sequential and a parallel phase
	return set
}

// encodeResults returns the TransactionHistoryResultEntry, or nil if there are no transactions.
func (l *Ledger) encodeResults(sequence chain.Sequence) []byte {
	if len(l.Transactions) == 0 {
		return nil
	}
	sizeBytes := 3 * wordBytes
	for index := range l.Transactions {
		sizeBytes += len(l.Transactions[index].Result)
	}
	record := make(encoder, 0, sizeBytes)
	record.writeWords(int(sequence), len(l.Transactions))
	for index := range l.Transactions {
		record.writeBytes(l.Transactions[index].Result)
	}
	record.writeWords(emptyExtension)
	return record
}

func (l *Ledger) verifyTransaction(index int, header *archive.Header, transactionsRecord []byte, state EntryReader) error {
	transaction := &l.Transactions[index]
	if expected, actual := transaction.outcome.operationCount, len(transaction.Operations); actual != expected {
		return fmt.Errorf("its meta has %d operations and its result has %d successful ones", actual, expected)
	}
	switch {
	case transaction.outcome.invocationHash == nil:
		return nil
	case transaction.ReturnValue == nil || transaction.Events == nil:
		return errors.New("its meta lacks the return value of the contract call")
	case transaction.hasInvocationHash(transaction.Events):
		return nil
	}
	administrators := newAdministratorTable(state, l.Transactions[:index])
	version := header.Version
	if header.HasVersionUpgrade() {
		version = 0 // The header does not state the protocol before its upgrade, and the result's hash decides.
	}
	if transaction.Events = recoverEvents(transaction, version, transactionsRecord, administrators); transaction.Events == nil {
		return cmp.Or(administrators.err, fmt.Errorf("return value and events: %w: expected %x", archive.ErrHashMismatch, transaction.outcome.invocationHash))
	}
	return nil
}

// verifyUpgrades checks that the meta lists the header's upgrades in order.
// stellar-core omits an upgrade that it skips, so one may be absent unless the header shows its effect.
func (l *Ledger) verifyUpgrades(header *archive.Header) error {
	const upgradeCountOffset = wordBytes + 2*hashBytes + 8
	if len(l.Upgrades) == 0 && binary.BigEndian.Uint32(header.XDR[upgradeCountOffset:]) == 0 {
		return nil
	}
	var decoded xdr.LedgerHeader
	if err := decoded.UnmarshalBinary(header.XDR); err != nil {
		return err
	}
	listed := l.Upgrades
	for _, upgrade := range decoded.ScpValue.Upgrades {
		if len(listed) > 0 && bytes.Equal(listed[0].Upgrade, upgrade) {
			listed = listed[1:]
		} else if hasTakenEffect(upgrade, &decoded) {
			return fmt.Errorf("its meta lacks the upgrade %x of its header", []byte(upgrade))
		}
	}
	if len(listed) > 0 {
		return fmt.Errorf("its meta has the upgrade %x, which its header lacks", listed[0].Upgrade)
	}
	return nil
}

func hasTakenEffect(upgrade []byte, header *xdr.LedgerHeader) bool {
	fields := map[xdr.LedgerUpgradeType]xdr.Uint32{
		xdr.LedgerUpgradeTypeLedgerUpgradeVersion:      header.LedgerVersion,
		xdr.LedgerUpgradeTypeLedgerUpgradeBaseFee:      header.BaseFee,
		xdr.LedgerUpgradeTypeLedgerUpgradeMaxTxSetSize: header.MaxTxSetSize,
		xdr.LedgerUpgradeTypeLedgerUpgradeBaseReserve:  header.BaseReserve,
	}
	if header.Ext.V1 != nil {
		fields[xdr.LedgerUpgradeTypeLedgerUpgradeFlags] = header.Ext.V1.Flags
	}
	for upgradeType, value := range fields {
		var encoded encoder
		if encoded.writeWords(int(upgradeType), int(value)); slices.Equal(encoded, upgrade) {
			return true
		}
	}
	return false
}
