package checker

import (
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/toid"

	"ledgersync/internal/stellar/chain"
)

// fixedReply is a transport that answers each request with status 200 and itself as the body.
type fixedReply string

func (r fixedReply) RoundTrip(*http.Request) (*http.Response, error) {
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(string(r)))}, nil
}

func newFixedClient(body string) client {
	return client{endpoint: "http://node.invalid", http: &http.Client{Transport: fixedReply(body)}}
}

func listViolationKinds(history ...*Operation) (kinds []ViolationKind) {
	for _, violation := range CheckHistory(history) {
		kinds = append(kinds, violation.Kind)
	}
	return kinds
}

func TestHistoryPageMustListEachTransactionBeforeItsCursor(t *testing.T) {
	listed, omitted := transactionSample{hash: chain.Hash{1}, ledger: 10}, transactionSample{hash: chain.Hash{2}, ledger: 20}
	gap := []ViolationKind{ViolationGap}
	for name, test := range map[string]struct {
		cursor   *toid.ID
		expected []ViolationKind
	}{
		"no cursor":                       {nil, gap},
		"cursor in a later ledger":        {toid.New(21, 1, 1), gap},
		"cursor at the end of its ledger": {toid.New(20, toid.TransactionMask, 1), gap},
		"cursor within its ledger":        {toid.New(20, 1, 1), nil},
		"cursor before its ledger":        {toid.New(19, toid.TransactionMask, 1), nil},
	} {
		body := fmt.Sprintf(`{"transactions":[{"hash":"%s","ledger":%d}]`, listed.hash, listed.ledger)
		if test.cursor != nil {
			body += fmt.Sprintf(`,"next_cursor":"%s"`, test.cursor)
		}
		operation := newFixedClient(body+"}").getLaterHistory(t.Context(), []transactionSample{listed, omitted}, 30)
		if actual := listViolationKinds(operation); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: expected %v, actual %v", name, test.expected, actual)
		}
	}
}

func TestRPCReplyWithoutASyncedLedgerMustNotFollowAWatermark(t *testing.T) {
	c := newFixedClient(`{"jsonrpc":"2.0","id":1,"error":{"code":-32603,"message":"no ledger is synced yet","data":"not_synced"}}`)
	for _, operation := range []*Operation{
		c.callGetHealth(t.Context()),
		c.callGetLatestLedger(t.Context()),
		c.callGetLedgers(t.Context(), 100, 10),
		c.callGetTransactions(t.Context(), 100, 10),
		c.callGetTransaction(t.Context(), transactionSample{ledger: 100}),
	} {
		concurrent := &Operation{Invoked: operation.Invoked - 2, Returned: operation.Returned, AtLeast: 1, AtMost: unbounded}
		if actual := listViolationKinds(concurrent, operation); len(actual) > 0 || !operation.isAnswered() {
			t.Errorf("%s: expected an answer without a violation, actual violations %v", operation, actual)
		}
		earlier := &Operation{Invoked: operation.Invoked - 2, Returned: operation.Invoked - 1, AtLeast: 1, AtMost: unbounded}
		if actual := listViolationKinds(earlier, operation); !slices.Equal(actual, []ViolationKind{ViolationBackwardWatermark}) {
			t.Errorf("%s: expected a backward watermark, actual violations %v", operation, actual)
		}
	}
}

func TestPageOfLedgersMayBeShortOnlyAtItsLimitInBytes(t *testing.T) {
	for metaBytes, expected := range map[int]Outcome{maxPageBytes - 1024: OutcomeInvalid, maxPageBytes: OutcomeOK} {
		c := newFixedClient(fmt.Sprintf(`{"result":{"latestLedger":200,"ledgers":[{"sequence":100,"hash":"%s","metadataXdr":"%s"}]}}`,
			chain.Hash{}, base64.StdEncoding.EncodeToString(make([]byte, metaBytes))))
		if operation := c.callGetLedgers(t.Context(), 100, 10); operation.Outcome != expected {
			t.Errorf("one ledger with %d bytes of meta: expected %s, actual %s", metaBytes, expected, operation.Outcome)
		}
	}
}
