package access

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

const (
	secret     = "hunter2hunter2"
	tokenTable = "[[token]]\nname = 'team'\nscopes = ['query']\n"
	validTable = tokenTable + "secret = '" + secret + "'\n"
)

// testGuard is a Guard whose file can be replaced.
type testGuard struct {
	Guard
	t      testing.TB
	tokens *Tokens
}

func newTestGuard(t testing.TB, content string) *testGuard {
	g := &testGuard{t: t}
	g.GetTokens = func() *Tokens { return g.tokens }
	g.loadTokens(content)
	return g
}

func (g *testGuard) loadTokens(content string) {
	g.t.Helper()
	var err error
	if g.tokens, err = ParseTokens([]byte(content), g.tokens); err != nil {
		g.t.Fatalf("%q: %v", content, err)
	}
}

func (g *testGuard) beginExchange(secret string) *Exchange {
	return g.Begin(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil), secret)
}

// requireStatuses sends one request for each of expected.
func (g *testGuard) requireStatuses(secret string, scopes Scopes, expected ...int) {
	g.t.Helper()
	for index, expectedCode := range expected {
		exchange, code := g.beginExchange(secret), http.StatusOK
		if refusal := exchange.Admit(scopes); refusal != nil {
			code = refusal.StatusCode
		}
		if exchange.End(true); code != expectedCode {
			g.t.Errorf("request %d with %q for [%s]: expected %d, actual %d", index, secret, scopes, expectedCode, code)
		}
	}
}

func TestBareTokenHasEveryScope(t *testing.T) {
	for _, token := range []string{"a", "YWJj+/==", "#x9!", "[x]", "two words", `name = "x"`, "token"} {
		for _, format := range []string{"%s", "%s\n", "\ufeff %s \r\n\r\n"} {
			content := fmt.Sprintf(format, token)
			guard := newTestGuard(t, content)
			for index := range scopeNames {
				guard.requireStatuses(token, 1<<index, 200)
			}
			guard.requireStatuses("", AllScopes, 401)
			if actual, err := SelectClientToken([]byte(content)); actual != token {
				t.Errorf("client token of %q: actual %q, %v", content, actual, err)
			}
		}
	}
}

func TestRemnantOfANamedFileIsNoBareToken(t *testing.T) {
	for _, content := range []string{
		"[[token]]", "[[token", "[token]", "# the teams", "#", "token = []",
		"[[Token]]", "#[[token]]", "#revoked", "#3f9c0a", "#YWJj+/==",
	} {
		if tokens, err := ParseTokens([]byte(content), nil); err == nil && tokens.GetCount() > 0 {
			t.Errorf("%q: expected no token", content)
		}
	}
	newTestGuard(t, "# all revoked\n").requireStatuses("", AllScopes, 401)
}

func TestNamedTokenVariants(t *testing.T) {
	for _, content := range []string{
		validTable, "\ufeff" + strings.ReplaceAll(validTable, "\n", "  \r\n\r\n"), strings.ReplaceAll(validTable, "'query'", "' Query'"),
		fmt.Sprintf("%ssha256 = '%X'", tokenTable, sha256.Sum256([]byte(secret))), validTable + "requests_per_second = 10",
		"token = [{name = 'team', scopes = ['query'], secret = '" + secret + "'}]",
	} {
		guard := newTestGuard(t, content)
		guard.requireStatuses(secret, ScopeQuery|ScopeAudit, 200)
		guard.requireStatuses(secret, AllScopes&^ScopeQuery, 403)
		guard.requireStatuses(fmt.Sprintf("%x", sha256.Sum256([]byte(secret))), ScopeQuery, 401)
	}
}

func TestInvalidFileNamesTheCauseAndNoSecret(t *testing.T) {
	for content, expected := range map[string]string{
		"\n":                              "empty",
		"\xff\xfea\x00":                   "UTF-16",
		secret + "\n" + secret:            "line 1",
		secret + "=1\nother=2":            "line 1 has an unknown key",
		tokenTable + "secret = " + secret: "line 4",
		tokenTable:                        "exactly one of secret and sha256",
		tokenTable + "sha256 = 'abcd'":    "64 hex digits",
		validTable + validTable:           "number 2 has the same secret",
		validTable + "name = 'other'":     "invalid TOML",
		validTable + "expire = 1":         "line 5 has an unknown key",
		validTable + "expires = 'soon'":   "expires is invalid",
		validTable + "burst = 5":          "without requests_per_second",

		validTable + "requests_per_second = 0":                         "requests_per_second is 0",
		validTable + "requests_per_second = nan":                       "requests_per_second is NaN",
		validTable + "requests_per_second = 1\nburst = 0":              "burst is 0",
		validTable + "max_concurrent_requests = -1":                    "max_concurrent_requests is -1",
		strings.Replace(validTable, "query", secret, 1):                "element 1 of scopes",
		strings.Replace(validTable, "'query'", "", 1):                  "scopes is absent",
		strings.Replace(validTable, "team", "a b", 1):                  "name is absent or invalid",
		fmt.Sprintf("%ssha256 = '%x'", tokenTable, sha256.Sum256(nil)): "empty secret",
	} {
		if _, err := ParseTokens([]byte(content), nil); !strings.Contains(fmt.Sprint(err), expected) || strings.Contains(err.Error(), secret) {
			t.Errorf("%q: expected an error with %q and without the secret, actual %v", content, expected, err)
		}
	}
}

func TestClientTakesOnlyTheDefaultToken(t *testing.T) {
	if token, err := SelectClientToken([]byte(validTable)); err == nil {
		t.Errorf("expected an error, actual %q", token)
	}
	table := strings.Replace(tokenTable, "team", DefaultTokenName, 1)
	content := validTable + table + "secret = 'expired'\nexpires = 1990-01-01\n" + table + "secret = 'old'\n" + table + "secret = 'new'\n"
	if token, err := SelectClientToken([]byte(content)); token != "old" {
		t.Errorf("expected old, actual %q, %v", token, err)
	}
}

func TestTokenExpires(t *testing.T) {
	for _, value := range strings.Fields("2000-01-02 2000-01-02T00:00:00 2000-01-02T01:00:00+01:00 '2000-01-02' '2000-01-02T00:00:00Z'") {
		synctest.Test(t, func(t *testing.T) { // It starts at 2000-01-01T00:00:00Z.
			guard := newTestGuard(t, validTable+"expires = "+value)
			time.Sleep(24*time.Hour - time.Nanosecond)
			guard.requireStatuses(secret, ScopeQuery, 200)
			time.Sleep(time.Nanosecond)
			guard.requireStatuses(secret, ScopeQuery, 401)
		})
	}
}

func TestRateLimitBelongsToTheNameAndSurvivesAReload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = "requests_per_second = 0.5\nburst = 3\n"
		other := strings.NewReplacer("team", "other", secret, "other").Replace(validTable) + limit
		guard := newTestGuard(t, validTable+limit+other)
		guard.requireStatuses(secret, ScopeAudit, 403, 403, 403)
		guard.requireStatuses(secret, ScopeQuery, 200, 200, 200, 429)
		guard.loadTokens(validTable + limit + other + tokenTable + "secret = 'new'\n" + limit)
		guard.requireStatuses("new", ScopeQuery, 429)
		guard.requireStatuses("other", ScopeQuery, 200)
		time.Sleep(2 * time.Second)
		batch := guard.beginExchange("new")
		if refusal := batch.Admit(ScopeQuery); refusal != nil {
			t.Fatal(refusal)
		}
		batch.ChargeBatch(10)
		if refusal := guard.beginExchange(secret).Admit(ScopeQuery); refusal == nil || refusal.RetryAfter != 20*time.Second {
			t.Errorf("after a batch of 10: expected a delay of 20 s, actual %+v", refusal)
		}
		time.Sleep(20 * time.Second)
		guard.requireStatuses(secret, ScopeQuery, 200, 429)
	})
}

func TestConcurrencyLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		content := validTable + "max_concurrent_requests = 1\nrequests_per_second = 2"
		guard := newTestGuard(t, content)
		running := guard.beginExchange(secret)
		if refusal := running.Admit(ScopeQuery); refusal != nil {
			t.Fatal(refusal)
		}
		guard.loadTokens(content)
		guard.requireStatuses(secret, ScopeQuery, 429, 429)
		running.End(false)
		guard.requireStatuses(secret, ScopeQuery, 200, 429)
		time.Sleep(time.Second)
		guard.requireStatuses(secret, ScopeQuery, 200, 200)
	})
}

func TestRevocationEndsOnlyEventStreams(t *testing.T) {
	for contentType, isEnded := range map[string]bool{"text/event-stream; charset=utf-8": true, "application/json": false} {
		guard := newTestGuard(t, validTable)
		exchange := guard.beginExchange(secret)
		exchange.Header().Set("Content-Type", contentType)
		if refusal := exchange.Admit(ScopeQuery); refusal != nil {
			t.Fatal(refusal)
		}
		guard.loadTokens(validTable)
		if _, err := exchange.Write([]byte("a")); err != nil {
			t.Errorf("%s after a reload: %v", contentType, err)
		}
		guard.loadTokens("another")
		if _, err := exchange.Write([]byte("b")); (err != nil) != isEnded {
			t.Errorf("%s after the revocation: actual error %v", contentType, err)
		}
	}
}

func (g *testGuard) startLog(path string, registerer prometheus.Registerer) (stop func()) {
	var err error
	if g.Log, err = OpenLog(path, "store-0"); err != nil {
		g.t.Fatal(err)
	}
	return g.Log.Start(registerer)
}

func TestLogFollowsARotationAndIsCompleteAtTheStop(t *testing.T) {
	path := filepath.Join(t.TempDir(), "access.log")
	synctest.Test(t, func(t *testing.T) {
		guard := newTestGuard(t, validTable)
		defer guard.startLog(path, nil)()
		guard.requireStatuses(secret, ScopeQuery, 200)
		time.Sleep(flushInterval * 3 / 2)
		if err := os.Rename(path, path+".1"); err != nil {
			t.Fatal(err)
		}
		guard.beginExchange("unknown").End(false)
	})
	type logLine struct {
		Token, Store string
		Status       int
		Complete     bool
	}
	for path, expected := range map[string]logLine{path + ".1": {"team", "store-0", 200, true}, path: {"", "store-0", 0, false}} {
		var actual logLine
		content, _ := os.ReadFile(path)
		if err := json.Unmarshal(content, &actual); err != nil || actual != expected {
			t.Errorf("%s: expected %+v, actual %s, %v", path, expected, content, err)
		}
	}
}

func TestLogCountsLostLines(t *testing.T) {
	if _, err := os.Stat("/dev/full"); err != nil {
		t.Skip(err)
	}
	synctest.Test(t, func(t *testing.T) {
		guard, registry := newTestGuard(t, validTable), prometheus.NewRegistry()
		stop := guard.startLog("/dev/full", registry)
		guard.requireStatuses(secret, ScopeQuery, 200, 200)
		_, _ = guard.Log.pending.Write(make([]byte, maxPendingBytes)) // as when the disk blocks
		stop()
		if families, err := registry.Gather(); err != nil || families[0].GetMetric()[0].GetCounter().GetValue() != 3 {
			t.Errorf("expected 3 lost lines, actual %v, %v", families, err)
		}
	})
}

func FuzzParseTokens(f *testing.F) {
	f.Add([]byte(validTable + "expires = 2030-01-01\nrequests_per_second = 1\nburst = 2"))
	f.Fuzz(func(t *testing.T, content []byte) {
		if tokens, err := ParseTokens(content, nil); err == nil && tokens.byHash[sha256.Sum256(nil)] != nil {
			t.Errorf("%q admits a request without a token", content)
		}
	})
}

func BenchmarkExchange(b *testing.B) {
	const limits = "expires = 2999-01-01\nrequests_per_second = 1e9\nmax_concurrent_requests = 1000"
	for _, name := range []string{"open", "bare", "limited", "logged"} {
		b.Run(name, func(b *testing.B) {
			guard := newTestGuard(b, validTable+limits)
			switch name {
			case "open":
				guard.GetTokens = nil
			case "bare":
				guard.loadTokens(secret)
			case "logged":
				defer guard.startLog(os.DevNull, nil)()
			}
			b.ReportAllocs()
			b.RunParallel(func(iterations *testing.PB) {
				writer, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/v1/ledgers/2", nil)
				for iterations.Next() {
					exchange := guard.Begin(writer, request, secret)
					exchange.Route = "GET /v1/ledgers/{sequence}"
					if refusal := exchange.Admit(ScopeQuery); refusal != nil {
						b.Error(refusal)
					}
					exchange.End(true)
				}
			})
		})
	}
}
