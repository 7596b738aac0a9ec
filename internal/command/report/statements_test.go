package report_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stellar/go-stellar-sdk/keypair"

	"ledgersync/internal/command/report"
	"ledgersync/internal/wire/nodeclient"
)

func TestStatementsKeepTheirOrderAndEndAtOneLedger(t *testing.T) {
	const pageCount = 5
	var accounts, expected []string
	for index := range 30 {
		accounts = append(accounts, keypair.Root(strconv.Itoa(index)).Address())
		for page := range pageCount {
			expected = append(expected, fmt.Sprintf("%s,%d,,,,to_101,,,,,,,", accounts[index], page))
		}
	}
	var watermark atomic.Int32
	var failsLastPage atomic.Bool
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		page, _ := strconv.Atoi(request.FormValue("cursor"))
		nextCursor := fmt.Sprintf(`"%d"`, page+1)
		if page == pageCount-1 {
			nextCursor = "null"
		}
		if page == pageCount-1 && failsLastPage.Load() {
			writer.WriteHeader(http.StatusNotFound) // as from a proxy, without the node's code
		}
		fmt.Fprintf(writer, `{"ledger":%d,"movements":[{"ledger":%d,"type":"to_%s"}],"next_cursor":%s}`,
			100+watermark.Add(1), page, request.FormValue("to"), nextCursor)
	}))
	defer node.Close()
	client, err := nodeclient.New(node.URL, "")
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	var output strings.Builder
	err = report.WriteStatements(t.Context(), client, accounts, url.Values{}, &output, func(*report.AccountStatement) {})
	if _, actual, _ := strings.Cut(output.String(), "\r\n"); err != nil || actual != strings.Join(expected, "\r\n")+"\r\n" {
		t.Errorf("expected %d rows such as %s, actual %.500s and error %v", len(expected), expected[0], actual, err)
	}
	failsLastPage.Store(true)
	err = report.WriteStatements(t.Context(), client, accounts, url.Values{}, &output, func(*report.AccountStatement) {})
	if err == nil || !strings.Contains(err.Error(), "statement of "+accounts[0]) {
		t.Errorf("expected an error that names %s, actual %v", accounts[0], err)
	}
}
