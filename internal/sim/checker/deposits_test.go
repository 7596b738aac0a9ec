package checker

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/generator/generatortest"
)

func TestDepositMonitorFindsLostAndRepeatedPayments(t *testing.T) {
	parameters := generatortest.NewPublicParameters(200, 10)
	stream, err := generator.OpenStream(t.Context(), generator.StreamOptions{Chain: parameters})
	if err != nil {
		t.Fatal(err)
	}
	defer stream.Close()
	reference := &Reference{Passphrase: generator.GetPassphrase(parameters)}
	var ledger ledgerRecords
	var ids []int64
	for len(ids) < 3 {
		closed, err := stream.CloseLedger(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		closed.Snapshot.Release()
		ledger = ledgerRecords{closed.Header, closed.Transactions, closed.Results}
		if ids, err = ledger.listClassicPayments(reference.Passphrase, ""); err != nil {
			t.Fatal(err)
		}
	}
	for _, test := range []struct {
		sent     []int64
		expected ViolationKind
	}{{ids[1:], ""}, {ids[2:], ViolationGap}, {ids, ViolationDuplicate}} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			for _, id := range test.sent {
				fmt.Fprintf(writer, "id: %d\ndata: {\"paging_token\":\"%[1]d\",\"type\":\"payment\"}\n\n", id)
			}
			fmt.Fprint(writer, `data: {"paging`)
		}))
		operation := newClients([]string{server.URL}, 0, false)[0].streamPayments(t.Context(), "", ids[0])
		server.Close()
		check := &finalCheck{Options: Options{Reference: reference}, paymentStreams: []*Operation{operation}}
		if validateReply(operation, &check.violations); operation.Defect == nil {
			err = check.checkPaymentStreams(&ledger)
		}
		var actual ViolationKind
		for _, violation := range check.violations.violations {
			actual = violation.Kind
		}
		if actual != test.expected || err != nil {
			t.Errorf("events %v after %d: expected the violation %q, actual %q and error %v", test.sent, ids[0], test.expected, actual, err)
		}
	}
}
