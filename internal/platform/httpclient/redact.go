package httpclient

import (
	"encoding/base64"
	"errors"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strings"
)

// minSharedCharacters is the length from which a part of a secret is hidden within a longer word.
const minSharedCharacters = 8

// maxRedactedBytes bounds the text that is searched for secrets.
const maxRedactedBytes = 4800

// wordPattern matches an escape sequence, or else captures a word. Words survive the ways in which a server may quote a URL.
var wordPattern = regexp.MustCompile(`%(?:25)*[0-9A-Fa-f]{2}|\\u[0-9A-Fa-f]{4}|([\pL\pN]+)`)

// HideAllButOrigin returns the start of text, which a server may have written, without any word of the
// user information, path or query values of address, whatever its shape, case or escaping.
func HideAllButOrigin(text string, address *url.URL) string {
	if len(text) > maxRedactedBytes { // The cut must leave no part of a word.
		text = strings.TrimRightFunc(text[:maxRedactedBytes], func(character rune) bool { return character != ' ' })
	}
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

// redactedError has the identity of its cause, but another message.
type redactedError struct {
	cause   error
	message string
}

func (e *redactedError) Error() string        { return e.message }
func (e *redactedError) Is(target error) bool { return errors.Is(e.cause, target) }

// RedactError is HideAllButOrigin for an error of net/http or of a decoder.
func RedactError(err error, address *url.URL) error {
	if wrapper, ok := errors.AsType[*url.Error](err); ok {
		err = wrapper.Err // the wrapper quotes the URL
	}
	message := HideAllButOrigin(err.Error(), address)
	if _, isLocal := errors.AsType[*net.OpError](err); isLocal || message == err.Error() {
		return err
	}
	return &redactedError{err, message}
}
