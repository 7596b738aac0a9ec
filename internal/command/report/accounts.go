package report

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/stellar/go-stellar-sdk/strkey"

	"ledgersync/internal/platform/textfile"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// CheckAccount returns an error unless text is a G... address or the C... address of a contract.
func CheckAccount(text string) error {
	if _, err := movement.ParseContractAddress(text); err == nil || contractPattern.MatchString(text) {
		return err
	}
	return CheckClassicAccount(text)
}

// isAccount reports whether CheckAccount accepts field.
func isAccount(field string) bool {
	_, err := movement.ParseContractAddress(field)
	return err == nil || strkey.IsValidEd25519PublicKey(field)
}

// CheckClassicAccount returns an error unless text is a G... address.
func CheckClassicAccount(text string) error {
	if strkey.IsValidEd25519PublicKey(text) {
		return nil
	} else if secretPattern.MatchString(text) {
		return errors.New("it has a secret key, expected an account ID that starts with G")
	}
	return fmt.Errorf("%.80q is not an account ID, expected 56 characters that start with G and end with a valid checksum", text)
}

// RemoveDuplicates keeps the first occurrence of each account. It also returns, once each, those that occur again.
func RemoveDuplicates(accounts []string) (unique, repeated []string) {
	counts := make(map[string]int, len(accounts))
	for _, account := range accounts {
		switch counts[account]++; counts[account] {
		case 1:
			unique = append(unique, account)
		case 2:
			repeated = append(repeated, account)
		}
	}
	return unique, repeated
}

// delimiters is in the order of precedence, because commas are common in the fields of the other formats.
const delimiters = "\t;,"

var (
	contractPattern = regexp.MustCompile(`^C[A-D][A-Z2-7]{40,}$`)
	secretPattern   = regexp.MustCompile(`\bS[A-D][A-Z2-7]{50}`)
	// addressPattern matches an address or a key, also a mistyped or truncated one, but no column title or hash.
	addressPattern = regexp.MustCompile(`(?i:[GMS][A-D][[:alnum:]]{30,})|[A-Z2-7]{50,}|\bG[A-D][A-Z2-7]{14,}`)
	// accountPrefixPattern matches text that starts like an account, such as GABC, GA…XYZ, MA7QYN or gabc2defgh.
	accountPrefixPattern = regexp.MustCompile(
		`^\W*(G[A-D][A-Z2-7]{2}|(?i:[GMC]([A-D][A-Z2-7]*)? ?(…|\.\.|\*))|[MC][A-D][A-Z]*[2-7][A-Z]|g[a-d][a-z2-7]{8,}$)`)
	// accountTitlePattern matches the usual titles of a column of accounts.
	accountTitlePattern = regexp.MustCompile(`(?i)^#?([ _-]?(stellar|xlm|customer|user|account|address|wallet|public|key|id)(e?s)?)+$`)
)

// row is a record of the file that has some text.
type row struct {
	line   int
	fields []string
}

// ParseAccounts reads a list of accounts, or one column of a CSV file. column is a title or a number from 1. If it is
// empty, only one column may have accounts. Every row below the header must have the header's number of fields, and
// an account in each column that has any. Empty rows, and titles above the header, are skipped.
// warn receives a header with an unusual title.
func ParseAccounts(content []byte, column string, warn func(message string)) ([]string, error) {
	rows, err := readRows(content)
	if err != nil {
		return nil, err
	}
	start := slices.IndexFunc(rows, func(current row) bool { return slices.ContainsFunc(current.fields, isAddress) })
	if start < 0 {
		return nil, errors.New("it lists no account, expected one account ID on each line")
	}
	column = strings.TrimSpace(column)
	var header row
	var hasTitle bool
	if start > 0 {
		headerIndex := findHeader(rows[:start], rows[start], column)
		if err := checkTitles(rows[:headerIndex]); err != nil {
			return nil, err
		}
		hasTitle = headerIndex > 0
		header, rows = rows[headerIndex], rows[headerIndex+1:]
	}
	if err := checkFieldCounts(header, rows); err != nil {
		return nil, err
	}
	index, err := selectColumn(header, rows, column)
	if err != nil {
		return nil, err
	}
	if start > 0 && !isAccountTitle(header.fields[index], column) {
		// With hasTitle, the title may be the header itself, of a first row that lacks its account.
		if title := header.fields[index]; title == "" || mayReplaceAccount(title) || hasTitle && index == 0 {
			return nil, header.newTitleError(index)
		}
		warn(fmt.Sprintf("line %d is skipped as a header, with the title %.40q", header.line, header.fields[index]))
	}
	accounts := make([]string, len(rows))
	for position, current := range rows {
		accounts[position] = current.fields[index]
		if err := CheckAccount(accounts[position]); err != nil {
			return nil, fmt.Errorf("line %d, column %d: %w", current.line, index+1, err)
		}
	}
	if err := checkAccountColumns(rows); err != nil {
		return nil, err
	}
	return accounts, nil
}

// checkAccountColumns requires that all rows have their accounts in the same columns. A row with one field too many and
// another missing has the right field count, but a shift that moves an account into one column leaves another without its own.
func checkAccountColumns(rows []row) error {
	for index := range rows[0].fields {
		present := slices.IndexFunc(rows, func(current row) bool { return isAccount(current.fields[index]) })
		if present < 0 {
			continue
		}
		if absent := slices.IndexFunc(rows, func(current row) bool { return !isAccount(current.fields[index]) }); absent >= 0 {
			return fmt.Errorf("line %d has no account in column %d, unlike line %d, so its fields may be shifted; "+
				"quote each field that contains the delimiter, or delete that column", rows[absent].line, index+1, rows[present].line)
		}
	}
	return nil
}

func readRows(content []byte) (rows []row, err error) {
	if content, err = textfile.Decode(content); err != nil {
		return nil, err
	}
	text := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content))
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma = selectDelimiter(text)
	reader.TrimLeadingSpace = reader.Comma != '\t'
	reader.FieldsPerRecord = -1 // Titles and empty rows have any number of fields.
	for {
		fields, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		} else if err != nil {
			return nil, err
		}
		for index := range fields {
			fields[index] = strings.TrimSpace(fields[index])
		}
		line, _ := reader.FieldPos(0)
		isDelimiterHint := line == 1 && strings.HasPrefix(fields[0], "sep=") // for Excel
		if strings.Trim(strings.Join(fields, ""), delimiters) != "" && !isDelimiterHint {
			rows = append(rows, row{line, fields})
		}
	}
}

// selectDelimiter returns the delimiter with which the most lines have an account as a whole field.
func selectDelimiter(text string) rune {
	isQuotedAccount := func(field string) bool { return isAccount(strings.Trim(strings.TrimSpace(field), `"`)) }
	lineCounts := map[rune]int{}
	for line := range strings.Lines(text) {
		for _, delimiter := range delimiters {
			if slices.ContainsFunc(strings.Split(line, string(delimiter)), isQuotedAccount) {
				lineCounts[delimiter]++
			}
		}
	}
	return slices.MaxFunc([]rune(delimiters), func(a, b rune) int { return lineCounts[a] - lineCounts[b] })
}

// isAddress reports whether field has an address, valid or not. The issuer in CODE:ISSUER is part of a name.
func isAddress(field string) bool {
	if isAccount(field) {
		return true
	}
	_, err := ledgerview.ParseAsset(field)
	return err != nil && addressPattern.MatchString(field)
}

func isAccountTitle(title, column string) bool {
	return accountTitlePattern.MatchString(title) || title != "" && strings.EqualFold(title, column)
}

// findHeader returns the index of the header among rows, which precede first, the first row with an address.
// Any row between the two lacks its account, so an earlier header leads to an error, where a later one would drop a row.
func findHeader(rows []row, first row, column string) int {
	fieldCount, accountIndex := len(first.fields), slices.IndexFunc(first.fields, isAddress)
	// A title has text in its first field only, or is not as wide as the table.
	isTableRow := func(current row) bool {
		return len(current.fields) == fieldCount && strings.Join(current.fields[1:], "") != ""
	}
	namesAccounts := func(current row) bool {
		return isTableRow(current) && isAccountTitle(current.fields[accountIndex], column)
	}
	if index := slices.IndexFunc(rows, namesAccounts); index >= 0 {
		return index
	}
	hasAccountTitle := func(current row) bool {
		return slices.ContainsFunc(current.fields, func(title string) bool { return isAccountTitle(title, column) })
	}
	lastNamed := 0
	for index, current := range rows {
		if isTableRow(current) {
			return index
		}
		if hasAccountTitle(current) {
			lastNamed = index
		}
	}
	return lastNamed
}

// checkTitles returns an error if a field of the rows above the header may be meant as an account.
func checkTitles(titles []row) error {
	for _, title := range titles {
		if index := slices.IndexFunc(title.fields, mayReplaceAccount); index >= 0 {
			return fmt.Errorf("line %d, column %d: %w; if the line is a title, remove it", title.line, index+1, CheckAccount(title.fields[index]))
		}
	}
	return nil
}

// mayReplaceAccount reports whether field starts like an account, or is a spreadsheet's error value such as #N/A.
func mayReplaceAccount(field string) bool {
	return accountPrefixPattern.MatchString(field) || strings.HasPrefix(field, "#") && !strings.HasPrefix(field, "# ")
}

func (r row) newTitleError(index int) error {
	return fmt.Errorf("line %d, column %d: %w; if it is the column's title, give it as --column", r.line, index+1,
		CheckAccount(r.fields[index]))
}

// checkFieldCounts requires the field count of header, or of the first row if there is no header.
// Any other count may have shifted a column.
func checkFieldCounts(header row, rows []row) error {
	name := "the header"
	if header.fields == nil {
		header, name = rows[0], "the first row"
	}
	for _, current := range rows {
		if len(current.fields) != len(header.fields) {
			return fmt.Errorf("line %d has %d fields, but %s has %d on line %d; "+
				"quote each field that contains the delimiter, give every column a title, and remove comments",
				current.line, len(current.fields), name, len(header.fields), header.line)
		}
	}
	return nil
}

// selectColumn returns the index of the column of accounts. All rows have the same number of fields.
func selectColumn(header row, rows []row, column string) (int, error) {
	var indexes []int
	for index := range rows[0].fields {
		if slices.ContainsFunc(rows, func(current row) bool { return isAddress(current.fields[index]) }) {
			indexes = append(indexes, index)
		}
	}
	switch {
	case len(indexes) > 1 && header.fields == nil: // Nothing would show that every row is shifted.
		return 0, fmt.Errorf("line %d: both column %d and column %d have accounts, and the file has no header; "+
			"add one and select a title with --column, or put each account on its own line", rows[0].line, indexes[0]+1, indexes[1]+1)
	case column != "":
		return findNamedColumn(column, header.fields, len(rows[0].fields))
	case len(indexes) > 1:
		return 0, fmt.Errorf("line %d: both column %d (%.40q) and column %d (%.40q) have accounts; "+
			"select one with --column NAME or --column NUMBER",
			header.line, indexes[0]+1, header.fields[indexes[0]], indexes[1]+1, header.fields[indexes[1]])
	}
	return indexes[0], nil
}

// findNamedColumn takes column as a number if it is one, and else as a title in any case.
func findNamedColumn(column string, header []string, fieldCount int) (int, error) {
	if number, err := strconv.Atoi(column); err == nil && number > 0 {
		if number > fieldCount {
			return 0, fmt.Errorf("--column is %d, but the file has only %d columns", number, fieldCount)
		}
		return number - 1, nil
	}
	matches := func(title string) bool { return strings.EqualFold(title, column) }
	switch index := slices.IndexFunc(header, matches); {
	case len(header) == 0:
		return 0, fmt.Errorf("--column is %.40q, but the file has no header; give the column's number, from 1", column)
	case index < 0:
		return 0, fmt.Errorf("--column is %.40q, expected a number from 1 or one of the titles %.40q", column, header)
	case slices.ContainsFunc(header[index+1:], matches):
		return 0, fmt.Errorf("--column is %.40q, which is the title of several columns; give the column's number, from 1", column)
	default:
		return index, nil
	}
}
