// Package effects checks the values that a ledger's meta has between its start
// and its end, which no hash covers, against the hashed envelopes and results.
// It derives each transaction's movements and events with the code that serves
// them, and requires that they account for every change of a balance.
package effects

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// The first protocol versions with each rule.
const (
	// VersionWithExactBalances is the first in which operations neither create nor destroy lumens.
	VersionWithExactBalances = 8
	// versionWithSponsors is the first with sponsorships and claimable balances.
	versionWithSponsors = 14
	// versionWithNetFeeBumps is the first in which feeCharged of a fee bump reflects its refund.
	versionWithNetFeeBumps = 21
	// versionWithLateRefunds is the first that refunds after the last transaction of the ledger.
	versionWithLateRefunds = 23
)

// checker holds what the checks of one ledger share.
type checker struct {
	version uint32
	record  []byte // TransactionHistoryEntry
	state   ledgermeta.EntryReader
	// baseFees is nil until a Soroban transaction needs it.
	baseFees    []int64
	differences differences
	shareLines  shareLines
	newLines    newLines
	// writableKeys is the buffer of checkFootprint.
	writableKeys [][]byte
}

func newChecker(options Options, record []byte) *checker {
	return &checker{
		version: options.Version, record: record, state: options.State,
		shareLines: shareLines{creationIndexes: map[string]int{}}, newLines: newLines{unprovenIndexes: map[string]int{}},
	}
}

// Options is what Check needs beside the ledger.
type Options struct {
	// Version is the protocol before the ledger's upgrades.
	Version     uint32
	HasUpgrades bool
	// State is that before the ledger. If it is nil, the authorization of new trust lines is not checked.
	State ledgermeta.EntryReader
	// FinalEntries, unless it is nil, is filled as by ledgerview.FillFinalEntries if Check returns nil.
	FinalEntries ledgerview.FinalEntryTable
}

// Check returns an error if the canonical meta of ledger contradicts its transactions and results. It wraps an error of options.State.
func Check(ledger *chain.Ledger, parser *movement.Parser, options Options) error {
	c := newChecker(options, ledger.Transactions)
	err := parser.VisitSummaries(ledger, options.FinalEntries, func(transaction *movement.Transaction) error {
		if err := c.checkTransaction(transaction); err != nil {
			return fmt.Errorf("transaction %s: %w", transaction.Stored.Hash, err)
		}
		return nil
	})
	if err != nil || !options.HasUpgrades {
		return err
	}
	return checkUpgrades(ledger.Meta)
}

// CheckClassic is Check for one transaction that is no Soroban transaction.
func CheckClassic(stored *ledgerview.Transaction, networkID chain.Hash, version uint32) error {
	transaction, err := movement.Parse(stored, networkID)
	if err != nil {
		return err
	}
	return newChecker(Options{Version: version}, nil).checkTransaction(transaction)
}

func (c *checker) checkTransaction(transaction *movement.Transaction) error {
	// All other events follow from what Parse has decoded.
	if slices.ContainsFunc(transaction.Envelope.Operations(), func(operation xdr.Operation) bool {
		return operation.Body.Type == xdr.OperationTypeAllowTrust || operation.Body.Type == xdr.OperationTypeSetTrustLineFlags
	}) {
		if _, err := transaction.ListEvents(c.version); err != nil {
			return fmt.Errorf("derive its events: %w", err)
		}
	}
	if err := cmp.Or(c.checkFee(transaction), c.checkBalances(transaction)); err != nil {
		return err
	}
	return c.checkSteps(transaction)
}

// checkUpgrades requires that upgrades move no balance, and create only config settings.
func checkUpgrades(meta []byte) (err error) {
	visitErr := ledgerview.VisitLedgerMeta(meta, ledgerview.MetaVisitor{VisitChange: func(change *ledgerview.Change) {
		isForeignCreation := change.IsCreation && change.GetEntryType() != xdr.LedgerEntryTypeConfigSetting
		movesBalance := change.HasPreviousState() && change.ChangesBalance() || ledgerview.IsContractBalanceKey(change.Key)
		if change.Stage == ledgerview.StageUpgrade && (isForeignCreation || movesBalance) {
			err = cmp.Or(err, fmt.Errorf("an upgrade creates %s or changes its balance", describeEntry(change)))
		}
	}})
	return cmp.Or(visitErr, err)
}

func describeEntry(change *ledgerview.Change) string {
	return fmt.Sprintf("the %s with key %.80x", change.GetEntryType(), change.Key)
}
