package checker

import (
	"fmt"
	"math/big"
	"slices"
	"strings"

	"github.com/stellar/go-stellar-sdk/amount"
	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/strkey"
	"github.com/stellar/go-stellar-sdk/toid"
	"github.com/stellar/go-stellar-sdk/xdr"
)

// This file reduces each ledger's meta to what pages and reports depend on. It uses only the SDK's types, and no index.

// balanceWrite is a balance as an entry of the meta states it.
type balanceWrite struct {
	// asset is as in a statement. For a contract's balance it is the address of the asset's contract.
	holder, asset string
	balance       *big.Int // nil after a removal
	// isPrevious is true for the state before a change.
	isPrevious      bool
	transactionHash string
	operationIndex  int // -1 outside an operation
}

// tokenChange is one side of an event of a SEP-41 token.
type tokenChange struct {
	holder, token string
	amount        *big.Int
}

// scannedLedger has the parts of one ledger, each in the order of execution.
type scannedLedger struct {
	records      map[RecordList][]Record
	writes       []balanceWrite
	tokenChanges []tokenChange
	// deployedAssetContracts has the contracts of assets whose instance the ledger creates.
	deployedAssetContracts []string
	// movedAssets has the assets whose contract has an event in the ledger.
	movedAssets []string
}

// ledgerScanner is read-only, so ledgers can be scanned concurrently.
type ledgerScanner struct {
	passphrase string
	// isRequested has the accounts whose payments and lumens are kept.
	isRequested map[string]bool
}

// scanLedger takes an encoded LedgerCloseMeta.
func (s *ledgerScanner) scanLedger(encoded []byte) (*scannedLedger, error) {
	var meta xdr.LedgerCloseMeta
	if _, err := xdr.NewBytesDecoder().DecodeBytes(&meta, encoded); err != nil {
		return nil, err
	}
	envelopes := map[xdr.Hash]*xdr.TransactionEnvelope{}
	for _, envelope := range meta.TransactionEnvelopes() {
		hash, err := network.HashTransactionInEnvelope(envelope, s.passphrase)
		if err != nil {
			return nil, err
		}
		envelopes[hash] = &envelope
	}
	ledger, sequence := &scannedLedger{records: map[RecordList][]Record{}}, int32(meta.LedgerSequence())
	ledger.addRecord(collectionLedgers, "", newRecord(toid.New(sequence, 0, 0).ToInt64(), recordFields{Hash: meta.LedgerHash().HexString()}))
	hashes := make([]string, meta.CountTransactions())
	for index := range hashes {
		hashes[index] = meta.TransactionHash(index).HexString()
		s.addChanges(ledger, meta.FeeProcessing(index), hashes[index], -1)
	}
	for index, hash := range hashes {
		envelope := envelopes[meta.TransactionHash(index)]
		if envelope == nil {
			return nil, fmt.Errorf("transaction %s has a result and no envelope", hash)
		}
		applied := meta.TxApplyProcessing(index)
		before, after, events := splitTransactionMeta(applied)
		s.addChanges(ledger, before, hash, -1)
		for operationIndex, changes := range listOperationChanges(applied) {
			s.addChanges(ledger, changes, hash, operationIndex)
		}
		s.addChanges(ledger, after, hash, -1)
		s.addTransaction(ledger, &scannedTransaction{
			id: toid.New(sequence, int32(index+1), 0).ToInt64(), hash: hash, envelope: envelope,
			isSuccessful: meta.TransactionResultPair(index).Successful(), assetHolders: s.addEvents(ledger, events),
		})
	}
	if meta.V2 != nil {
		for index, processing := range meta.V2.TxProcessing {
			s.addChanges(ledger, processing.PostTxApplyFeeProcessing, hashes[index], -1)
		}
	}
	return ledger, nil
}

// splitTransactionMeta returns the changes before and after the operations, and the events of a contract call.
func splitTransactionMeta(meta xdr.TransactionMeta) (before, after xdr.LedgerEntryChanges, events []xdr.ContractEvent) {
	switch {
	case meta.V2 != nil:
		return meta.V2.TxChangesBefore, meta.V2.TxChangesAfter, nil
	case meta.V3 != nil:
		if meta.V3.SorobanMeta != nil {
			events = meta.V3.SorobanMeta.Events
		}
		return meta.V3.TxChangesBefore, meta.V3.TxChangesAfter, events
	case meta.V4 != nil:
		for _, operation := range meta.V4.Operations {
			events = append(events, operation.Events...)
		}
		return meta.V4.TxChangesBefore, meta.V4.TxChangesAfter, events
	}
	return nil, nil, nil
}

func (l *scannedLedger) addRecord(collection, account string, record Record) {
	list := RecordList{collection, account}
	l.records[list] = append(l.records[list], record)
}

type scannedTransaction struct {
	id           int64
	hash         string
	envelope     *xdr.TransactionEnvelope
	isSuccessful bool
	// assetHolders has the addresses between which the events of a contract call move an asset.
	assetHolders []string
}

func (s *ledgerScanner) addTransaction(ledger *scannedLedger, transaction *scannedTransaction) {
	ledger.addRecord(collectionTransactions, "", newRecord(transaction.id, recordFields{Hash: transaction.hash}))
	for index, operation := range transaction.envelope.Operations() {
		fields := recordFields{TransactionHash: transaction.hash}
		parties := listPaymentParties(transaction.envelope, &operation)
		if payment := operation.Body.PaymentOp; payment != nil {
			fields.Type, fields.From, fields.To, fields.Amount = "payment", parties[0], parties[1], amount.String(payment.Amount)
		}
		if operation.Body.InvokeHostFunctionOp != nil && len(transaction.assetHolders) > 0 {
			parties = append(listCallParties(transaction.envelope, &operation), transaction.assetHolders...)
		}
		record := newRecord(transaction.id+int64(index)+1, fields)
		ledger.addRecord(collectionOperations, "", record)
		if !transaction.isSuccessful || len(parties) == 0 {
			continue
		}
		ledger.addRecord(collectionPayments, "", record)
		slices.Sort(parties)
		for _, address := range slices.Compact(parties) {
			if s.isRequested[address] {
				ledger.addRecord(collectionPayments, address, record)
			}
		}
	}
}

// listCallParties returns the source of a contract call, and the owners of the accounts and trust lines that it may write.
func listCallParties(envelope *xdr.TransactionEnvelope, operation *xdr.Operation) []string {
	parties := []string{getOperationSource(envelope, operation)}
	body := envelope.V1
	if envelope.FeeBump != nil {
		body = envelope.FeeBump.Tx.InnerTx.V1
	}
	for _, key := range body.Tx.Ext.MustSorobanData().Resources.Footprint.ReadWrite {
		if key.Account != nil {
			parties = append(parties, key.Account.AccountId.Address())
		} else if key.TrustLine != nil {
			parties = append(parties, key.TrustLine.AccountId.Address())
		}
	}
	return parties
}

// addChanges relies on the STATE entry that precedes each removal.
func (s *ledgerScanner) addChanges(ledger *scannedLedger, changes xdr.LedgerEntryChanges, transactionHash string, operationIndex int) {
	var writes []balanceWrite
	for _, change := range changes {
		if entry, isPresent := change.GetLedgerEntry(); isPresent {
			writes = listBalances(&entry.Data)
			if data := entry.Data.ContractData; change.Created != nil && isAssetInstance(data) {
				ledger.deployedAssetContracts = append(ledger.deployedAssetContracts, formatHolder(xdr.ScVal{Address: &data.Contract}))
			}
		}
		for _, write := range writes {
			write.isPrevious, write.transactionHash, write.operationIndex = change.State != nil, transactionHash, operationIndex
			if change.Removed != nil {
				write.balance = nil
			}
			if write.asset != nativeAsset || s.isRequested[write.holder] {
				ledger.writes = append(ledger.writes, write)
			}
		}
	}
}

// isAssetInstance accepts a nil data.
func isAssetInstance(data *xdr.ContractDataEntry) bool {
	if data == nil || data.Val.Instance == nil {
		return false
	}
	return data.Val.Instance.Executable.Type == xdr.ContractExecutableTypeContractExecutableStellarAsset
}

func formatAsset(asset xdr.Asset) string {
	if asset.IsNative() {
		return nativeAsset
	}
	return asset.StringCanonical()
}

// listBalances returns what an entry holds.
func listBalances(entry *xdr.LedgerEntryData) []balanceWrite {
	newWrite := func(holder, asset string, balance xdr.Int64) balanceWrite {
		return balanceWrite{holder: holder, asset: asset, balance: big.NewInt(int64(balance))}
	}
	switch entry.Type {
	case xdr.LedgerEntryTypeAccount:
		return []balanceWrite{newWrite(entry.Account.AccountId.Address(), nativeAsset, entry.Account.Balance)}
	case xdr.LedgerEntryTypeTrustline:
		line := entry.TrustLine
		if pool := line.Asset.LiquidityPoolId; pool != nil {
			return []balanceWrite{newWrite(line.AccountId.Address(), strkey.MustEncode(strkey.VersionByteLiquidityPool, pool[:]), line.Balance)}
		}
		return []balanceWrite{newWrite(line.AccountId.Address(), formatAsset(line.Asset.ToAsset()), line.Balance)}
	case xdr.LedgerEntryTypeLiquidityPool:
		holder, pool := strkey.MustEncode(strkey.VersionByteLiquidityPool, entry.LiquidityPool.LiquidityPoolId[:]), entry.LiquidityPool.Body
		return []balanceWrite{
			newWrite(holder, formatAsset(pool.ConstantProduct.Params.AssetA), pool.ConstantProduct.ReserveA),
			newWrite(holder, formatAsset(pool.ConstantProduct.Params.AssetB), pool.ConstantProduct.ReserveB),
		}
	case xdr.LedgerEntryTypeClaimableBalance:
		claimable := entry.ClaimableBalance
		holder := strkey.MustEncode(strkey.VersionByteClaimableBalance, append([]byte{0}, claimable.BalanceId.V0[:]...))
		return []balanceWrite{newWrite(holder, formatAsset(claimable.Asset), claimable.Amount)}
	case xdr.LedgerEntryTypeContractData: // An asset's contract stores only the balances of contracts.
		key, _ := entry.ContractData.Key.GetVec()
		if key == nil || len(*key) != 2 || getSymbol((*key)[0]) != "Balance" {
			return nil
		}
		holder, contract := formatHolder((*key)[1]), formatHolder(xdr.ScVal{Address: &entry.ContractData.Contract})
		if balance := getAmount(entry.ContractData.Val); balance != nil && strings.HasPrefix(holder, "C") {
			return []balanceWrite{{holder: holder, asset: contract, balance: balance}}
		}
	}
	return nil
}

func getSymbol(value xdr.ScVal) string {
	symbol, _ := value.GetSym()
	return string(symbol)
}

// formatHolder returns the address of the account or the contract in value, without a muxed ID, or "".
func formatHolder(value xdr.ScVal) string {
	switch address := value.Address; {
	case address == nil:
	case address.AccountId != nil:
		return address.AccountId.Address()
	case address.MuxedAccount != nil:
		return strkey.MustEncode(strkey.VersionByteAccountID, address.MuxedAccount.Ed25519[:])
	case address.ContractId != nil:
		return strkey.MustEncode(strkey.VersionByteContract, address.ContractId[:])
	}
	return ""
}

// getAmount returns an i128, or the one that a map has as its amount, or nil.
func getAmount(value xdr.ScVal) *big.Int {
	if fields, _ := value.GetMap(); fields != nil {
		if index := slices.IndexFunc(*fields, func(field xdr.ScMapEntry) bool { return getSymbol(field.Key) == "amount" }); index >= 0 {
			value = (*fields)[index].Val
		}
	}
	if value.I128 == nil {
		return nil
	}
	high := big.NewInt(int64(value.I128.Hi))
	return high.Add(high.Lsh(high, 64), new(big.Int).SetUint64(uint64(value.I128.Lo)))
}

// computeAssetContract returns the address of the contract of an asset in the form CODE:ISSUER or "native", or "" for other text.
func computeAssetContract(name, passphrase string) string {
	asset := xdr.MustNewNativeAsset()
	if name != "native" {
		code, issuer, _ := strings.Cut(name, ":")
		var err error
		if asset, err = xdr.NewCreditAsset(code, issuer); err != nil {
			return ""
		}
	}
	id, err := asset.ContractID(passphrase)
	if err != nil {
		return ""
	}
	return strkey.MustEncode(strkey.VersionByteContract, id[:])
}

// addEvents adds the events that move a token, and returns the holders in those that move an asset.
func (s *ledgerScanner) addEvents(ledger *scannedLedger, events []xdr.ContractEvent) (assetHolders []string) {
	for _, event := range events {
		topics, moved := event.Body.V0.Topics, getAmount(event.Body.V0.Data)
		if event.ContractId == nil || moved == nil || len(topics) < 2 {
			continue
		}
		contract := strkey.MustEncode(strkey.VersionByteContract, event.ContractId[:])
		name, hasName := topics[len(topics)-1].GetStr()
		if hasName {
			topics = topics[:len(topics)-1]
		}
		isAsset := hasName && computeAssetContract(string(name), s.passphrase) == contract
		if isAsset {
			ledger.movedAssets = append(ledger.movedAssets, string(name))
		}
		for _, change := range listEventSides(topics, moved) {
			if change.token = contract; isAsset {
				assetHolders = append(assetHolders, change.holder)
			} else {
				ledger.tokenChanges = append(ledger.tokenChanges, change)
			}
		}
	}
	return assetHolders
}

// listEventSides takes topics that end with the last address. A mint or a clawback may name the administrator before it.
func listEventSides(topics []xdr.ScVal, moved *big.Int) []tokenChange {
	last, debit := formatHolder(topics[len(topics)-1]), new(big.Int).Neg(moved)
	switch name := getSymbol(topics[0]); {
	case name == "transfer" && len(topics) == 3:
		return []tokenChange{{holder: formatHolder(topics[1]), amount: debit}, {holder: last, amount: moved}}
	case name == "mint":
		return []tokenChange{{holder: last, amount: moved}}
	case name == "burn", name == "clawback":
		return []tokenChange{{holder: last, amount: debit}}
	}
	return nil
}
