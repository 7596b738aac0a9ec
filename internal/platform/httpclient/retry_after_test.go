package httpclient

import (
	"testing"
	"time"
)

func FuzzParseRetryAfter(f *testing.F) {
	f.Add("4294967295")
	f.Add("Wed, 21 Oct 2099 07:28:00 GMT")
	f.Fuzz(func(t *testing.T, value string) {
		if actual := ParseRetryAfter(value, time.Now()); actual < 0 || actual > maxRetryAfter {
			t.Errorf("Retry-After %q: expected 0 to %s, actual %s", value, maxRetryAfter, actual)
		}
	})
}
