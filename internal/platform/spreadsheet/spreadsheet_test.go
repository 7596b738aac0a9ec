package spreadsheet

import (
	"bytes"
	"encoding/csv"
	"testing"
)

func TestTextStaysText(t *testing.T) {
	for text, expected := range map[string]string{
		"12345": "12345", "USD:GABC": "USD:GABC", "Zürich, \"Nr. 5\"": "Zürich, \"Nr. 5\"", "a=b": "a=b",
		"=1+1": "'=1+1", "+1": "'+1", "-1": "'-1", "@SUM(A1)": "'@SUM(A1)", " =1": "' =1", "＝1": "'＝1", "'a": "''a",
		"\t=1": `'\x09=1`, "a\r\n=1": `a\x0d\x0a=1`, "\xff\x00": `\xff\x00`, "a\u202eb": `a\u202eb`, `",=1,"`: `",=1,"`,
	} {
		records, err := csv.NewReader(bytes.NewReader(AppendRow(AppendHeader(nil, "amount", "memo"), "-1.0", EscapeText(text)))).ReadAll()
		if err != nil || len(records) != 2 || records[0][1] != "memo" || records[1][0] != "-1.0" || records[1][1] != expected {
			t.Errorf("%q: expected field %q, actual %q, error %v", text, expected, records, err)
		}
	}
}

func TestIdentifierIsNotConverted(t *testing.T) {
	for text, expected := range map[string]string{
		"": "", "0": "0", "18446744073709551615": "18446744073709551615", "1a": "1a", "invoice 7": `"invoice 7"`, "=1": `"'=1"`,
		"007": `"'007"`, "1.10": `"'1.10"`, "1e5": `"'1e5"`, "2024-01-01": `"'2024-01-01"`, "1,000": `"'1,000"`, " 12": `"' 12"`,
		"Jan 5": `"'Jan 5"`, "5 March 2024": `"'5 March 2024"`, "5 AM": `"'5 AM"`, "€5": `"'€5"`, "5$": `"'5$"`, "true": `"'true"`, "#N/A": `"'#N/A"`,
		"2024-01-01T10:00:00Z": `"'2024-01-01T10:00:00Z"`, "May": "May", "e5": "e5", "market 5": `"market 5"`, "#12": `"#12"`,
	} {
		if actual := EscapeIdentifier(text); actual != expected {
			t.Errorf("%q: expected %s, actual %s", text, expected, actual)
		}
	}
}
