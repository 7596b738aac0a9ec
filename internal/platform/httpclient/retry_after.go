package httpclient

import (
	"net/http"
	"strconv"
	"strings"
	"time"
)

const maxRetryAfter = 10 * time.Minute

// ParseRetryAfter returns the delay that a Retry-After value states, at most 10 minutes, or 0 if it states none.
func ParseRetryAfter(value string, now time.Time) time.Duration {
	if seconds, err := strconv.ParseUint(strings.TrimSpace(value), 10, 32); err == nil {
		return min(time.Duration(seconds)*time.Second, maxRetryAfter)
	}
	if date, err := http.ParseTime(value); err == nil {
		return max(0, min(date.Sub(now), maxRetryAfter))
	}
	return 0
}
