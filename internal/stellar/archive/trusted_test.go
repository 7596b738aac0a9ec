package archive_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

func TestReadTrustedHashes(t *testing.T) {
	expected := []chain.Anchor{{Ledger: 63, Hash: chain.Hash{0xab}}, {Ledger: 127, Hash: chain.Hash{0xcd}}}
	var file strings.Builder
	require.NoError(t, archive.WriteTrustedHashes(&file, expected))
	text, first := file.String(), expected[0].Hash.String()
	for name, input := range map[string]struct{ text, expectedError string }{
		"canonical":            {text, ""},
		"BOM, CRLF, uppercase": {"\uFEFF" + strings.ToUpper(strings.ReplaceAll(text, "\n", "\r\n")), ""},
		"equal duplicate":      {strings.Replace(text, `[0, ""]`, `[63, "`+first+`"]`, 1), ""},
		"conflict":             {strings.Replace(text, "127", "63", 1), "ledger 63 has conflicting trusted hashes"},
		"short hash":           {strings.Replace(text, first, "ab", 1), `entry 2: hash "ab" has 2 characters`},
		"negative ledger":      {strings.Replace(text, "127", "-1", 1), `entry 1: ledger "-1"`},
		"truncated":            {text[:90], "line 3"},
		"object":               {`{"a": 1}`, "expected a JSON array"},
		"triple":               {`[[63, "", 1]]`, "entry 1 is not"},
		"only the sentinel":    {`[[0, ""]]`, "no hashes"},
	} {
		actual, err := archive.ReadTrustedHashes(strings.NewReader(input.text))
		if input.expectedError == "" && (err != nil || !slices.Equal(actual, expected)) {
			t.Errorf("%s: expected %v, actual %v, %v", name, expected, actual, err)
		}
		if input.expectedError != "" && (err == nil || !strings.Contains(err.Error(), input.expectedError)) {
			t.Errorf("%s: expected error %q, actual %v", name, input.expectedError, err)
		}
	}
	for _, argument := range []string{"63", "0:" + first, "4294967296:" + first, "63:" + first + "0", "63:" + expected[1].Hash.String()} {
		if _, err := archive.LoadAnchors("", []string{"63:" + first, argument}); err == nil {
			t.Errorf("expected an error for %q", argument)
		}
	}
}

func FuzzTrustedHashes(f *testing.F) {
	f.Add([]byte(`[[63, "` + chain.Hash{1}.String() + `"], [0, ""]]`))
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, err := archive.ReadTrustedHashes(bytes.NewReader(data))
		if err != nil {
			return
		}
		var file bytes.Buffer
		require.NoError(t, archive.WriteTrustedHashes(&file, expected))
		if actual, err := archive.ReadTrustedHashes(&file); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("expected %v, actual %v, %v", expected, actual, err)
		}
	})
}
