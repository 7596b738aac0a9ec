package access

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"
	"time"
	"unicode"

	"github.com/pelletier/go-toml/v2"

	"ledgersync/internal/platform/textfile"
)

// DefaultTokenName is the name of a bare token, and of the one that a client takes from a file of named tokens.
const DefaultTokenName = "default"

var (
	namePattern = regexp.MustCompile(`^[A-Za-z0-9._@-]{1,64}$`)
	// tomlLinePattern matches a comment, a token that was commented out, and what remains of a file of named tokens with
	// one line. As a bare token each would be easy to guess. A password that starts with # has other symbols too.
	tomlLinePattern = regexp.MustCompile(`(?i)^(\[+\s*token|token\s*=\s*\[|#[\w.~+/=\[\]-]*$|#.*\s)`)
)

// tokenEntry is one [[token]] table.
type tokenEntry struct {
	Name                  string   `toml:"name"`
	Secret                string   `toml:"secret"`
	SHA256                string   `toml:"sha256"`
	Scopes                []string `toml:"scopes"`
	Expires               any      `toml:"expires"`
	RequestsPerSecond     *float64 `toml:"requests_per_second"`
	Burst                 *int     `toml:"burst"`
	MaxConcurrentRequests *int     `toml:"max_concurrent_requests"`
}

// decodeTokenFile returns the tables of a token file. A bare token gives one with every scope. No error quotes a value.
func decodeTokenFile(content []byte) ([]tokenEntry, error) {
	content, err := textfile.Decode(content)
	if err != nil {
		return nil, err
	}
	text := strings.TrimSpace(string(content))
	if text == "" {
		return nil, errors.New("it is empty, expected a bearer token or [[token]] tables")
	}
	if isBareToken(text) {
		return []tokenEntry{{Name: DefaultTokenName, Secret: text, Scopes: scopeNames}}, nil
	}
	var document struct {
		Tokens []tokenEntry `toml:"token"`
	}
	err = toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(&document)
	if unknown, isUnknown := errors.AsType[*toml.StrictMissingError](err); isUnknown {
		line, _ := unknown.Errors[0].Position()
		return nil, fmt.Errorf("line %d has an unknown key, expected [[token]] tables with name, secret or sha256, scopes, "+
			"expires, requests_per_second, burst and max_concurrent_requests", line)
	}
	if syntax, isSyntax := errors.AsType[*toml.DecodeError](err); isSyntax {
		line, column := syntax.Position()
		return nil, fmt.Errorf("line %d, column %d is invalid TOML or has the wrong type; "+
			"a file with several lines must consist of [[token]] tables", line, column)
	}
	if err != nil {
		return nil, errors.New("it is invalid TOML, as with a repeated key; each token needs its own [[token]] line")
	}
	return document.Tokens, nil
}

func isBareToken(text string) bool {
	return !strings.ContainsFunc(text, unicode.IsControl) && !tomlLinePattern.MatchString(text)
}

// SelectClientToken returns the token that a client presents, given the content of a token file. Of several that are
// named DefaultTokenName, it is the first that has not expired, which during a rotation every store has.
func SelectClientToken(content []byte) (string, error) {
	entries, err := decodeTokenFile(content)
	if err != nil {
		return "", err
	}
	for _, entry := range entries {
		if entry.isUsableByClient() {
			return strings.TrimSpace(entry.Secret), nil
		}
	}
	return "", fmt.Errorf("it has no valid token with the name %q and a secret; give a file with only the client's token", DefaultTokenName)
}

func (e *tokenEntry) isUsableByClient() bool {
	parsed, _, err := e.parse()
	return err == nil && parsed.name == DefaultTokenName && e.Secret != "" && !parsed.hasExpired(time.Now())
}

// parse returns the token without its usage, and the hash of its secret.
func (e *tokenEntry) parse() (result *token, hash tokenHash, err error) {
	result = &token{quota: quota{name: strings.TrimSpace(e.Name)}}
	if !namePattern.MatchString(result.name) {
		return nil, hash, errors.New("name is absent or invalid, expected 1 to 64 letters, digits and characters of ._@-")
	}
	var scopeError, expiryError, hashError error
	result.scopes, scopeError = parseScopes(e.Scopes)
	result.expiryTime, expiryError = parseExpiry(e.Expires)
	hash, hashError = e.computeHash()
	return result, hash, errors.Join(hashError, scopeError, expiryError, e.parseLimits(&result.quota))
}

func (e *tokenEntry) computeHash() (hash tokenHash, err error) {
	secret, digits := strings.TrimSpace(e.Secret), strings.TrimSpace(e.SHA256)
	if (secret == "") == (digits == "") {
		return hash, errors.New("expected exactly one of secret and sha256")
	}
	if strings.ContainsFunc(secret, unicode.IsControl) {
		return hash, errors.New("secret has a control character")
	}
	if secret != "" {
		return sha256.Sum256([]byte(secret)), nil
	}
	decoded, err := hex.DecodeString(digits)
	if err != nil || len(decoded) != len(hash) {
		return hash, fmt.Errorf("sha256 is invalid, expected %d hex digits", 2*len(hash))
	}
	if tokenHash(decoded) == sha256.Sum256(nil) {
		return hash, errors.New("sha256 is the hash of an empty secret")
	}
	return tokenHash(decoded), nil
}

// parseExpiry returns nil for an absent value. A value without an offset is in UTC, so that all stores agree.
func parseExpiry(value any) (*time.Time, error) {
	switch value := value.(type) {
	case nil:
		return nil, nil
	case time.Time:
		return &value, nil
	case toml.LocalDate:
		return new(value.AsTime(time.UTC)), nil
	case toml.LocalDateTime:
		return new(value.AsTime(time.UTC)), nil
	case string:
		for _, layout := range []string{time.RFC3339, time.DateOnly} {
			if parsed, err := time.Parse(layout, strings.TrimSpace(value)); err == nil {
				return &parsed, nil
			}
		}
	}
	return nil, errors.New("expires is invalid, expected a date such as 2030-01-31 or a time such as 2030-01-31T12:00:00Z")
}

func (e *tokenEntry) parseLimits(limits *quota) error {
	const minRate, maxRate = 1e-3, 1e9
	if e.RequestsPerSecond != nil {
		limits.requestsPerSecond = *e.RequestsPerSecond
		if isInRange := limits.requestsPerSecond >= minRate && limits.requestsPerSecond <= maxRate; !isInRange {
			return fmt.Errorf("requests_per_second is %v, expected %v to %.0f", limits.requestsPerSecond, minRate, maxRate)
		}
		limits.burst = int(math.Ceil(limits.requestsPerSecond))
	}
	if e.Burst != nil {
		if e.RequestsPerSecond == nil {
			return errors.New("burst is set without requests_per_second")
		}
		if limits.burst = *e.Burst; limits.burst < 1 {
			return fmt.Errorf("burst is %d, expected at least 1", limits.burst)
		}
	}
	if e.MaxConcurrentRequests != nil {
		if limits.maxConcurrentRequests = *e.MaxConcurrentRequests; limits.maxConcurrentRequests < 1 {
			return fmt.Errorf("max_concurrent_requests is %d, expected at least 1", limits.maxConcurrentRequests)
		}
	}
	return nil
}
