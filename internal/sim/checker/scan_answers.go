package checker

import (
	"cmp"
	"maps"
	"math/big"
	"slices"
	"strings"

	"ledgersync/internal/stellar/chain"
)

// holderKinds names the parts of a supply by the first letter of a holder's address.
var holderKinds = map[byte]string{'G': "trust_lines", 'C': "contracts", 'L': "liquidity_pools", 'B': "claimable_balances"}

// chainScan derives the expected pages and reports from every ledger up to the final watermark.
type chainScan struct {
	ledgerScanner
	// ledgers is indexed by sequence. Each checkpointCheck sets its own elements.
	ledgers []*scannedLedger

	// indexLedgers sets the remaining fields. The lists are in the order of execution.
	records                       map[RecordList][]Record
	writesByHolder, writesByAsset map[string][]sequencedWrite
	// assetsByContract has the assets that an entry or an event names. The entry of a contract's balance names none.
	assetsByContract map[string]string
}

type sequencedWrite struct {
	*balanceWrite
	ledger chain.Sequence
}

// newChainScan returns nil if no reply of history needs it.
func newChainScan(history []*Operation, passphrase string, watermark chain.Sequence) *chainScan {
	isRequested := map[string]bool{}
	for _, operation := range history {
		switch {
		case operation.Page != nil:
			isRequested[operation.Page.Account] = true
		case operation.Report != nil:
			isRequested[operation.Report.Subject] = true
		case operation.AbsentAccount != "":
			isRequested[operation.AbsentAccount] = true
		}
	}
	if len(isRequested) == 0 {
		return nil
	}
	return &chainScan{ledgerScanner: ledgerScanner{passphrase, isRequested}, ledgers: make([]*scannedLedger, watermark+1)}
}

// indexLedgers reports false if a ledger is missing, which is a violation by itself.
func (s *chainScan) indexLedgers() bool {
	s.records, s.assetsByContract = map[RecordList][]Record{}, map[string]string{}
	s.writesByHolder, s.writesByAsset = map[string][]sequencedWrite{}, map[string][]sequencedWrite{}
	for sequence := firstClosedLedger; int(sequence) < len(s.ledgers); sequence++ {
		ledger := s.ledgers[sequence]
		if ledger == nil {
			return false
		}
		for _, asset := range ledger.movedAssets {
			s.assetsByContract[computeAssetContract(asset, s.passphrase)] = asset
		}
		for list, records := range ledger.records {
			s.records[list] = append(s.records[list], records...)
		}
		for index := range ledger.writes {
			write := sequencedWrite{&ledger.writes[index], sequence}
			if write.isPrevious && len(s.writesByHolder[write.holder]) > 0 {
				continue
			} else if write.isPrevious { // Only the root account has a state without an earlier creation.
				write.ledger = 1
			}
			s.writesByHolder[write.holder] = append(s.writesByHolder[write.holder], write)
			s.writesByAsset[write.asset] = append(s.writesByAsset[write.asset], write)
		}
	}
	for asset := range s.writesByAsset {
		s.assetsByContract[computeAssetContract(asset, s.passphrase)] = asset
	}
	return true
}

// checkAnswers compares each page and report of history with the scan.
func (s *chainScan) checkAnswers(history []*Operation, violations *violationList) {
	if !s.indexLedgers() {
		return
	}
	for _, operation := range history {
		switch {
		case operation.Defect != nil, int(operation.AtLeast) >= len(s.ledgers): // CheckHistory reports both.
		case operation.Page != nil:
			checkPage(operation, s.records[operation.Page.RecordList], violations)
		case operation.AbsentAccount != "":
			operation.AtMost = min(operation.AtMost, s.findLastAbsence(operation.AbsentAccount))
		case operation.Report != nil:
			if differences := s.deriveReport(*operation.Report).listDifferences(operation.Report); len(differences) > 0 {
				violations.add(ViolationWrongReport, "%s: as of ledger %d: %s", operation, operation.Report.Last, strings.Join(differences, "; "))
			}
		}
	}
}

// findLastAbsence returns the last ledger after which an account did not exist, or unbounded if it does not exist in the end.
func (s *chainScan) findLastAbsence(address string) chain.Sequence {
	last := unbounded
	for _, write := range s.writesByHolder[address] {
		switch {
		case write.asset != nativeAsset:
		case write.balance == nil:
			last = unbounded
		default:
			last = min(last, write.ledger-1)
		}
	}
	return last
}

// deriveReport returns report with the expected rows.
func (s *chainScan) deriveReport(report Report) *Report {
	report.Rows = nil
	switch subject := report.Subject; {
	case report.Kind == kindStatement:
		s.addStatement(&report)
	case report.Kind == kindHorizonAccount:
		report.Rows = findBalances(s.writesByHolder[subject], report.Last, getWrittenAsset)
	case report.Kind == kindSupply:
		for holder, balance := range s.findHolders(subject, report.Last) {
			report.addSupply(holderKinds[holder[0]], balance, 1)
			report.addSupply("total", balance, 1)
		}
	case report.Kind == kindHolders && strings.Contains(subject, ":"):
		report.Rows = s.findHolders(subject, report.Last)
	case report.Kind == kindHolders && s.isAssetContract(subject, report.Last): // The default kinds are contracts and trust lines.
		report.Rows = findBalances(s.writesByAsset[subject], report.Last, getWrittenHolder)
		for holder, balance := range findBalances(s.writesByAsset[s.assetsByContract[subject]], report.Last, getWrittenHolder) {
			if holder[0] == 'G' {
				report.addRow(holder, balance)
			}
		}
	default:
		s.addTokenSums(&report)
	}
	return &report
}

// isAssetContract reports whether contract is that of an asset, and was deployed by the ledger last.
func (s *chainScan) isAssetContract(contract string, last chain.Sequence) bool {
	return slices.ContainsFunc(s.ledgers[:last+1], func(ledger *scannedLedger) bool {
		return ledger != nil && slices.Contains(ledger.deployedAssetContracts, contract)
	})
}

func getWrittenAsset(write *balanceWrite) string  { return write.asset }
func getWrittenHolder(write *balanceWrite) string { return write.holder }

// findBalances returns the balances that exist after the ledger last, by the name that getName gives their writes.
func findBalances(writes []sequencedWrite, last chain.Sequence, getName func(*balanceWrite) string) map[string]*big.Int {
	balances := map[string]*big.Int{}
	for _, write := range writes {
		switch name := getName(write.balanceWrite); {
		case write.ledger > last:
		case write.balance == nil:
			delete(balances, name)
		default:
			balances[name] = write.balance
		}
	}
	return balances
}

// findHolders returns the balances of an issued asset after the ledger last, by holder.
func (s *chainScan) findHolders(asset string, last chain.Sequence) map[string]*big.Int {
	balances := findBalances(s.writesByAsset[asset], last, getWrittenHolder)
	maps.Copy(balances, findBalances(s.writesByAsset[computeAssetContract(asset, s.passphrase)], last, getWrittenHolder))
	return balances
}

// addStatement adds an account's balances at both ends of the range, and the net change of each by each operation and by each fee.
func (s *chainScan) addStatement(report *Report) {
	writes, zero := s.writesByHolder[report.Subject], new(big.Int)
	balances := findBalances(writes, report.First-1, getWrittenAsset)
	for asset, balance := range balances {
		report.addNetRow(openingBalance+" of "+asset, balance)
	}
	for _, write := range writes {
		if write.ledger >= report.First && write.ledger <= report.Last {
			balance := cmp.Or(write.balance, zero)
			name := formatMovementName(write.ledger, write.transactionHash, write.operationIndex, write.asset)
			report.addNetRow(name, new(big.Int).Sub(balance, cmp.Or(balances[write.asset], zero)))
			balances[write.asset] = balance
		}
	}
	for asset, balance := range balances {
		report.addNetRow(closingBalance+" of "+asset, balance)
	}
}

// addTokenSums adds the holders of a token, or the tokens of a holder.
func (s *chainScan) addTokenSums(report *Report) {
	for sequence := firstClosedLedger; sequence <= report.Last; sequence++ {
		for _, change := range s.ledgers[sequence].tokenChanges {
			if report.Kind == kindHolders && change.token == report.Subject {
				report.addNetRow(change.holder, change.amount)
			} else if report.Kind == kindTokens && change.holder == report.Subject {
				report.addNetRow(change.token, change.amount)
			}
		}
	}
}
