package tip

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/network"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil/bubble"
)

func requireEqual[T any](t testing.TB, name string, expected, actual T) {
	t.Helper()
	if !reflect.DeepEqual(expected, actual) {
		t.Fatalf("%s: expected %+.200v, actual %+.200v", name, expected, actual)
	}
}

func newTestClient(t testing.TB, handler http.Handler) (*Client, *httptest.Server) {
	server := bubble.StartServer(t, handler)
	client, err := NewClient(strings.Replace(server.URL, "//", "//user:secret@", 1) + "/secret?key=secret")
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client, server
}

func openArchiveFile(t testing.TB, directory string, category archive.Category, checkpoint chain.Sequence) *archive.Decompressor {
	content, err := os.ReadFile(filepath.Join(directory, archive.GetCheckpointPath(category, checkpoint)))
	require.NoError(t, err)
	file := archive.NewDecompressor(bytes.NewReader(content))
	t.Cleanup(func() { _ = file.Close() })
	return file
}

func TestClientAgreesWithTheArchive(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		generated := generatortest.Generate(t, 200, 1)
		live, err := network.Open(t.Context(), network.Options{Directory: generated.Directory, RetentionLedgers: 100})
		require.NoError(t, err)
		defer live.Close()
		client, _ := newTestClient(t, live)

		passphrase, err := client.GetPassphrase(t.Context())
		require.NoError(t, err)
		requireEqual(t, "passphrase", generated.Manifest.Passphrase, passphrase)
		latest, err := client.GetLatest(t.Context())
		require.NoError(t, err)
		requireEqual(t, "latest", Latest{Anchor: chain.Anchor{Ledger: 200, Hash: generated.Manifest.TipHash}, Oldest: 101}, latest)

		anchor, err := client.GetAnchor(t.Context(), 191)
		require.NoError(t, err)
		expected, err := archive.ReadHeaders(openArchiveFile(t, generated.ArchiveDirectory, archive.CategoryLedger, 191), 191, &anchor)
		require.NoError(t, err)
		require.NoError(t, archive.ReadTransactions(openArchiveFile(t, generated.ArchiveDirectory, archive.CategoryTransactions, 191), expected))
		actual, err := client.GetLedgers(t.Context(), 128, 64)
		require.NoError(t, err)
		require.NoError(t, archive.ReadResults(openArchiveFile(t, generated.ArchiveDirectory, archive.CategoryResults, 191), expected))
		for index := range actual {
			if !bytes.Contains(actual[index].Meta, actual[index].Header) {
				t.Fatalf("ledger %d lacks its meta", actual[index].Sequence)
			}
			actual[index].Meta = nil
		}
		requireEqual(t, "ledgers", expected, actual)

		for _, ledger := range []chain.Sequence{100, 201} {
			_, err := client.GetLedgers(t.Context(), ledger, 1)
			outside, _ := errors.AsType[*OutOfWindowError](err)
			requireEqual(t, fmt.Sprint("error ", err), &OutOfWindowError{Ledger: ledger, Window: chain.Range{First: 101, Last: 200}}, outside)
		}
	})
}

func TestBadRepliesGiveErrorsWithoutCredentials(t *testing.T) {
	for name, test := range map[string]struct {
		status         int
		body, expected string
	}{
		"HTML":        {200, "<html>", "not Stellar RPC"},
		"status":      {503, "", "HTTP status 503"},
		"RPC error":   {200, `{"error":{"code":-32603,"message":"a\nb"}}`, `"a\nb"`},
		"null result": {200, `{"result":null}`, "no ledgers"},
		"empty meta":  {200, `{"result":{"ledgers":[{}]}}`, "meta is empty"},
		"new version": {200, `{"result":{"ledgers":[{"metadataXdr":"AAAAYw=="}]}}`, "unknown version 99"},
		"no server":   {0, "", "refused"},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Run(t, func(t *bubble.T) {
				client, server := newTestClient(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
					writer.WriteHeader(test.status)
					fmt.Fprint(writer, test.body)
				}))
				if test.status == 0 {
					server.Close()
				}
				_, err := client.GetLedgers(t.Context(), 5, 1)
				if err == nil || !strings.Contains(err.Error(), test.expected) || strings.Contains(err.Error(), "secret") {
					t.Fatalf("error: expected %q and no credentials, actual %v", test.expected, err)
				}
			})
		})
	}
	for _, rawURL := range []string{"", "user:secret@host", "ftp://user:secret@host", "http://user:secret@host:port"} {
		if _, err := NewClient(rawURL); err == nil || strings.Contains(err.Error(), "secret") {
			t.Errorf("NewClient(%q): expected an error without credentials, actual %v", rawURL, err)
		}
	}
}

func TestRedirectToAnotherOriginIsRefused(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		untrusted := bubble.StartServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(writer, `{"result":{"passphrase":"untrusted"}}`)
		}))
		defer untrusted.Close()
		client, _ := newTestClient(t, http.RedirectHandler(untrusted.URL, http.StatusTemporaryRedirect))
		if passphrase, err := client.GetPassphrase(t.Context()); err == nil || !strings.Contains(err.Error(), "refused a redirect") {
			t.Fatalf("expected a refused redirect, actual %q, %v", passphrase, err)
		}
	})
}

func TestPollingDownloadsALargeLatestLedgerOnce(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		var latest, downloadCount atomic.Uint32
		client, _ := newTestClient(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if body, _ := io.ReadAll(request.Body); bytes.Contains(body, []byte("getHealth")) {
				fmt.Fprintf(writer, `{"result":{"latestLedger":%d}}`, latest.Load())
				return
			}
			downloadCount.Add(1)
			fmt.Fprintf(writer, `{"result":{"id":"%064x","sequence":%[1]d,"metadataXdr":%q}}`, latest.Load(), strings.Repeat("A", largeMetaBytes))
		}))
		for _, expected := range []chain.Sequence{1, 1, 1, 2, 2} {
			latest.Store(uint32(expected))
			actual, err := client.GetLatestAnchor(t.Context())
			require.NoError(t, err)
			requireEqual(t, "anchor", chain.Anchor{Ledger: expected, Hash: chain.Hash{31: byte(expected)}}, actual)
		}
		requireEqual(t, "downloads", 2, downloadCount.Load())
	})
}
