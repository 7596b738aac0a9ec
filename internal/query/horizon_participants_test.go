package query_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/strkey"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/query/horizon"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/stellar/ledgerview"
)

var accountPattern = regexp.MustCompile(`\bG[A-D][A-Z2-7]{54}\b`)

// A stream takes a new ledger's records from the whole ledger, and a page takes them through the index from parts of ledgers.
// A monitor switches between the two, so they must agree.
func TestPagesOfAccountsEqualTheirStreamsUpToProtocol30(t *testing.T) {
	t.Parallel()
	const last = 255
	parameters := generatortest.NewContractParameters(last, 6)
	parameters.Accounts = 40
	source := generateChainFrom(t, parameters)
	var ledgers []*horizon.Ledger
	for index := range source.Ledgers {
		stored := &source.Ledgers[index]
		if ledgermeta.MayNeedConversion(stored.Meta) || stored.Meta[3] > 0 {
			canonical, err := ledgermeta.Canonicalize(stored.Meta)
			require.NoError(t, err)
			stored.Meta, stored.Method = canonical.Meta, chain.MethodTrustedMeta
		}
		transactions, err := ledgerview.GetTransactions(stored, source.NetworkID)
		require.NoError(t, err)
		closeTime := source.getCloseTime(t, stored.Sequence)
		content := horizon.LedgerContent{Sequence: stored.Sequence, CloseTime: closeTime, Transactions: transactions}
		ledgers = append(ledgers, horizon.NewLedger(content, source.NetworkID))
		require.NoError(t, ledgers[index].IndexAccounts())
	}
	node, addresses, typeCounts := startNode(t, nodeOptions{source: source, watermark: last}), map[string]bool{}, map[string]int{}
	for _, record := range node.listHorizonRecords("/horizon/operations?limit=200&include_failed=true") {
		var operation struct{ Type string }
		require.NoError(t, json.Unmarshal(record, &operation))
		typeCounts[operation.Type]++
		for _, address := range accountPattern.FindAllString(string(record), -1) {
			addresses[address] = true
		}
	}
	if typeCounts["invoke_host_function"] < 100 {
		t.Fatalf("expected at least 100 contract calls, actual %v", typeCounts)
	}
	paths := map[horizon.Collection]string{
		horizon.Transactions: "transactions", horizon.Operations: "operations", horizon.Payments: "payments",
	}
	for addressIndex, address := range slices.Sorted(maps.Keys(addresses)) {
		key, err := strkey.Decode(strkey.VersionByteAccountID, address)
		require.NoError(t, err)
		for collection, path := range paths {
			selection := horizon.NewSelection(collection)
			selection.Account, selection.IncludesFailed = (*[32]byte)(key), addressIndex%2 == 0
			var expected []json.RawMessage
			for _, ledger := range ledgers {
				for record, err := range ledger.ListRecords(selection) {
					require.NoError(t, err)
					expected = append(expected, record.AppendJSON(nil, horizon.BaseURL(node.url+"/horizon")))
				}
			}
			path = fmt.Sprintf("/horizon/accounts/%s/%s?limit=200&include_failed=%t", address, path, selection.IncludesFailed)
			if len(expected) == 0 {
				continue
			}
			actual := node.listHorizonRecords(path)
			if !slices.EqualFunc(expected, actual, func(a, b json.RawMessage) bool { return string(a) == string(b) }) {
				t.Errorf("%s: expected %d records, actual %d or other ones", path, len(expected), len(actual))
			}
		}
	}
}
