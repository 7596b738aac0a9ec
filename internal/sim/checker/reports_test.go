package checker

import (
	"math/big"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
)

// checkReport returns the violations of one page. In the scan, GA gets 5 stroops of USD:I in ledger 2 and 2 more in ledger 3,
// a claimable balance holds 1 from ledger 2 to ledger 3, and GA gets 9 of the token CT in ledger 3.
func checkReport(t *testing.T, report Report, body string) (kinds []ViolationKind) {
	operation := newReportReader(report, 10).readPage(t.Context(), newFixedClient(body))
	scan := newChainScan([]*Operation{operation}, "passphrase", 3)
	scan.ledgers[2] = &scannedLedger{writes: []balanceWrite{
		{holder: "GA", asset: "USD:I", balance: big.NewInt(5)}, {holder: "BA", asset: "USD:I", balance: big.NewInt(1)},
	}}
	scan.ledgers[3] = &scannedLedger{
		writes: []balanceWrite{
			{holder: "GA", asset: "USD:I", balance: big.NewInt(7), transactionHash: "ab"}, {holder: "BA", asset: "USD:I"},
		},
		tokenChanges: []tokenChange{{"GA", "CT", big.NewInt(9)}},
	}
	var violations violationList
	validateReply(operation, &violations)
	scan.checkAnswers([]*Operation{operation}, &violations)
	for _, violation := range violations.violations {
		kinds = append(kinds, violation.Kind)
	}
	return kinds
}

func TestReportIsComparedWithTheScan(t *testing.T) {
	type edit struct {
		original, replacement string
		expected              ViolationKind
	}
	const holder = `{"account_id": "GA", "balance": "0.0000005"}`
	for _, test := range []struct {
		kind, subject string
		last          chain.Sequence
		body          string
		edits         []edit
	}{
		{kindStatement, "GA", 3, `{"to": 3, "movements": [{"type": "opening_balance", "asset": "USD:I", "balance": "0.0000005"},
			{"ledger": 3, "transaction_hash": "ab", "operation_index": 0, "asset": "USD:I", "amount": "0.0000002", "balance": "0.0000007"},
			{"type": "closing_balance", "asset": "USD:I", "balance": "0.0000007"}]}`, []edit{
			{`"ab"`, `"cd"`, ViolationWrongReport}, {`"operation_index": 0`, `"operation_index": null`, ViolationWrongReport},
			{`"movements"`, `"omitted"`, ViolationWrongReport}, {"0.0000002", "0.0000003", ViolationWrongBytes},
		}},
		{kindHolders, "USD:I", 2, `{"ledger": 2, "holders": [` + holder + `], "other_holders": [{"account_id": "BA", "balance": "0.0000001"}]}`,
			[]edit{
				{"other_holders", "omitted", ViolationWrongReport}, {"0.0000005", "0.0000007", ViolationWrongReport},
				{holder, holder + "," + holder, ViolationDuplicate},
			}},
		{kindSupply, "USD:I", 3, `{"ledger": 3, "supply": {"trust_lines": {"amount": "0.0000007", "entry_count": 1},
			"claimable_balances": {"amount": "0.0000000", "entry_count": 0}, "total": {"amount": "0.0000007", "entry_count": 1}}}`, []edit{
			{`"entry_count": 0`, `"entry_count": 1`, ViolationWrongReport}, {"0.0000007", "0.0000008", ViolationWrongReport},
		}},
		{kindTokens, "GA", 3, `{"ledger": 3, "tokens": [{"contract_id": "CT", "balance": "9"}]}`, []edit{{"9", "8", ViolationWrongReport}}},
		{kindHolders, "CT", 3, `{"ledger": 3, "holders": [{"account_id": "GA", "contract_id": "CT", "balance": "9"}]}`,
			[]edit{{"GA", "GB", ViolationWrongReport}}},
	} {
		report := Report{Kind: test.kind, Subject: test.subject, First: 3, Last: test.last}
		require.Empty(t, checkReport(t, report, test.body), test.body)
		for _, edit := range test.edits {
			body := strings.Replace(test.body, edit.original, edit.replacement, 1)
			require.Equal(t, []ViolationKind{edit.expected}, checkReport(t, report, body), body)
		}
	}
}
