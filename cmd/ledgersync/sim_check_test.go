package main

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ledgersync/internal/platform/wait"
	"ledgersync/internal/sim/checker"
	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/runner"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/wire/protocol"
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
	check := func(t *testing.T, endpoint, perSecond string, flags ...string) *commandProcess {
		return startCommand(t, append([]string{"sim", "check", "--chain", source.Directory, "--node", endpoint, "--per-second", perSecond, "--duration", "1s"}, flags...)...)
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
		"backward watermark": {"/v1/status", func(body []byte) []byte {
			count := statusCount.Add(1)
			if count <= 2 { // The check must not end before it has recorded the second status.
				body = replaceField("state", func(any) any { return protocol.StateSyncing })(body)
			}
			if count == 2 {
				body = replaceField("watermark", func(any) any { return 255 })(body)
			}
			return body
		}, checker.ViolationBackwardWatermark},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			check(t, startProxy(t, nodeURL, test.prefix, test.modify), "0").requireExit(t, exitFailure, "VIOLATION "+string(test.expected))
		})
	}

	// The recorded status replies refer to the checkpoint of ledgers 256 to 319.
	const ledgerPath = "/v1/ledgers/300"
	replaceWith := func(name string, value any) func([]byte) []byte {
		return replaceField(name, func(any) any { return value })
	}
	for name, test := range map[string]struct {
		prefix   string
		modify   func([]byte) []byte
		expected checker.ViolationKind
	}{
		"absent ledger":            {ledgerPath, func([]byte) []byte { return nil }, checker.ViolationGap},
		"repeated ledger":          {ledgerPath, replaceWith("sequence", 299), checker.ViolationDuplicate},
		"truncated JSON":           {ledgerPath, func(body []byte) []byte { return body[:len(body)/2] }, checker.ViolationInvalidReply},
		"wrong ledger hash":        {ledgerPath, replaceWith("hash", strings.Repeat("1", 64)), checker.ViolationWrongBytes},
		"wrong content digest":     {ledgerPath, replaceWith("content_digest", strings.Repeat("1", 64)), checker.ViolationWrongDigest},
		"wrong transactions":       {ledgerPath, replaceWith("transactions_xdr", "AAAA"), checker.ViolationWrongBytes},
		"wrong results":            {ledgerPath, replaceWith("results_xdr", "AAAA"), checker.ViolationWrongBytes},
		"invalid meta":             {ledgerPath, replaceWith("meta_xdr", "AAAA"), checker.ViolationWrongBytes},
		"wrong byte in meta":       {ledgerPath, replaceField("meta_xdr", flipEncodedBit), checker.ViolationWrongDigest},
		"wrong transaction result": {"/v1/transactions/", replaceField("result_xdr", flipEncodedBit), checker.ViolationWrongBytes},
		"wrong transaction meta":   {"/v1/transactions/", replaceField("meta_xdr", flipEncodedBit), checker.ViolationWrongBytes},
		"empty account history":    {"/v1/accounts/", replaceWith("transactions", nil), checker.ViolationGap},
		"wrong state hash":         {"/v1/status", replaceWith("state_hash", strings.Repeat("1", 64)), checker.ViolationWrongStateHash},
		"wrong byte in a bucket":   {"/archive/bucket/", flipMiddleBit, checker.ViolationWrongBytes},
		"wrong transactions file":  {"/archive/transactions/", flipMiddleBit, checker.ViolationWrongBytes},
		"wrong results file":       {"/archive/results/", flipMiddleBit, checker.ViolationWrongBytes},
		"wrong state file":         {"/archive/history/", flipMiddleBit, checker.ViolationWrongBytes},
	} {
		t.Run("recorded only, "+name, func(t *testing.T) {
			t.Parallel()
			check(t, startProxy(t, nodeURL, test.prefix, test.modify), "0", "--recorded-only").requireExit(t, exitFailure, "VIOLATION "+string(test.expected))
		})
	}
	for offset, expected := range map[float64]checker.ViolationKind{-1: checker.ViolationGap, 1: checker.ViolationDuplicate} {
		endpoint := startProxy(t, nodeURL, "/v1/status", replaceField("progress", func(value any) any {
			return map[string]any{"transactions": value.(map[string]any)["transactions"].(float64) + offset}
		}))
		check(t, endpoint, "0").requireExit(t, exitFailure, "VIOLATION "+string(expected)+": transactions up to ledger 319")
	}
}

// The final data is right here, and only one recorded reply is wrong.
func TestCheckCatchesAWrongClaimOfEverySubject(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 319, 4)
	node := startSync(t, t.TempDir(), source)
	node.waitForOutput(t, "Synced to ledger 319")
	endpoints := []string{node.waitForOutput(t, endpointMarker)}
	manifest, err := generator.ReadManifest(source.Directory)
	if err != nil {
		t.Fatal(err)
	}
	reference := &checker.Reference{ArchiveDirectory: generator.GetArchiveDirectory(source.Directory), Passphrase: manifest.Passphrase}
	workload, err := checker.NewWorkload(t.Context(), reference, 319, 1.2, 1)
	if err != nil {
		t.Fatal(err)
	}
	recorder := checker.NewRecorder(endpoints, false)
	ctx, stopClients := context.WithCancel(t.Context())
	go func() {
		for len(recorder.GetHistory()) < 400 && wait.Sleep(ctx, 10*time.Millisecond) {
		}
		stopClients()
	}()
	recorder.Run(ctx, workload, 500)

	checkOperations := func(history ...*checker.Operation) []checker.Violation {
		result, err := checker.Check(t.Context(), checker.Options{Reference: reference, Endpoints: endpoints, History: history, RecordedOnly: true})
		if err != nil {
			t.Fatal(err)
		}
		return result.Violations
	}
	if violations := checkOperations(recorder.GetHistory()...); len(violations) > 0 {
		t.Fatalf("expected no violations in the unchanged history, actual %v", violations)
	}
	checkedCases, checkedSubjects := map[[2]string]bool{}, map[checker.Subject]bool{}
	for _, operation := range recorder.GetHistory() {
		for index, claim := range operation.Claims {
			name := [2]string{operation.Kind, string(claim.Subject)}
			if checkedCases[name] {
				continue
			}
			checkedCases[name], checkedSubjects[claim.Subject] = true, true
			changed := *operation
			changed.Claims = slices.Clone(operation.Claims)
			changed.Claims[index].Digest[0] ^= 1
			if violations := checkOperations(&changed); len(violations) != 1 || !strings.Contains(violations[0].Message, claim.String()) {
				t.Errorf("%s: expected one violation for the %s, actual %v", operation, claim.Fact, violations)
			}
		}
	}
	if expected := 13; len(checkedSubjects) != expected {
		t.Fatalf("expected claims of %d subjects, actual %v", expected, checkedSubjects)
	}
}

func TestSimCheckPrintsTheTimeToSyncedBeforeItsCheck(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 319, 4)
	node := startSync(t, t.TempDir(), source)
	node.waitForOutput(t, "Synced to ledger 319")
	isPrinted := make(chan struct{})
	endpoint := startProxy(t, node.waitForOutput(t, endpointMarker), "/archive/bucket/", func(body []byte) []byte {
		select { // Only the check requests buckets.
		case <-isPrinted:
		case <-t.Context().Done():
		}
		return body
	})
	reportPath, start := filepath.Join(t.TempDir(), "report.json"), time.Now().Add(-time.Hour)
	check := startCommand(t, "sim", "check", "--chain", source.Directory, "--node", endpoint, "--duration", "1s", "--start-time", strconv.FormatInt(start.Unix(), 10), "--report", reportPath)
	check.waitForOutput(t, "synced after 3")
	check.waitForOutput(t, "content digest at ledger 319, the last generated checkpoint")
	check.waitForOutput(t, "slowest seconds")
	check.waitForOutput(t, "data queries from second")
	close(isPrinted)
	check.requireExit(t, exitSuccess)

	var report runner.ObserveReport
	content, err := os.ReadFile(reportPath)
	if err := errors.Join(err, json.Unmarshal(content, &report)); err != nil {
		t.Fatal(err)
	}
	if *report.SecondsToSynced < 3600 || report.ComparedLedger != 319 || report.ComparedContentDigest != report.ContentDigest || report.DataQueriesBySecond[0].Second < 3600 {
		t.Fatalf("expected seconds from --start-time and the content digest of ledger 319, actual %s", content)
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
