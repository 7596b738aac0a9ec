package main

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"ledgersync/internal/sim/checker"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/stellar/archive"
)

// startProxy serves the node at nodeURL, and lets modify change the replies to paths that start with prefix.
// A nil body becomes a 404.
func startProxy(t *testing.T, nodeURL, prefix string, modify func(body []byte) []byte) string {
	target, err := url.Parse(nodeURL)
	if err != nil {
		t.Fatal(err)
	}
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorHandler = func(writer http.ResponseWriter, _ *http.Request, _ error) {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.StatusCode != http.StatusOK || !strings.HasPrefix(response.Request.URL.Path, prefix) {
			return nil
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if err == nil {
			response.Header.Del("Content-Length")
			if body = modify(body); body == nil {
				response.StatusCode = http.StatusNotFound
			}
			response.Body = io.NopCloser(bytes.NewReader(body))
		}
		return err
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.URL
}

// replaceField changes one field of a JSON reply.
func replaceField(name string, replace func(value any) any) func([]byte) []byte {
	return func(body []byte) []byte {
		var fields map[string]any
		if json.Unmarshal(body, &fields) == nil {
			fields[name] = replace(fields[name])
			body, _ = json.Marshal(fields)
		}
		return body
	}
}

func flipMiddleBit(content []byte) []byte {
	content[len(content)/2] ^= 1
	return content
}

func flipEncodedBit(value any) any {
	content, _ := base64.StdEncoding.DecodeString(value.(string))
	return flipMiddleBit(content)
}

func TestSimCheckCatchesPlantedDefects(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 319, 4)
	node := startSync(t, t.TempDir(), source)
	node.waitForOutput(t, "Synced to ledger 319")
	nodeURL := node.waitForOutput(t, endpointMarker)
	check := func(t *testing.T, endpoint, perSecond string) *commandProcess {
		return startCommand(t, "sim", "check", "--chain", source.Directory, "--node", endpoint, "--per-second", perSecond, "--duration", "1s")
	}
	check(t, nodeURL, "500").requireExit(t, exitSuccess, "synced at ledger 319")

	var statusCount atomic.Int32
	for name, test := range map[string]struct {
		prefix   string
		modify   func([]byte) []byte
		expected checker.ViolationKind
	}{
		"absent ledger":              {"/v1/ledgers/200", func([]byte) []byte { return nil }, checker.ViolationGap},
		"transaction not indexed":    {"/v1/transactions/", func([]byte) []byte { return nil }, checker.ViolationGap},
		"repeated ledger":            {"/v1/ledgers/200", replaceField("sequence", func(any) any { return 199 }), checker.ViolationDuplicate},
		"wrong byte in a header":     {"/v1/ledgers/200", replaceField("header_xdr", flipEncodedBit), checker.ViolationWrongBytes},
		"wrong byte in an envelope":  {"/v1/transactions/", replaceField("envelope_xdr", flipEncodedBit), checker.ViolationWrongBytes},
		"wrong byte in meta":         {"/v1/ledgers/200", replaceField("meta_xdr", flipEncodedBit), checker.ViolationWrongDigest},
		"wrong byte in a bucket":     {"/archive/bucket/", flipMiddleBit, checker.ViolationWrongBytes},
		"wrong state hash":           {"/v1/status", replaceField("state_hash", func(any) any { return strings.Repeat("1", 64) }), checker.ViolationWrongStateHash},
		"repeated records in a file": {"/archive/" + archive.GetCheckpointPath(archive.CategoryLedger, 127), func(body []byte) []byte { return bytes.Repeat(body, 2) }, checker.ViolationWrongBytes},
		"backward watermark": {"/v1/status", replaceField("watermark", func(value any) any {
			if statusCount.Add(1) == 2 {
				return 255
			}
			return value
		}), checker.ViolationBackwardWatermark},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t, startProxy(t, nodeURL, test.prefix, test.modify), "0").requireExit(t, exitFailure, "VIOLATION "+string(test.expected))
		})
	}
}

func TestRecordedOnlyReadsBackTheCheckpointsOfRecordedReplies(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 319, 4)
	node := startSync(t, t.TempDir(), source)
	node.waitForOutput(t, "Synced to ledger 319")
	nodeURL := node.waitForOutput(t, endpointMarker)
	// The recorded status replies refer to ledger 319 alone.
	for prefix, expected := range map[string]int{"/v1/ledgers/100": exitSuccess, "/v1/ledgers/300": exitFailure} {
		endpoint := startProxy(t, nodeURL, prefix, replaceField("header_xdr", flipEncodedBit))
		startCommand(t, "sim", "check", "--chain", source.Directory, "--node", endpoint, "--per-second", "0", "--recorded-only").requireExit(t, expected)
	}
}
