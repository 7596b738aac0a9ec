package report

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/stellar/go-stellar-sdk/strkey"

	"ledgersync/internal/platform/textfile"
)

// CheckAccount returns an error unless text is a G... address.
func CheckAccount(text string) error {
	if strkey.IsValidEd25519SecretSeed(text) {
		return errors.New("it is a secret key, expected an account ID that starts with G")
	} else if !strkey.IsValidEd25519PublicKey(text) {
		return fmt.Errorf("%.80q is not an account ID, expected 56 characters that start with G and end with a valid checksum", text)
	}
	return nil
}

// delimiters is in the order of precedence, because commas are common in the fields of the other formats.
const delimiters = "\t;,"

var (
	quotedText = regexp.MustCompile(`"[^"]*"`)
	// accountPattern matches an address or a key, also a mistyped or truncated one, but no column title.
	accountPattern = regexp.MustCompile(`[[:alnum:]]{33}|^G[A-D][A-Z2-7]{14}`)
)

// ParseAccounts reads one account from each row of a list or a CSV file. The column is the
// first, or else the only one with an account in the first row that has any. It skips empty
// rows, comments, a "sep=" line and a header.
func ParseAccounts(content []byte) (accounts []string, err error) {
	if content, err = textfile.Decode(content); err != nil {
		return nil, err
	}
	reader, columnIndex, hasHeader := newRowReader(string(content)), 0, false
	for {
		fields, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, err
		}
		if strings.Trim(strings.Join(fields, ""), delimiters+" ") == "" {
			continue
		}
		if len(accounts) == 0 {
			columnIndex = findAccountColumn(fields)
		}
		account := getField(fields, columnIndex)
		if err := CheckAccount(account); err == nil {
			accounts = append(accounts, account)
		} else if line, _ := reader.FieldPos(0); len(accounts) > 0 || slices.ContainsFunc(fields, accountPattern.MatchString) {
			return nil, fmt.Errorf("line %d, column %d: %w", line, columnIndex+1, err)
		} else if hasHeader {
			return nil, fmt.Errorf("line %d has no account ID, expected at most one header row before the accounts", line)
		} else {
			hasHeader = true
		}
	}
	if len(accounts) == 0 {
		return nil, errors.New("it lists no account, expected one account ID on each line")
	}
	return accounts, nil
}

// newRowReader takes the delimiter from the first line that has one.
func newRowReader(text string) *csv.Reader {
	lines, delimiter := strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text), "\n"), rune(0)
	for index, line := range lines {
		if lines[index] = strings.Trim(line, " "); strings.HasPrefix(lines[index], "#") {
			continue
		}
		for _, candidate := range delimiters {
			if delimiter == 0 && strings.ContainsRune(quotedText.ReplaceAllString(line, ""), candidate) {
				delimiter = candidate
			}
		}
		if index == 0 && strings.HasPrefix(line, "sep=") {
			lines[index] = ""
		}
	}
	reader := csv.NewReader(strings.NewReader(strings.Join(lines, "\n")))
	reader.Comma, reader.Comment, reader.FieldsPerRecord = cmp.Or(delimiter, ','), '#', -1
	reader.TrimLeadingSpace = delimiter != '\t'
	return reader
}

// getField returns "" for a column that the row lacks. A row with another delimiter is cut at it.
func getField(fields []string, index int) string {
	if index >= len(fields) {
		return ""
	}
	field := strings.TrimSpace(fields[index])
	if end := strings.IndexAny(field, delimiters); end >= 0 {
		field = field[:end]
	}
	return strings.TrimSpace(field)
}

// findAccountColumn returns 0 unless exactly one field is an account, valid or mistyped.
func findAccountColumn(fields []string) int {
	var indexes []int
	for index := range fields {
		if accountPattern.MatchString(getField(fields, index)) {
			indexes = append(indexes, index)
		}
	}
	if len(indexes) != 1 {
		return 0
	}
	return indexes[0]
}
