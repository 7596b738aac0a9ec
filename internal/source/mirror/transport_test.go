package mirror_test

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/testutil"
	"ledgersync/internal/testutil/bubble"
	"ledgersync/internal/wire/protocol"
)

// sendPart declares the whole file and sends its first sizeBytes.
func (b *testBucket) sendPart(writer http.ResponseWriter, sizeBytes int) {
	writer.Header().Set("Content-Length", strconv.Itoa(len(b.file)))
	writer.Header().Set("Accept-Ranges", "bytes")
	_, _ = writer.Write(b.file[:sizeBytes])
	writer.(http.Flusher).Flush()
}

func TestInterruptedBucketIsResumed(t *testing.T) {
	bucket := newTestBucket(t, 4<<20)
	for name, interrupt := range map[string]func(*http.Request){
		"reset": func(*http.Request) { panic(http.ErrAbortHandler) },
		"stall": func(request *http.Request) { <-request.Context().Done() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Run(t, func(t *bubble.T) {
				var resumeCount atomic.Int32
				pool := newPool(t, newConfig(startServer(t, func(writer http.ResponseWriter, request *http.Request) {
					switch {
					case request.Header.Get("Range") == "":
						bucket.sendPart(writer, len(bucket.file)*9/10)
						interrupt(request)
					case resumeCount.Add(1) == 1 && name == "reset":
						writer.WriteHeader(http.StatusServiceUnavailable)
					default:
						bucket.serve(writer, request)
					}
				})))
				require.NoError(t, bucket.fetch(t, pool))
				if stats := pool.GetStats()[0]; stats.RejectedCount != 0 || resumeCount.Load() == 0 {
					t.Errorf("expected a Range request and no rejection, actual %d and %+v", resumeCount.Load(), stats)
				}
			})
		})
	}
}

func TestTransportErrorsAreNotCorruption(t *testing.T) {
	bucket := newTestBucket(t, 64<<10)
	for name, handler := range map[string]http.HandlerFunc{
		"reset without range support": func(writer http.ResponseWriter, _ *http.Request) {
			bucket.sendPart(writer, 1000)
			panic(http.ErrAbortHandler)
		},
		"close-delimited body": func(writer http.ResponseWriter, _ *http.Request) {
			connection, _, _ := http.NewResponseController(writer).Hijack()
			defer connection.Close()
			fmt.Fprintf(connection, "HTTP/1.0 200 OK\r\n\r\n%s", bucket.file[:1000])
		},
		"403":     func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusForbidden) },
		"silence": func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() },
		"redirect loop": func(writer http.ResponseWriter, request *http.Request) {
			http.Redirect(writer, request, request.URL.Path, http.StatusFound)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Run(t, func(t *bubble.T) {
				config := newConfig(startServer(t, handler), t.TempDir())
				config.TransientTimeout = 100 * time.Millisecond
				pool := newPool(t, config)
				requireNoGoodCopy(t, bucket.fetch(t, pool), protocol.AnswerTransient, protocol.AnswerMissing)
				if stats := pool.GetStats()[0]; stats.RejectedCount != 0 || stats.TransientErrors == 0 {
					t.Errorf("expected only transient errors, actual %+v", stats)
				}
			})
		})
	}
}

func TestEndlessStreamsAreRejected(t *testing.T) {
	bucket := newTestBucket(t, 4)
	for name, member := range map[string][]byte{
		"zeros":         compressBytes(t, make([]byte, 1<<20)),
		"valid records": compressBytes(t, []byte(strings.Repeat(string(archive.AppendRecord(nil, make([]byte, 1<<16))), 16))),
		"huge record":   compressBytes(t, []byte("\xff\xff\xff\xfc")),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bubble.Run(t, func(t *bubble.T) {
				pool := newPool(t, newConfig(startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
					for block, err := []byte(strings.Repeat(string(member), 100)), error(nil); err == nil; {
						_, err = writer.Write(block)
					}
				})))
				err := pool.GetBucket(t.Context(), bucket.hash, func(content io.Reader) error {
					_, err := io.Copy(io.Discard, content)
					return err
				})
				requireNoGoodCopy(t, err, protocol.AnswerInvalid)
			})
		})
	}
}

func TestContentEncoding(t *testing.T) {
	bucket := newTestBucket(t, 1000)
	for name, body := range map[string][]byte{"label only": bucket.file, "second layer": compressBytes(t, bucket.file)} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, func(t *bubble.T) {
				require.NoError(t, bucket.fetch(t, newPool(t, newConfig(startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
					writer.Header().Set("Content-Encoding", "gzip")
					_, _ = writer.Write(body)
				})))))
			})
		})
	}
}

func TestCached404IsRevalidated(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		bucket := newTestBucket(t, 1000)
		pool := newPool(t, newConfig(startServer(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.RawQuery == "" {
				http.NotFound(writer, request)
				return
			}
			bucket.serve(writer, request)
		})))
		require.NoError(t, bucket.fetch(t, pool))
	})
}

func TestRevalidationOmitsAQueryThatTheMirrorRefuses(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		bucket := newTestBucket(t, 1000)
		pool := newPool(t, newConfig(startServer(t, func(writer http.ResponseWriter, request *http.Request) {
			switch {
			case request.URL.RawQuery != "":
				writer.WriteHeader(http.StatusBadRequest)
			case request.Header.Get("Cache-Control") != "no-cache":
				http.NotFound(writer, request)
			default:
				bucket.serve(writer, request)
			}
		})))
		require.NoError(t, bucket.fetch(t, pool))
	})
}

func TestRetryAfterIsHonored(t *testing.T) {
	t.Parallel()
	bubble.Run(t, func(t *bubble.T) {
		bucket := newTestBucket(t, 1000)
		var refusedAt atomic.Pointer[time.Time]
		config := newConfig(startServer(t, func(writer http.ResponseWriter, request *http.Request) {
			if now := time.Now(); refusedAt.CompareAndSwap(nil, &now) {
				writer.Header().Set("Retry-After", "1")
				writer.WriteHeader(http.StatusTooManyRequests)
				return
			}
			bucket.serve(writer, request)
		}))
		require.NoError(t, bucket.fetch(t, newPool(t, config)))
		if elapsed := time.Since(*refusedAt.Load()); elapsed < time.Second {
			t.Errorf("expected no success within Retry-After of 1s, actual %s", elapsed)
		}
	})
}

func TestCaps(t *testing.T) {
	t.Parallel()
	bubble.Run(t, func(t *bubble.T) {
		bucket := newTestBucket(t, 20<<10)
		var inFlight, excessCount atomic.Int32
		config := newConfig(startServer(t, func(writer http.ResponseWriter, request *http.Request) {
			if inFlight.Add(1) > 2 {
				excessCount.Add(1)
			}
			time.Sleep(time.Millisecond)
			inFlight.Add(-1)
			bucket.serve(writer, request)
		}))
		config.Mirrors[0].MaxConcurrency, config.Mirrors[0].MaxMbitPerSecond = 2, 8
		pool, start := newPool(t, config), time.Now()
		var group sync.WaitGroup
		for range 20 {
			group.Go(func() {
				if err := bucket.fetch(t, pool); err != nil {
					t.Error(err)
				}
			})
		}
		group.Wait()
		if elapsed := time.Since(start); excessCount.Load() > 0 || elapsed < 350*time.Millisecond {
			t.Errorf("expected at most 2 requests and 1 MB/s, actual %d excess requests and 410 kB in %s", excessCount.Load(), elapsed)
		}
	})
}

func TestAddedMirrorServesWaitingFetch(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		bucket := newTestBucket(t, 1000)
		failing := startServer(t, func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusBadGateway) })
		pool, result := newPool(t, newConfig(failing)), make(chan error)
		go func() { result <- bucket.fetch(t, pool) }()
		testutil.WaitUntil(t, "the first mirror fails", func() bool { return pool.GetStats()[0].TransientErrors > 1 })
		require.NoError(t, pool.Configure(newConfig(failing+"/", startServer(t, bucket.serve))))
		require.NoError(t, <-result)
		if stats := pool.GetStats(); stats[0].TransientErrors < 2 || stats[1].FilesVerified != 1 {
			t.Errorf("expected retained statistics and one verified file, actual %+v", stats)
		}
	})
}

func TestConsumerErrors(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		bucket, other := newTestBucket(t, 2<<20), newTestBucket(t, 1000)
		for _, expected := range []error{&fs.PathError{Op: "write", Path: "cache", Err: syscall.ENOSPC}, errors.New("unknown entry type")} {
			pool := newPool(t, newConfig(startServer(t, bucket.serve)))
			actual := pool.GetBucket(t.Context(), bucket.hash, func(io.Reader) error { return expected })
			if stats := pool.GetStats()[0]; !errors.Is(actual, expected) || stats.RejectedCount != 0 {
				t.Errorf("expected %v and no rejection, actual %v and %+v", expected, actual, stats)
			}
		}
		pool := newPool(t, newConfig(startServer(t, other.serve)))
		for _, consumeErr := range []error{errors.New("parse error on wrong content"), nil} {
			requireNoGoodCopy(t, pool.GetBucket(t.Context(), bucket.hash, func(io.Reader) error { return consumeErr }), protocol.AnswerInvalid)
		}
	})
}

func TestCredentialsStayWithTheMirror(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		bucket := newTestBucket(t, 1000)
		var isDown atomic.Bool
		target := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
			if text := fmt.Sprint(request.Header, request.URL); strings.Contains(text, "secret") || strings.Contains(text, "Authorization") {
				t.Errorf("the redirect target received credentials: %s", text)
			}
			bucket.serve(writer, request)
		})
		origin := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
			if _, password, _ := request.BasicAuth(); password != "secret" || request.URL.Query().Get("token") != "secret" ||
				!strings.HasPrefix(request.URL.Path, "/prefix/bucket/") {
				t.Errorf("the mirror received %s with password %q", request.URL, password)
			}
			if isDown.Load() {
				panic(http.ErrAbortHandler)
			}
			http.Redirect(writer, request, target+"/moved", http.StatusFound)
		})
		config := newConfig(strings.Replace(origin, "://", "://user:secret@", 1) + "/prefix/?token=secret")
		config.TransientTimeout = time.Millisecond
		pool := newPool(t, config)
		require.NoError(t, bucket.fetch(t, pool))
		isDown.Store(true)
		err := bucket.fetch(t, pool)
		requireNoGoodCopy(t, err, protocol.AnswerTransient)
		if text := fmt.Sprint(err, pool.GetStats()); strings.Contains(text, "secret") {
			t.Errorf("credentials appear in %s", text)
		}
	})
}

func TestNormalizeURL(t *testing.T) {
	for text, expected := range map[string]string{
		"https://user:secret@host/a/b//?token=secret": "https://host/***ca978112/***3e23e816",
		"https://history.stellar.org/prd/core-live":   "https://history.stellar.org/prd/core-live",
		"htp://host/secret":                           "",
		"http://host:port/secret":                     "",
		"http://host/a@secret":                        "",
		" HTTP://host:80/\r\n":                        "http://host:80",
		"file:///srv/my%20archive/":                   "file:///srv/my%20archive",
		"/srv/my archive/":                            "file:///srv/my%20archive",
		"":                                            "",
		"ftp://user:secret@host":                      "",
		"http:///path":                                "",
		"file://relative/path":                        "",
		"user:secret@host/path":                       "",
		"http://user:secret/x@host":                   "",
		"http://user:1/secret@host":                   "",
		"http://user:secret?@host":                    "",
		"http://host:port/?token=secret":              "",
	} {
		actual, err := mirror.NormalizeURL(text)
		if actual != expected || (err == nil) != (expected != "") || strings.Contains(fmt.Sprint(err), "secret") {
			t.Errorf("NormalizeURL(%q): expected %q, actual %q, %v", text, expected, actual, err)
		}
	}
}

func FuzzNormalizeURL(f *testing.F) {
	f.Add("https://user:password@host/prefix/?token=1")
	f.Add("file:///srv/archive")
	f.Fuzz(func(t *testing.T, text string) {
		if name, err := mirror.NormalizeURL(text); err == nil && strings.HasPrefix(name, "http") && strings.ContainsAny(name, "@?") {
			t.Errorf("name %q retains user information or a query", name)
		}
	})
}

func TestErrorPageIsNamedAsSuch(t *testing.T) {
	t.Parallel()
	bubble.Run(t, func(t *bubble.T) {
		pool := newPool(t, newConfig(startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(writer, "\n<!doctype html><title>Maintenance</title>")
		})))
		failure := requireNoGoodCopy(t, newTestBucket(t, 1<<10).fetch(t, pool), protocol.AnswerInvalid)
		if reason := failure.Answers[0].Reason; !strings.Contains(reason, "HTML") {
			t.Errorf("expected a reason that names HTML, actual %q", reason)
		}
	})
}

func TestKeyInThePathAppearsInNoErrorOrStatistic(t *testing.T) {
	t.Parallel()
	bubble.Run(t, func(t *bubble.T) {
		config := newConfig(startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Location", "http://host:port/login?key=secret")
			writer.WriteHeader(http.StatusFound)
		}) + "/secret")
		config.TransientTimeout = time.Millisecond
		pool := newPool(t, config)
		err := newTestBucket(t, 100).fetch(t, pool)
		requireNoGoodCopy(t, err, protocol.AnswerTransient)
		if text := fmt.Sprint(err, pool.GetStats()); strings.Contains(text, "secret") {
			t.Errorf("the key appears in %s", text)
		}
	})
}
