package checker

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func encodeLedgerReply(t testing.TB) []byte {
	body, err := json.Marshal(ledgerReply{Sequence: 7, Header: []byte("header"), Transactions: []byte("set"), Results: []byte("results"), Meta: bytes.Repeat([]byte("meta"), 25)})
	if err != nil {
		t.Fatal(err)
	}
	return body
}

// requireSameAsUnmarshal decodes into actual, which may hold an earlier reply.
func requireSameAsUnmarshal(t *testing.T, actual *ledgerReply, body []byte) {
	t.Helper()
	var expected ledgerReply
	expectedError, actualError := json.Unmarshal(body, &expected), actual.decode(body)
	expected.fields = actual.fields
	if (expectedError == nil) != (actualError == nil) || expectedError == nil && !reflect.DeepEqual(expected, *actual) {
		t.Fatalf("%q: expected %+v and error %v, actual %+v and error %v", body, expected, expectedError, *actual, actualError)
	}
}

func TestLedgerReplyDecodesEveryChangedByteAsUnmarshalDoes(t *testing.T) {
	body, reply := encodeLedgerReply(t), &ledgerReply{}
	if err := reply.decode(body); err != nil || len(reply.fields.values) != 4 {
		t.Fatalf("expected 4 fields of %s to bypass encoding/json, actual %d, error %v", body, len(reply.fields.values), err)
	}
	for index := bytes.Index(body, []byte(`"header_xdr"`)); index < len(body); index++ {
		for value := range 256 {
			requireSameAsUnmarshal(t, reply, slices.Replace(bytes.Clone(body), index, index+1, byte(value)))
		}
		for _, inserted := range []string{"\n", "\r\n\r\n", " ", "===="} {
			requireSameAsUnmarshal(t, reply, slices.Insert(bytes.Clone(body), index, []byte(inserted)...))
		}
		requireSameAsUnmarshal(t, reply, body[:index])
	}
}

func FuzzLedgerReplyDecodesAsUnmarshalDoes(f *testing.F) {
	body := string(encodeLedgerReply(f))
	for _, seed := range []string{
		body, `{"nested":` + body + `}`, `{"meta_xdr":null}`, `{"transactions_xdr":"","results_xdr":"","meta_xdr":""}`,
		strings.TrimSuffix(body, "}") + `,"meta_xdr":"AAAA"}`, strings.TrimSuffix(body, "}") + `,"META_XDR":null}`, strings.Replace(body, `"bWV0`, `"\u0062WV0`, 1),
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, body []byte) { requireSameAsUnmarshal(t, &ledgerReply{}, body) })
}
