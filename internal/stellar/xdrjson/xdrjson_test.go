package xdrjson_test

import (
	"bytes"
	"encoding/json"
	"math/rand"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stellar/go-stellar-sdk/gxdr"
	"github.com/stellar/go-stellar-sdk/randxdr"
	goxdr "github.com/xdrpp/goxdr/xdr"

	"ledgersync/internal/sim/recording/recordingtest"
	"ledgersync/internal/stellar/xdrjson"
	"ledgersync/internal/testutil"
)

// countMatches converts values and returns how many of them Stellar's library could read. All of those must match.
func countMatches(t *testing.T, name string, xdrType xdrjson.Type, values [][]byte) int {
	directory := filepath.Join(testutil.GetModuleDirectory(), "internal", "query", "testdata", "javascript")
	if _, err := os.Stat(filepath.Join(directory, "node_modules", "@stellar", "stellar-xdr-json")); err != nil {
		testutil.SkipWithoutTool(t, "Stellar's XDR-JSON library is not in "+directory)
	}
	var input bytes.Buffer
	for _, value := range values {
		converted, err := xdrType.AppendJSON(nil, value)
		if err == nil {
			err = json.NewEncoder(&input).Encode(map[string]any{"type": name, "xdr": value, "json": json.RawMessage(converted)})
		}
		if err != nil {
			t.Fatalf("%s %x: %v", name, value, err)
		}
	}
	command := exec.CommandContext(t.Context(), testutil.FindTool(t, "node"), filepath.Join(directory, "compare_json.js"))
	command.Stdin = &input
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%.3000s", name, err, output)
	}
	count, _ := strconv.Atoi(strings.TrimSpace(string(output)))
	return count
}

func TestRealLedgersMatchStellarsLibrary(t *testing.T) {
	t.Parallel()
	var values [][]byte
	for _, protocol := range []string{"04", "17", "22", "25"} {
		for _, recorded := range recordingtest.Read(t, "ledger-close-meta/pubnet-protocol-"+protocol+".xdr.zst").Chains {
			values = append(values, recorded.Ledgers[0].Meta)
		}
	}
	if actual := countMatches(t, "LedgerCloseMeta", xdrjson.LedgerCloseMeta, values); actual != len(values) {
		t.Fatalf("compared ledgers: expected %d, actual %d", len(values), actual)
	}
}

func TestRandomValuesMatchStellarsLibrary(t *testing.T) {
	t.Parallel()
	const valueCount = 1000
	for _, test := range []struct {
		name     string
		xdrType  xdrjson.Type
		newValue func() goxdr.XdrType
	}{
		{"ContractEvent", xdrjson.ContractEvent, func() goxdr.XdrType { return new(gxdr.ContractEvent) }},
		{"LedgerEntryData", xdrjson.LedgerEntryData, func() goxdr.XdrType { return new(gxdr.XdrAnon_LedgerEntry_Data) }},
		{"LedgerHeaderHistoryEntry", xdrjson.LedgerHeaderHistoryEntry, func() goxdr.XdrType { return new(gxdr.LedgerHeaderHistoryEntry) }},
		{"LedgerKey", xdrjson.LedgerKey, func() goxdr.XdrType { return new(gxdr.LedgerKey) }},
		{"TransactionEnvelope", xdrjson.TransactionEnvelope, func() goxdr.XdrType { return new(gxdr.TransactionEnvelope) }},
		{"TransactionResult", xdrjson.TransactionResult, func() goxdr.XdrType { return new(gxdr.TransactionResult) }},
	} {
		generator := randxdr.Generator{MaxBytesSize: 20, MaxVecLen: 2, Source: rand.NewSource(1)}
		values := make([][]byte, valueCount)
		for index := range values {
			value := test.newValue()
			generator.Next(value, randxdr.LedgerCloseMetaPresets)
			values[index] = gxdr.Dump(value)
		}
		if actual := countMatches(t, test.name, test.xdrType, values); actual < valueCount/3 {
			t.Errorf("%s: expected at least %d compared values, actual %d", test.name, valueCount/3, actual)
		}
	}
}

func FuzzConversionGivesJSONOrAnError(f *testing.F) {
	f.Add([]byte{0, 0, 0, 14, 0, 0, 0, 3, '"', '\\', 0xff, 0})
	f.Add([]byte{0, 0, 0, 16, 0, 0, 0, 1, 0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if converted, err := xdrjson.ScVal.AppendJSON(nil, encoded); err == nil && !json.Valid(converted) {
			t.Fatalf("invalid JSON %s", converted)
		}
	})
}
