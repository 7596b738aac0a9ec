package checker

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/toid"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
)

func TestHorizonPageIsComparedWithTheScan(t *testing.T) {
	getID := func(ledger int32) int64 { return toid.New(ledger, 1, 1).ToInt64() }
	var all []Record
	for _, ledger := range []int32{10, 20, 30, 40} {
		all = append(all, newRecord(getID(ledger), recordFields{TransactionHash: "ab"}))
	}
	ascending, descending := Page{Cursor: getID(10), Limit: 2}, Page{IsDescending: true, Limit: 2}
	fromCursor := Page{IsDescending: true, Cursor: getID(30), Limit: 3}
	for name, test := range map[string]struct {
		page        Page
		ledgers     []int32
		hash        string
		endsHistory bool
		atMost      chain.Sequence
		violation   ViolationKind
	}{
		"full":                     {ascending, []int32{20, 30}, "ab", false, unbounded, ""},
		"short":                    {ascending, []int32{20}, "ab", true, 29, ""},
		"empty":                    {ascending, nil, "ab", true, 19, ""},
		"skips a record":           {ascending, []int32{20, 40}, "ab", false, unbounded, ViolationGap},
		"repeats the cursor":       {ascending, []int32{10, 20}, "ab", false, unbounded, ViolationGap},
		"exceeds the limit":        {ascending, []int32{20, 30, 40}, "ab", false, unbounded, ViolationGap},
		"wrong field":              {ascending, []int32{20, 30}, "cd", false, unbounded, ViolationWrongBytes},
		"newest":                   {descending, []int32{40, 30}, "ab", true, unbounded, ""},
		"lacks the newest":         {descending, []int32{30, 20}, "ab", true, 39, ""},
		"lacks an older one":       {descending, []int32{40}, "ab", true, unbounded, ViolationGap},
		"descends from the cursor": {fromCursor, []int32{20, 10}, "ab", false, unbounded, ""},
		"skips below the cursor":   {fromCursor, []int32{10}, "ab", false, unbounded, ViolationGap},
	} {
		var records []string
		for _, ledger := range test.ledgers {
			records = append(records, fmt.Sprintf(`{"paging_token": "%d", "transaction_hash": %q}`, getID(ledger), test.hash))
		}
		operation := newFixedClient(`{"_embedded": {"records": [`+strings.Join(records, ",")+`]}}`).getHorizonPage(t.Context(), test.page)
		var violations violationList
		checkPage(operation, all, &violations)
		var actual ViolationKind
		for _, violation := range violations.violations {
			actual += violation.Kind
		}
		require.Equal(t, test.violation, actual, name)
		require.Equal(t, test.endsHistory, operation.EndsHistory, name)
		require.Equal(t, test.atMost, operation.AtMost, name)
	}
}
