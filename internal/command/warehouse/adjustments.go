package warehouse

import (
	"cmp"
	"fmt"
	"math/big"
	"slices"

	"github.com/stellar/go-stellar-sdk/amount"
	"github.com/stellar/go-stellar-sdk/keypair"

	"ledgersync/internal/query/statement"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// This file adds the changes of balances that no movement explains, so that the table movements adds up to every balance.

const (
	// typeGenesis is the type of the row that gives the root account its lumens.
	typeGenesis = "genesis"
	// outdatedRestorationProtocol is the only protocol that can restore a contract's balance with an outdated value.
	outdatedRestorationProtocol = 23
)

// StatementReader returns the rows of the statement of an account or a contract for one ledger.
type StatementReader func(holder movement.Address, ledger chain.Sequence) ([]statement.Record, error)

type balanceKey struct {
	account [32]byte
	asset   ledgerview.Asset
}

// balanceSummary is what the transactions of one ledger say about one balance.
type balanceSummary struct {
	// movedStroops may wrap around, like the difference that it is compared with.
	movedStroops, initialStroops, finalStroops int64
	// firstPhase and lastPhase are those of the changes that gave initialStroops and finalStroops, or 0 without a change.
	firstPhase, lastPhase int
	isInitialUnknown      bool
}

// getPhase orders the changes of different transactions: a ledger charges all fees first, and pays the refunds last.
func getPhase(stage ledgerview.Stage) int {
	switch stage {
	case ledgerview.StageFee:
		return 1
	case ledgerview.StageRefund:
		return 3
	default:
		return 2
	}
}

// balanceChecker finds the holders whose movements in one ledger are not known to add up to the changes of their balances.
type balanceChecker struct {
	protocolVersion uint32
	balances        map[balanceKey]balanceSummary
	// restoredHolders has the contracts with a restored balance, whose previous value is not in the meta.
	restoredHolders []movement.Address
}

func (c *balanceChecker) startLedger(protocolVersion uint32) {
	c.protocolVersion, c.restoredHolders = protocolVersion, nil
	clear(c.balances)
}

// addTransaction takes the transactions of the ledger in their order.
func (c *balanceChecker) addTransaction(transaction *movement.Transaction) {
	if c.balances == nil {
		c.balances = map[balanceKey]balanceSummary{}
	}
	for index := range transaction.Movements {
		current := &transaction.Movements[index]
		if !current.SkipsDebit {
			c.addSide(current.From, current.Asset, -current.Amount)
		}
		if !current.SkipsCredit {
			c.addSide(current.To, current.Asset, current.Amount)
		}
	}
	for index := range transaction.Changes {
		if change := &transaction.Changes[index]; ledgerview.IsBalanceKey(change.Key) {
			c.addChange(change)
		} else if c.mayRestoreOutdatedBalance(change) {
			c.restoredHolders = append(c.restoredHolders, movement.NewContractAddress(*ledgerview.GetBalanceHolder(change.Key)))
		}
	}
}

func (c *balanceChecker) addSide(holder movement.Address, asset ledgerview.Asset, stroops int64) {
	if holder.IsAccount(holder.Key) && hasBalance(holder, asset) {
		summary := c.balances[balanceKey{holder.Key, asset}]
		summary.movedStroops += stroops
		c.balances[balanceKey{holder.Key, asset}] = summary
	}
}

func (c *balanceChecker) addChange(change *ledgerview.Change) {
	account, _ := ledgerview.GetOwner(change.Key)
	key, phase := balanceKey{account, ledgerview.GetBalanceAsset(change.Key)}, getPhase(change.Stage)
	summary := c.balances[key]
	if summary.firstPhase == 0 || phase < summary.firstPhase {
		summary.firstPhase, summary.initialStroops = phase, ledgerview.GetBalance(change.Key, change.Before)
		summary.isInitialUnknown = !change.HasPreviousState()
	}
	if phase >= summary.lastPhase {
		summary.lastPhase, summary.finalStroops = phase, ledgerview.GetBalance(change.Key, change.After)
	}
	c.balances[key] = summary
}

func (c *balanceChecker) mayRestoreOutdatedBalance(change *ledgerview.Change) bool {
	if c.protocolVersion != outdatedRestorationProtocol || !change.IsRestoration || !ledgerview.IsContractBalanceKey(change.Key) {
		return false
	}
	_, err := movement.ParseContractBalance(change.After) // A token may store any value under that key.
	return err == nil
}

// listHolders returns the result for the ledger, in ascending order.
func (c *balanceChecker) listHolders() []movement.Address {
	holders := c.restoredHolders
	for key, summary := range c.balances {
		if summary.isInitialUnknown || summary.finalStroops-summary.initialStroops != summary.movedStroops {
			holders = append(holders, movement.NewAccountAddress(key.account))
		}
	}
	slices.SortFunc(holders, func(a, b movement.Address) int { return cmp.Compare(a.String(), b.String()) })
	return slices.Compact(holders)
}

// addAdjustments copies the rows of the type adjustment from the statement of each holder that b.checker has found.
func (b *rowBuilder) addAdjustments(ledger chain.Sequence) error {
	for _, holder := range b.checker.listHolders() {
		records, err := b.readStatement(holder, ledger)
		for index := 0; err == nil && index < len(records); index++ {
			if records[index].Type == string(statement.TypeAdjustment) {
				err = b.insertAdjustment(holder, &records[index])
			}
		}
		if err != nil {
			return fmt.Errorf("read the adjustments of %s: %w", holder, err)
		}
	}
	return nil
}

// insertAdjustment adds record after the rows of its transaction, and numbers it after those of its operation.
func (b *rowBuilder) insertAdjustment(holder movement.Address, record *statement.Record) error {
	index := slices.IndexFunc(b.transactions, func(row TransactionRow) bool { return row.Hash == getValue(record.TransactionHash) })
	units, isNumber := new(big.Rat).SetString(getValue(record.Amount))
	if index < 0 || !isNumber {
		return fmt.Errorf("a row has the transaction %.80q and the amount %.80q, expected one of the ledger and a number",
			getValue(record.TransactionHash), getValue(record.Amount))
	}
	transaction, stroops := &b.transactions[index], units.Mul(units, big.NewRat(amount.One, 1)).Num()
	row := MovementRow{
		TransactionID: transaction.ID, Ledger: transaction.Ledger, ClosedAtMilliseconds: transaction.ClosedAtMilliseconds,
		Type: record.Type, Asset: sanitizeText(getValue(record.Asset)),
	}
	if stroops.Sign() < 0 {
		row.Sender, row.DebitsSender = formatParty(holder), true
	} else {
		row.Recipient, row.CreditsRecipient = formatParty(holder), true
	}
	row.setLargeAmount(stroops.Abs(stroops))
	if record.OperationIndex != nil {
		row.OperationID = new(transaction.ID + int64(*record.OperationIndex) + 1)
	}
	end, number := 0, 1
	for ; end < len(b.movements) && b.movements[end].TransactionID <= row.TransactionID; end++ {
		if b.movements[end].getParentID() == row.getParentID() {
			number++
		}
	}
	row.ID = formatMovementID(row.getParentID(), number)
	b.movements = slices.Insert(b.movements, end, row)
	return nil
}

// addGenesis adds the lumens of ledger 1. The network's ID is the seed of the root account.
func (b *rowBuilder) addGenesis() error {
	root, err := keypair.FromRawSeed(b.networkID)
	if err != nil {
		return err
	}
	b.movements = append(b.movements, MovementRow{
		ID: formatMovementID(b.ledger.ID, 1), TransactionID: b.ledger.ID, Ledger: b.ledger.Sequence,
		ClosedAtMilliseconds: b.ledger.ClosedAtMilliseconds, Type: typeGenesis, Asset: ledgerview.NativeAsset.String(),
		Amount: new(b.ledger.TotalCoins), Recipient: new(root.Address()), CreditsRecipient: true,
	})
	return nil
}

func getValue(text *string) string { return *cmp.Or(text, new("")) }
