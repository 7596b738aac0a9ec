package httpclient

import (
	"crypto/sha256"
	"fmt"
	"net/url"
	"regexp"
	"strings"
)

const (
	// HiddenKeyPrefix starts each hidden path element of GetDisplayURL.
	HiddenKeyPrefix = "***"
	// publicArchiveHost serves the archives of the Stellar Development Foundation, which have no keys.
	publicArchiveHost = "history.stellar.org"
	// nodeArchiveElement ends the URL of the archive that a node serves.
	nodeArchiveElement = "archive"
)

// hiddenElementPattern matches a hidden path element. Stored names of meta sources may lack the hash.
var hiddenElementPattern = regexp.MustCompile(`^\*\*\*([0-9a-f]{8})?$`)

// GetDisplayURL returns address as status, logs and errors show it: without user information, query
// or fragment, and with a hash in place of each path element, since any of them may be a key.
func GetDisplayURL(address *url.URL) string {
	elements := strings.Split(address.EscapedPath(), "/")
	for index, element := range elements {
		isPublic := address.Host == publicArchiveHost || element == "" || element == nodeArchiveElement
		if !isPublic && !hiddenElementPattern.MatchString(element) {
			hash := sha256.Sum256([]byte(element))
			elements[index] = fmt.Sprintf("%s%x", HiddenKeyPrefix, hash[:4])
		}
	}
	return GetOrigin(address) + strings.Join(elements, "/")
}

// HasHiddenPath reports whether the URL text has a path element that GetDisplayURL has replaced, so that it cannot be requested.
func HasHiddenPath(text string) bool { return strings.Contains(text, "/"+HiddenKeyPrefix) }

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

// RedactInvalidURL removes whatever may be a credential from text that is not a usable URL.
func RedactInvalidURL(text string) string {
	scheme, rest, found := strings.Cut(text, "://")
	if found {
		scheme += "://"
	} else {
		scheme, rest = "", text
	}
	queryIndex, userEnd := strings.Index(rest, "?"), strings.LastIndex(rest, "@")
	if end := strings.IndexAny(rest, "/?"); end >= 0 && end < userEnd {
		return scheme + HiddenKeyPrefix
	}
	if queryIndex >= 0 {
		rest = rest[:queryIndex]
	}
	if userEnd >= 0 {
		rest = HiddenKeyPrefix + rest[userEnd:]
	}
	if host, path, _ := strings.Cut(rest, "/"); path != "" && scheme != "file://" {
		rest = host + "/" + HiddenKeyPrefix
	}
	return scheme + rest
}
