package httpclient

import (
	"crypto/sha256"
	"fmt"
	"net/url"
	"strings"
	"unicode"
)

// HiddenKeyPrefix starts each path element of GetDisplayURL that replaces a key.
const HiddenKeyPrefix = "***"

// GetDisplayURL returns address as status, logs and errors show it: without user information, query, fragment or keys in its path.
func GetDisplayURL(address *url.URL) string {
	elements := strings.Split(address.EscapedPath(), "/")
	for index, element := range elements {
		if mayBeKey(element) { // The hash distinguishes URLs that differ only here.
			hash := sha256.Sum256([]byte(element))
			elements[index] = fmt.Sprintf("%s%x", HiddenKeyPrefix, hash[:4])
		}
	}
	return GetOrigin(address) + strings.Join(elements, "/")
}

// GetDisplayName returns the GetDisplayURL of name if that is an HTTP URL, and otherwise name. It is idempotent.
func GetDisplayName(name string) string {
	if !strings.HasPrefix(name, "http://") && !strings.HasPrefix(name, "https://") {
		return name
	}
	address, err := url.Parse(name)
	if err != nil {
		return HiddenKeyPrefix
	}
	return GetDisplayURL(address)
}

// HideKeys returns text, which may quote address, without the query of address and the keys in its path.
func HideKeys(text string, address *url.URL) string {
	if address.RawQuery != "" {
		text = strings.ReplaceAll(text, address.RawQuery, HiddenKeyPrefix)
	}
	for element := range strings.SplitSeq(address.EscapedPath(), "/") {
		if mayBeKey(element) {
			text = strings.ReplaceAll(text, element, HiddenKeyPrefix)
		}
	}
	return text
}

// mayBeKey reports whether a path element may be the API key of a provider. The directories of an archive or a lake are short or lower-case words.
func mayBeKey(element string) bool {
	return len(element) >= 8 && strings.ContainsFunc(element, unicode.IsUpper) || len(element) >= 16 && strings.ContainsFunc(element, unicode.IsDigit)
}
