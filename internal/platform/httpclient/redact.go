package httpclient

import (
	"encoding/base64"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

// minSharedCharacters is the length from which a part of a secret is hidden within a longer word.
const minSharedCharacters = 8

// wordPattern matches an escape sequence, or else captures a word. Words survive the ways in which a server may quote a URL.
var wordPattern = regexp.MustCompile(`%(?:25)*[0-9A-Fa-f]{2}|\\u[0-9A-Fa-f]{4}|([\pL\pN]+)`)

// HideAllButOrigin returns text, which a server may have written, without any word of the
// user information, path or query values of address, whatever its shape, case or escaping.
func HideAllButOrigin(text string, address *url.URL) string {
	secrets := []string{address.Path, address.EscapedPath()}
	for parameter := range strings.SplitSeq(address.RawQuery, "&") {
		if _, value, _ := strings.Cut(parameter, "="); strings.Trim(value, "=") != "" { // Otherwise the name may be the key.
			parameter = value
		}
		decoded, _ := url.QueryUnescape(parameter)
		secrets = append(secrets, parameter, decoded)
	}
	if user := address.User; user != nil {
		password, _ := user.Password()
		credentials := user.Username() + ":" + password
		secrets = append(secrets, user.String(), credentials, base64.StdEncoding.EncodeToString([]byte(credentials)))
	}
	var words []string
	for _, match := range wordPattern.FindAllStringSubmatch(strings.ToLower(strings.Join(secrets, " ")), -1) {
		words = append(words, match[1])
	}
	return wordPattern.ReplaceAllStringFunc(text, func(match string) string {
		word := strings.ToLower(match)
		if slices.ContainsFunc(words, func(secret string) bool { return secret == word || sharesSubstring(secret, word) }) {
			return HiddenKeyPrefix
		}
		return match
	})
}

// sharesSubstring reports whether word has minSharedCharacters consecutive bytes of secret.
func sharesSubstring(secret, word string) bool {
	for end := minSharedCharacters; end <= len(secret); end++ {
		if strings.Contains(word, secret[end-minSharedCharacters:end]) {
			return true
		}
	}
	return false
}
