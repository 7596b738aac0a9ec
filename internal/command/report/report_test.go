package report

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strconv"
	"testing"

	"ledgersync/internal/wire/nodeclient"
)

func TestBatchesShrinkUntilTheNodeAnswersInTime(t *testing.T) {
	const rowCount, maxAnsweredRows = 50, 3
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body struct{ Accounts []string }
		_ = json.NewDecoder(request.Body).Decode(&body) // a request for holders has none
		limit, _ := strconv.Atoi(request.FormValue("limit"))
		offset, _ := strconv.Atoi(request.FormValue("cursor"))
		if limit+len(body.Accounts) > maxAnsweredRows {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		reply := map[string]any{
			"accounts": make([]struct{}, len(body.Accounts)), "holders": make([]struct{}, min(limit, rowCount-offset)),
			"other_holders": []struct{}{}, "notes": []string{},
		}
		if offset+limit < rowCount {
			reply["next_cursor"] = fmt.Sprint(offset + limit)
		}
		_ = json.NewEncoder(writer).Encode(reply)
	}))
	defer server.Close()
	client, err := nodeclient.New(server.URL, "")
	if err != nil {
		t.Fatal(err)
	}
	client.RetryTimeout = 0
	var balances, holders bytes.Buffer
	_, err = WriteBalances(t.Context(), client, make([]string, rowCount), false, url.Values{}, &balances)
	if err != nil || bytes.Count(balances.Bytes(), []byte("\n")) != 1+rowCount {
		t.Errorf("balances: expected %d rows, actual %q, error %v", rowCount, balances.String(), err)
	}
	_, err = WriteHolders(t.Context(), client, "asset", url.Values{}, &holders)
	if err != nil || bytes.Count(holders.Bytes(), []byte("\n")) != 1+rowCount {
		t.Errorf("holders: expected %d rows, actual %q, error %v", rowCount, holders.String(), err)
	}
}
