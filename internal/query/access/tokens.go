package access

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// tokenHash is the SHA-256 of a secret. The duration of a lookup by it reveals nothing about any secret.
type tokenHash [sha256.Size]byte

// Tokens is the content of a token file. It is safe for concurrent use.
type Tokens struct {
	byHash map[tokenHash]*token
	usages map[quota]*usage
}

type token struct {
	quota
	scopes     Scopes
	expiryTime *time.Time // nil if it does not expire
	usage      *usage
}

// quota is the limits of a name. Zero is no limit. Tokens with equal quotas, such as the old and the new one of a team, share one usage.
type quota struct {
	name                         string
	requestsPerSecond            float64
	burst, maxConcurrentRequests int
}

type usage struct {
	limiter      *rate.Limiter // nil without a rate limit
	requestCount atomic.Int64  // in progress; counted only under a limit
}

// ParseTokens parses a token file. A quota that previous also has keeps its usage. previous may be nil.
func ParseTokens(content []byte, previous *Tokens) (*Tokens, error) {
	entries, err := decodeTokenFile(content)
	if err != nil {
		return nil, err
	}
	tokens := &Tokens{byHash: map[tokenHash]*token{}, usages: map[quota]*usage{}}
	for index, entry := range entries {
		parsed, hash, err := entry.parse()
		if err != nil {
			return nil, fmt.Errorf("[[token]] number %d: %w", index+1, err)
		}
		if other := tokens.byHash[hash]; other != nil {
			return nil, fmt.Errorf("[[token]] number %d has the same secret as an earlier one, named %s", index+1, other.name)
		}
		parsed.usage = tokens.addUsage(parsed.quota, previous)
		tokens.byHash[hash] = parsed
	}
	return tokens, nil
}

func (t *Tokens) addUsage(limits quota, previous *Tokens) *usage {
	shared := t.usages[limits]
	if shared == nil && previous != nil {
		shared = previous.usages[limits]
	}
	if shared == nil {
		if shared = new(usage); limits.requestsPerSecond > 0 {
			shared.limiter = rate.NewLimiter(rate.Limit(limits.requestsPerSecond), limits.burst)
		}
	}
	t.usages[limits] = shared
	return shared
}

// GetCount returns the number of tokens, expired ones included.
func (t *Tokens) GetCount() int { return len(t.byHash) }

func (t *token) hasExpired(now time.Time) bool {
	return t.expiryTime != nil && !now.Before(*t.expiryTime)
}

// Refusal is why a request is not served.
type Refusal struct {
	StatusCode    int
	Code, Message string
	// RetryAfter is set if StatusCode is 429.
	RetryAfter time.Duration
}

func (r *Refusal) Error() string { return r.Message }

// authorize returns nil if t, which may be nil, is valid at now and has one of scopes.
func (t *token) authorize(scopes Scopes, now time.Time) *Refusal {
	switch {
	case t == nil:
		return &Refusal{http.StatusUnauthorized, "unauthenticated", "the Authorization header has no valid bearer token", 0}
	case t.hasExpired(now):
		message := fmt.Sprintf("token %s expired at %s", t.name, t.expiryTime.UTC().Format(time.RFC3339))
		return &Refusal{http.StatusUnauthorized, "unauthenticated", message, 0}
	case t.scopes&scopes == 0:
		message := fmt.Sprintf("token %s has the scopes [%s], and this route needs one of [%s]", t.name, t.scopes, scopes)
		return &Refusal{http.StatusForbidden, "permission_denied", message, 0}
	}
	return nil
}

// acquire counts one request against the quota. Unless it is refused, the caller must call release.
func (t *token) acquire(now time.Time) *Refusal {
	if t.maxConcurrentRequests > 0 && t.usage.requestCount.Add(1) > int64(t.maxConcurrentRequests) {
		t.release()
		message := fmt.Sprintf("token %s has reached its limit of %d concurrent requests", t.name, t.maxConcurrentRequests)
		return &Refusal{http.StatusTooManyRequests, "rate_limited", message, time.Second}
	}
	if limiter := t.usage.limiter; limiter != nil && !limiter.Allow() {
		t.release()
		message := fmt.Sprintf("token %s has reached its limit of %v requests a second", t.name, t.requestsPerSecond)
		delaySeconds := (1 - limiter.TokensAt(now)) / t.requestsPerSecond
		return &Refusal{http.StatusTooManyRequests, "rate_limited", message, time.Duration(delaySeconds * float64(time.Second))}
	}
	return nil
}

func (t *token) release() {
	if t.maxConcurrentRequests > 0 {
		t.usage.requestCount.Add(-1)
	}
}
