// Package spreadsheet writes CSV (RFC 4180) that spreadsheets open correctly.
package spreadsheet

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

// byteOrderMark makes Excel read the file as UTF-8.
const byteOrderMark = "\xef\xbb\xbf"

// formulaStarts holds the characters that start a formula, in both widths, and the escape itself.
const formulaStarts = "=+-@'＝＋－＠"

// AppendHeader appends the first line of a file.
func AppendHeader(text []byte, columns ...string) []byte {
	return AppendRow(append(text, byteOrderMark...), columns...)
}

// AppendRow appends a line. Each field is a number, the program's own text, or a result of EscapeText.
func AppendRow(text []byte, fields ...string) []byte {
	for index, field := range fields {
		if index > 0 {
			text = append(text, ',')
		}
		text = append(text, field...)
	}
	return append(text, "\r\n"...)
}

func isPlain(text string) bool {
	for index := range len(text) {
		if c := text[index]; (c < '0' || c > ':') && (c|0x20 < 'a' || c|0x20 > 'z') && (index == 0 || (c != '.' && c != '-')) {
			return false
		}
	}
	return true
}

// EscapeText returns the field for text from outside. A spreadsheet never takes
// it for a formula: one that would be gets an apostrophe in front. Control
// characters and bytes that are not UTF-8 become \xNN or \uNNNN.
func EscapeText(text string) string {
	if isPlain(text) {
		return text
	}
	var field strings.Builder
	field.WriteByte('"')
	if first, _ := utf8.DecodeRuneInString(strings.TrimSpace(text)); strings.ContainsRune(formulaStarts, first) {
		field.WriteByte('\'')
	}
	for len(text) > 0 {
		character, sizeBytes := utf8.DecodeRuneInString(text)
		switch {
		case sizeBytes == 1 && (character == utf8.RuneError || unicode.IsControl(character)):
			fmt.Fprintf(&field, `\x%02x`, text[0])
		case unicode.In(character, unicode.Cc, unicode.Bidi_Control, unicode.Zl, unicode.Zp):
			fmt.Fprintf(&field, `\u%04x`, character)
		case character == '"':
			field.WriteString(`""`)
		default:
			field.WriteRune(character)
		}
		text = text[sizeBytes:]
	}
	field.WriteByte('"')
	return field.String()
}

// numericText matches text that has only the parts of a number, an amount, a date or a time.
var numericText = regexp.MustCompile(`(?i)^(\d[etz]?|[\p{Nd}\p{Sc}\p{Zs}.,:/%()+−-]|[ap]m| [ap]|` +
	`jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sept?(ember)?|oct(ober)?|nov(ember)?|dec(ember)?)+$`)

// constantText matches a spreadsheet's Boolean and error values.
var constantText = regexp.MustCompile(`(?i)^ *(true|false|#n/a|#[a-z/0]+[!?]) *$`)

// EscapeIdentifier is EscapeText for text that must be shown exactly, such as a memo. Text such as 007, 1e5 or
// Jan 5 also gets an apostrophe in front. A plain integer does not, since that is how programs read an ID.
func EscapeIdentifier(text string) string {
	isInteger := strings.Trim(text, "0123456789") == "" && (len(text) < 2 || text[0] != '0')
	if !isInteger && (strings.ContainsFunc(text, unicode.IsDigit) && numericText.MatchString(text) || constantText.MatchString(text)) {
		return `"'` + text + `"`
	}
	return EscapeText(text)
}
