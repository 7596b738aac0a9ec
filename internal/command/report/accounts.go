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
)

// CheckAccount returns an error unless text is a G... address.
func CheckAccount(text string) error {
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
	quotedText    = regexp.MustCompile(`"[^"]*"`)
	secretPattern = regexp.MustCompile(`\bS[A-D][A-Z2-7]{50}`)
	// openFieldPattern matches a quoted field that continues on the next line.
	openFieldPattern = regexp.MustCompile(`[` + delimiters + `] *"(?:[^"]|"")*$`)
	// accountTitlePattern matches the usual titles of a column of accounts.
	accountTitlePattern = regexp.MustCompile(`(?i)^(#? ?)([ _-]?(stellar|xlm|customer|user|account|address|wallet|public|key|id)(e?s)?)+$`)
	// addressPattern matches an address or a key, also a mistyped or truncated one, but no column title or hash.
	addressPattern = regexp.MustCompile(`(?i:[GMS][A-D][[:alnum:]]{30,})|[A-Z2-7]{50,}|\bG[A-D][A-Z2-7]{14,}`)
)

// countAddresses returns the number of matches of addressPattern, which is much slower than the test for a valid account ID.
func countAddresses(field string) int {
	if strkey.IsValidEd25519PublicKey(field) {
		return 1
	}
	return len(addressPattern.FindAllStringIndex(field, -1))
}

// row is a record of the file that has some text.
type row struct {
	line   int
	fields []string
	// addressIndexes holds the index of a field once for each address in it.
	addressIndexes []int
}

// ParseAccounts reads one account from each row of a list or a CSV file. column is a title or a number
// from 1. If it is empty, only one column may have addresses. Empty rows, and titles, a header and
// comments that have no address, are skipped. warn receives a skipped header that may be a row without an account.
func ParseAccounts(content []byte, column string, warn func(message string)) (accounts []string, err error) {
	rows, err := readRows(content)
	if err != nil {
		return nil, err
	}
	start := slices.IndexFunc(rows, func(current row) bool { return len(current.addressIndexes) > 0 })
	if start < 0 {
		return nil, errors.New("it lists no account, expected one account ID on each line")
	}
	header, isBelowTitle, err := findHeader(rows[:start])
	if err != nil {
		return nil, err
	}
	var index int
	if rows = rows[start:]; column == "" {
		index, err = findOnlyColumn(rows, header.fields)
	} else {
		index, err = findNamedColumn(column, header.fields)
	}
	if err != nil {
		return nil, err
	}
	if err := header.checkHeader(index, column, isBelowTitle, warn); err != nil {
		return nil, err
	}
	isShiftPossible := header.allowsShift(index, column, rows)
	accountColumns := findAccountColumns(rows, len(header.fields))
	for _, current := range rows {
		if current.isComment() {
			continue
		}
		if isShiftPossible && current.mayBeShifted(index, header, accountColumns) {
			return nil, fmt.Errorf("line %d has %d fields, but the header has %d on line %d, so column %d is ambiguous; quote each field that contains the delimiter, or give every column a title, also one of row names",
				current.line, len(current.fields), len(header.fields), header.line, index+1)
		}
		account, err := current.getAccount(index)
		if err != nil {
			return nil, fmt.Errorf("line %d, column %d: %w", current.line, index+1, err)
		}
		accounts = append(accounts, account)
	}
	return accounts, nil
}

func readRows(content []byte) (rows []row, err error) {
	if content, err = textfile.Decode(content); err != nil {
		return nil, err
	}
	for reader := newRowReader(string(content)); ; {
		fields, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return rows, nil
		} else if err != nil {
			return nil, err
		}
		current := row{fields: fields}
		current.line, _ = reader.FieldPos(0)
		for index := range fields {
			fields[index] = strings.TrimSpace(fields[index])
			if _, err := ledgerview.ParseAsset(fields[index]); err == nil {
				continue // the issuer in CODE:ISSUER is part of a name
			}
			for range countAddresses(fields[index]) {
				current.addressIndexes = append(current.addressIndexes, index)
			}
		}
		if strings.Trim(strings.Join(fields, ""), delimiters) != "" {
			rows = append(rows, current)
		}
	}
}

// newRowReader takes the delimiter that the most lines have.
func newRowReader(text string) *csv.Reader {
	lines, lineCounts := strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text), "\n"), map[rune]int{}
	var commentIndexes []int // of the lines that may be a comment or a header
	isInQuotes := false
	for index, line := range lines {
		lines[index] = strings.Trim(line, " ")
		hasUnpairedQuote := strings.Count(line, `"`)%2 == 1
		isMultilineRow := hasUnpairedQuote && !strings.HasPrefix(lines[index], "# ") && openFieldPattern.MatchString(line)
		switch {
		case index == 0 && strings.HasPrefix(line, "sep="):
			lines[index] = ""
		case strings.HasPrefix(lines[index], "#") && !isMultilineRow && !addressPattern.MatchString(line):
			if !isInQuotes {
				commentIndexes = append(commentIndexes, index)
				continue
			}
		default:
			unquoted := quotedText.ReplaceAllString(line, "")
			for _, candidate := range delimiters {
				if strings.ContainsRune(unquoted, candidate) {
					lineCounts[candidate]++
				}
			}
		}
		isInQuotes = isInQuotes != (strings.Count(lines[index], `"`)%2 == 1)
	}
	delimiter := slices.MaxFunc([]rune(delimiters), func(a, b rune) int { return lineCounts[a] - lineCounts[b] })
	// A comment need not pair its quotes, so each of its fields is quoted again. Only quotes at the start of a field enclose a delimiter.
	fieldPattern := regexp.MustCompile(fmt.Sprintf(`(?:#? *(?:"[^"]*")+|[^%[1]c])[^%[1]c]*`, delimiter))
	for _, index := range commentIndexes {
		lines[index] = fieldPattern.ReplaceAllStringFunc(lines[index], func(field string) string { return `"` + strings.ReplaceAll(field, `"`, "") + `"` })
	}
	reader := csv.NewReader(strings.NewReader(strings.Join(lines, "\n")))
	reader.Comma, reader.FieldsPerRecord = delimiter, -1
	reader.TrimLeadingSpace = delimiter != '\t'
	return reader
}

// isComment reports whether r starts with # and a space, and has no address. Without the
// space, it may be a value such as #1001, or a spreadsheet's error value in any language.
func (r row) isComment() bool {
	first := r.fields[0]
	return len(r.addressIndexes) == 0 && (strings.HasPrefix(first, "# ") || first == "#" && r.isTitle())
}

// checkHeader returns an error if r, the result of findHeader, is likely to be a row whose account in the column index is absent.
func (r row) checkHeader(index int, column string, isBelowTitle bool, warn func(message string)) error {
	if len(r.fields) == 0 || r.isComment() {
		return nil
	}
	title := r.fields[min(index, len(r.fields)-1)]
	switch {
	case title == "":
		return fmt.Errorf("line %d, column %d is empty, expected an account ID or the column's title", r.line, index+1)
	case accountTitlePattern.MatchString(title) || strings.EqualFold(title, strings.TrimSpace(column)):
	case strings.HasPrefix(title, "#") || isBelowTitle && index == 0: // A title in the first column may be the header itself.
		return fmt.Errorf("line %d, column %d: %.40q is not an account ID; if it is the column's title, give it as --column", r.line, index+1, title)
	default:
		warn(fmt.Sprintf("line %d is skipped as a header, with the title %.40q", r.line, title))
	}
	return nil
}

// isTitle reports whether only the first field has text.
func (r row) isTitle() bool { return strings.Join(r.fields[1:], "") == "" }

// countDataFields returns the number of fields before a trailing comment and trailing empty fields.
func (r row) countDataFields() (count int) {
	for index, field := range r.fields {
		if index > 0 && strings.HasPrefix(field, "# ") {
			break
		} else if field != "" {
			count = index + 1
		}
	}
	return count
}

// countTitles returns the number of fields before trailing empty fields. A title may start like a comment, as "# of orders" does.
func (r row) countTitles() (count int) {
	for index, field := range r.fields {
		if field != "" {
			count = index + 1
		}
	}
	return count
}

// findAccountColumns maps each index at which a row with at most maxDataFields has an address to the lowest field count of those rows.
func findAccountColumns(rows []row, maxDataFields int) map[int]int {
	fieldCounts := map[int]int{}
	for _, current := range rows {
		if current.countDataFields() > maxDataFields {
			continue
		}
		for _, index := range current.addressIndexes {
			if count, exists := fieldCounts[index]; !exists || len(current.fields) < count {
				fieldCounts[index] = len(current.fields)
			}
		}
	}
	return fieldCounts
}

// allowsShift reports whether r, the result of findHeader, has a title at index that extra fields in rows can misalign.
func (r row) allowsShift(index int, column string, rows []row) bool {
	if index >= len(r.fields) {
		return false
	}
	// Both parts of a split field precede a shifted one. Row names without a title misalign every title, and lengthen every row.
	return index >= 2 || strings.EqualFold(r.fields[index], strings.TrimSpace(column)) &&
		!slices.ContainsFunc(rows, func(current row) bool { return !current.isComment() && len(current.fields) <= len(r.fields) })
}

// mayBeShifted reports whether r has more fields than header, and an extra field may have moved another
// column's value to index. accountColumns is the result of findAccountColumns.
func (r row) mayBeShifted(index int, header row, accountColumns map[int]int) bool {
	if len(r.fields) <= len(header.fields) {
		return false
	}
	hasAccountInShorterRow := func(column int) bool { return accountColumns[column] > 0 && accountColumns[column] < len(r.fields) }
	for earlier, field := range r.fields[:index] {
		if hasAccountInShorterRow(earlier) && field != "" && !slices.Contains(r.addressIndexes, earlier) {
			return true
		}
	}
	maxShift := r.countDataFields() - header.countTitles()
	return slices.ContainsFunc(r.addressIndexes, func(later int) bool {
		return later > index && later <= index+maxShift && !hasAccountInShorterRow(later)
	})
}

// getAccount returns the account in a column. A field of a row with another delimiter is cut at it.
func (r row) getAccount(index int) (string, error) {
	if index >= len(r.fields) {
		return "", fmt.Errorf("the row has only %d columns", len(r.fields))
	}
	field := r.fields[index]
	if count := countAddresses(field); count > 1 {
		return "", fmt.Errorf("it has %d accounts, expected one on each line", count)
	} else if strings.HasPrefix(field, "#") && count > 0 {
		return "", errors.New("a comment has an account; remove the # to include the account, or the line to omit it")
	} else if strings.HasPrefix(field, "#") {
		return "", fmt.Errorf("%.40q is not an account ID; a comment starts with # and a space", field)
	}
	if end := strings.IndexAny(field, delimiters); end >= 0 {
		field = strings.TrimSpace(field[:end])
	}
	return field, CheckAccount(field)
}

// findHeader returns the row of column titles among the rows before the first account, or the zero row.
// Only titles above it, and comments, may be beside it, since any other row may be meant to name an account.
func findHeader(rows []row) (header row, isBelowTitle bool, err error) {
	candidates := slices.DeleteFunc(slices.Clone(rows), row.isComment)
	if len(candidates) == 0 { // the header may be a comment
		candidates = rows[max(0, len(rows)-1):]
	}
	titleCount := max(0, slices.IndexFunc(candidates, func(current row) bool { return !current.isTitle() }))
	if index := slices.IndexFunc(candidates[:titleCount], func(title row) bool { return strings.HasPrefix(title.fields[0], "#") }); index >= 0 {
		return row{}, false, fmt.Errorf("line %d has no account ID; a comment starts with # and a space", candidates[index].line)
	}
	switch candidates = candidates[titleCount:]; len(candidates) {
	case 0:
		return row{}, false, nil
	case 1:
		return candidates[0], titleCount > 0, nil
	}
	return row{}, false, fmt.Errorf("line %d has no account ID, expected at most one header row before the accounts", candidates[1].line)
}

func findOnlyColumn(rows []row, header []string) (int, error) {
	describeColumn := func(index int) string {
		if index < len(header) {
			return fmt.Sprintf("%d (%.40q)", index+1, header[index])
		}
		return fmt.Sprint(index + 1)
	}
	first := rows[0].addressIndexes[0]
	for _, current := range rows {
		for _, index := range current.addressIndexes {
			if index != first {
				return 0, fmt.Errorf("line %d: both column %s and column %s have accounts; select one with --column NAME or --column NUMBER, or put each account on its own line",
					current.line, describeColumn(first), describeColumn(index))
			}
		}
	}
	return first, nil
}

// findNamedColumn takes column as a number if it is one, and else as a title in any case.
func findNamedColumn(column string, header []string) (int, error) {
	if number, err := strconv.Atoi(column); err == nil && number > 0 {
		return number - 1, nil
	}
	matches := func(title string) bool { return strings.EqualFold(title, strings.TrimSpace(column)) }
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
