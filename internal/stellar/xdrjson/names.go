package xdrjson

import (
	"maps"
	"regexp"
	"slices"
	"strings"
)

var (
	// wordEnd and acronymEnd match the word boundaries within a name in camel case.
	wordEnd    = regexp.MustCompile(`([a-z][0-9]*)([A-Z])`)
	acronymEnd = regexp.MustCompile(`([A-Z][0-9]*)([A-Z][a-z])`)
	// numberStart matches a word that starts with a digit, which a case name joins to the word before.
	numberStart = regexp.MustCompile(`_([0-9])`)
)

// formatFieldName returns name in snake case.
func formatFieldName(name string) string {
	return strings.ToLower(acronymEnd.ReplaceAllString(wordEnd.ReplaceAllString(name, "${1}_$2"), "${1}_$2"))
}

// formatEnumNames returns the names in snake case. If there are several, it removes their common prefix up to an underscore.
func formatEnumNames(names map[int32]string) map[int32]string {
	sorted := slices.Sorted(maps.Values(names))
	prefixLength := 0
	if first, last := sorted[0], sorted[len(sorted)-1]; len(sorted) > 1 {
		for index := 0; index < min(len(first), len(last)) && first[index] == last[index]; index++ {
			if first[index] == '_' {
				prefixLength = index + 1
			}
		}
	}
	formatted := make(map[int32]string, len(names))
	for tag, name := range names {
		formatted[tag] = numberStart.ReplaceAllString(formatFieldName(name[prefixLength:]), "$1")
	}
	return formatted
}
