package query_test

import (
	"bufio"
	"compress/gzip"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine"
	"ledgersync/internal/query"
	"ledgersync/internal/sim/lake/laketest"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

// recordedReply is a reply of Horizon itself.
type recordedReply struct {
	Request string
	Status  int
	Body    json.RawMessage
}

func readRecordedReplies(t testing.TB, path string) (replies []recordedReply) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	content, err := gzip.NewReader(bufio.NewReader(file))
	require.NoError(t, err)
	for decoder := json.NewDecoder(content); decoder.More(); {
		var reply recordedReply
		require.NoError(t, decoder.Decode(&reply))
		replies = append(replies, reply)
	}
	return replies
}

var (
	unservedRequestPattern = regexp.MustCompile(
		`^/(accounts\?|accounts$|assets|claimable_balances|liquidity_pools|offers|order_book|paths|trade|effects)|/(effects|trades|offers)(\?|$)`)
	// Horizon ignores the filter of these requests.
	unfilteredRequestPattern = regexp.MustCompile(`^/(accounts//|ledgers/0/)`)
	// instanceFields are those of the root that describe Horizon's build and its stellar-core.
	instanceFields = []string{"horizon_version", "core_latest_ledger", "current_protocol_version", "core_supported_protocol_version"}
)

// describeDifference returns the first place at which two decoded JSON values differ, or "".
func describeDifference(expected, actual any) string {
	expectedObject, _ := expected.(map[string]any)
	if actualObject, _ := actual.(map[string]any); expectedObject != nil && actualObject != nil {
		for _, name := range slices.Concat(slices.Sorted(maps.Keys(expectedObject)), slices.Sorted(maps.Keys(actualObject))) {
			_, isExpected := expectedObject[name]
			if _, isPresent := actualObject[name]; isExpected != isPresent {
				return fmt.Sprintf(".%s: expected in %.900v, actual in %.900v", name, expected, actual)
			} else if !reflect.DeepEqual(expectedObject[name], actualObject[name]) {
				return "." + name + describeDifference(expectedObject[name], actualObject[name])
			}
		}
	}
	expectedList, _ := expected.([]any)
	if actualList, _ := actual.([]any); len(expectedList) > 0 && len(expectedList) == len(actualList) {
		for index := range expectedList {
			if !reflect.DeepEqual(expectedList[index], actualList[index]) {
				return fmt.Sprintf("[%d]%s", index, describeDifference(expectedList[index], actualList[index]))
			}
		}
	}
	if reflect.DeepEqual(expected, actual) {
		return ""
	}
	return fmt.Sprintf(": expected %.600s, actual %.600s", fmt.Sprint(expected), fmt.Sprint(actual))
}

// compareWithHorizon sends the request of recorded as a proxy at horizon.test would. It returns false if the route is not served.
func compareWithHorizon(t *testing.T, client *http.Client, url string, recorded recordedReply, isStream bool) bool {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url+"/horizon"+recorded.Request, nil)
	require.NoError(t, err)
	request.Host = "horizon.test"
	request.Header.Set("X-Forwarded-Uri", recorded.Request)
	if isStream {
		request.Header.Set("Accept", "text/event-stream")
	}
	response, err := client.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	switch {
	case unservedRequestPattern.MatchString(recorded.Request):
		if response.StatusCode != http.StatusNotImplemented {
			t.Errorf("%s: expected status 501, actual %d", recorded.Request, response.StatusCode)
		}
		return false
	case unfilteredRequestPattern.MatchString(recorded.Request):
		if response.StatusCode != http.StatusNotFound && response.StatusCode != http.StatusBadRequest {
			t.Errorf("%s: expected a refusal, actual status %d", recorded.Request, response.StatusCode)
		}
		return false
	case response.StatusCode != recorded.Status:
		t.Errorf("%s: expected status %d, actual %d: %.300s", recorded.Request, recorded.Status, response.StatusCode, content)
		return true
	}
	// Most replies are equal byte for byte, which is much cheaper to check.
	if strings.ReplaceAll(strings.TrimSpace(string(content)), `\u0026`, "&") == string(recorded.Body) {
		return true
	}
	var expected, actual any = nil, string(content)
	require.NoError(t, json.Unmarshal(recorded.Body, &expected))
	if _, isText := expected.(string); !isText {
		require.NoError(t, json.Unmarshal(content, &actual))
	}
	if recorded.Request == "/" {
		for _, name := range instanceFields {
			expected.(map[string]any)[name] = actual.(map[string]any)[name]
		}
	}
	if difference := describeDifference(expected, actual); difference != "" {
		t.Errorf("%s: body%s", recorded.Request, difference)
	}
	return true
}

func TestRepliesEqualThoseOfHorizon(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(testutil.GetReferenceDirectory(t), "horizon-replies")
	parameters, err := scenario.ReadFile(filepath.Join(directory, "scenario.json"))
	require.NoError(t, err)
	source := generateChainFrom(t, parameters.Chain)
	const expectedHash = "0d94f6e8a6c0dec6e66c95142aad9a0582eb0d863d5950202433d39c75e4bf46"
	if actual := source.GetLedger(1023).Hash.String(); actual != expectedHash {
		t.Fatalf("hash of ledger 1023: expected %s, which Horizon ingested, actual %s", expectedHash, actual)
	}
	url := getClusterURL(t, source, 1023, clusterShape{3, 1})
	paths, err := filepath.Glob(filepath.Join(directory, "*.jsonl.gz"))
	require.NoError(t, err)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			client, comparedCount := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}, 0
			for _, recorded := range readRecordedReplies(t, path) {
				if compareWithHorizon(t, client, url, recorded, strings.HasSuffix(path, "streams.jsonl.gz")) {
					comparedCount++
				}
			}
			t.Logf("compared %d replies", comparedCount)
		})
	}
}

// recordedLedgerBackend has single ledgers of the public network, with their own sequence numbers.
type recordedLedgerBackend struct {
	query.Backend
	ledgers map[chain.Sequence]*reader.Ledger
}

func (recordedLedgerBackend) GetIdentity() (protocol.Identity, error) {
	return protocol.Identity{Engine: engine.NameReplay, Passphrase: network.PublicNetworkPassphrase}, nil
}

func (recordedLedgerBackend) GetReportedLedger() chain.Sequence { return math.MaxInt32 }

func (recordedLedgerBackend) GetContentGeneration() uint64 { return 0 }

func (recordedLedgerBackend) GetLargestLedgerBytes() int64 { return 1 << 20 }

func (b recordedLedgerBackend) ReadLedger(_ context.Context, sequence chain.Sequence) (*reader.Ledger, error) {
	if b.ledgers[sequence] == nil {
		return nil, fmt.Errorf("ledger %d was not recorded", sequence)
	}
	return b.ledgers[sequence], nil
}

func TestRepliesForPublicLedgersEqualThoseOfHorizon(t *testing.T) {
	t.Parallel()
	backend := recordedLedgerBackend{ledgers: map[chain.Sequence]*reader.Ledger{}}
	for _, recorded := range laketest.ReadChains(t, "ledger-close-meta/pubnet-protocol-[23]?.xdr.zst") {
		for _, ledger := range recorded.Ledgers {
			header, err := archive.ParseHeader(ledger.Header)
			require.NoError(t, err)
			backend.ledgers[ledger.Sequence] = &reader.Ledger{Ledger: ledger, Summary: segment.Summary{CloseTime: header.CloseTime}}
		}
	}
	server := httptest.NewServer(query.NewHandler(backend, query.Options{}))
	defer server.Close()
	comparedCount, path := 0, filepath.Join(testutil.GetReferenceDirectory(t), "horizon-replies-public", "by-ledger.jsonl.gz")
	for _, recorded := range readRecordedReplies(t, path) {
		if compareWithHorizon(t, server.Client(), server.URL, recorded, false) {
			comparedCount++
		}
	}
	t.Logf("compared %d replies", comparedCount)
}
