package network

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/creachadair/jrpc2"
	"github.com/stellar/go-stellar-sdk/clients/rpcclient"
	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/mirrorserver"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/sep54"
)

func startNetwork(t *testing.T, options Options) (*Network, string) {
	t.Helper()
	network, err := Open(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(network.Close)
	server := httptest.NewServer(network)
	t.Cleanup(server.Close)
	return network, server.URL
}

func TestRPCServesTheWindow(t *testing.T) {
	generated := generatortest.Generate(t, 300, 3)
	network, url := startNetwork(t, Options{Directory: generated.Directory, RetentionLedgers: 100})
	client := rpcclient.NewClient(url, nil)
	defer client.Close()
	if latest, err := client.GetLatestLedger(t.Context()); err != nil || latest.Sequence != 300 || latest.Hash != generated.Manifest.TipHash.String() {
		t.Fatalf("getLatestLedger: expected ledger 300 with hash %s, actual %d with %s, error %v", generated.Manifest.TipHash, latest.Sequence, latest.Hash, err)
	}
	if health, err := client.GetHealth(t.Context()); err != nil || health.OldestLedger != 201 {
		t.Errorf("getHealth: expected oldest ledger 201, actual %+v, error %v", health, err)
	}
	if description, err := client.GetNetwork(t.Context()); err != nil || description.Passphrase != generated.Manifest.Passphrase {
		t.Errorf("getNetwork: expected %q, actual %+v, error %v", generated.Manifest.Passphrase, description, err)
	}
	request, previousHash := rpc.GetLedgersRequest{StartLedger: 201}, ""
	for _, expectedCursor := range []string{"250", "300"} {
		page, err := client.GetLedgers(t.Context(), request)
		if err != nil || page.Cursor != expectedCursor || len(page.Ledgers) != defaultPageLedgers {
			t.Fatalf("getLedgers: expected cursor %s, actual %q with %d ledgers, error %v", expectedCursor, page.Cursor, len(page.Ledgers), err)
		}
		for _, ledger := range page.Ledgers {
			var meta xdr.LedgerCloseMeta
			if err := xdr.SafeUnmarshalBase64(ledger.LedgerMetadata, &meta); err != nil {
				t.Fatal(err)
			}
			if meta.LedgerHash().HexString() != ledger.Hash || (previousHash != "" && meta.PreviousLedgerHash().HexString() != previousHash) {
				t.Fatalf("the meta of ledger %d does not continue the hash chain", ledger.Sequence)
			}
			previousHash = ledger.Hash
		}
		request = rpc.GetLedgersRequest{Pagination: &rpc.LedgerPaginationOptions{Cursor: page.Cursor}}
	}
	if page, err := client.GetLedgers(t.Context(), request); err != nil || len(page.Ledgers) != 0 || page.Cursor != "300" {
		t.Errorf("getLedgers at the tip: expected an empty page with cursor 300, actual %+v, error %v", page, err)
	}
	if tip, found := network.GetClose(300); !found || tip.Hash.String() != previousHash {
		t.Errorf("GetClose(300): expected hash %s, actual %+v", previousHash, tip)
	}
	for _, test := range []struct {
		request  rpc.GetLedgersRequest
		expected jrpc2.Code
	}{
		{rpc.GetLedgersRequest{StartLedger: 200}, jrpc2.InvalidRequest},
		{rpc.GetLedgersRequest{StartLedger: 301}, jrpc2.InvalidRequest},
		{rpc.GetLedgersRequest{StartLedger: 300, Pagination: &rpc.LedgerPaginationOptions{Limit: 201}}, jrpc2.InvalidRequest},
		{rpc.GetLedgersRequest{Pagination: &rpc.LedgerPaginationOptions{Cursor: "x"}}, jrpc2.InvalidParams},
		{rpc.GetLedgersRequest{Pagination: &rpc.LedgerPaginationOptions{Cursor: "5"}}, jrpc2.InvalidParams},
	} {
		_, err := client.GetLedgers(t.Context(), test.request)
		if actual, isRPCError := errors.AsType[*jrpc2.Error](err); !isRPCError || actual.Code != test.expected {
			t.Errorf("getLedgers(%+v): expected code %d, actual %v", test.request, test.expected, err)
		}
	}
}

func TestMirrorFollowsPublishedCheckpoints(t *testing.T) {
	generated := generatortest.Generate(t, 100, 3)
	options := Options{Directory: generated.Directory, PublishDirectory: filepath.Join(t.TempDir(), "live")}
	network, url := startNetwork(t, options)
	for network.GetTip().Sequence < 260 {
		if err := network.CloseLedger(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	path := archive.GetCheckpointPath(archive.CategoryLedger, 127)
	if _, err := os.Stat(filepath.Join(generated.ArchiveDirectory, path)); err == nil {
		t.Errorf("%s was published into the generated archive", path)
	}
	mirror, err := mirrorserver.New(mirrorserver.Options{Directories: []string{generated.ArchiveDirectory}, UpstreamURL: url + "/archive/"})
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(mirror)
	defer server.Close()
	defer mirror.Close()
	output, err := exec.CommandContext(t.Context(), "go", "tool", "stellar-archivist", "scan", "--verify", server.URL).CombinedOutput()
	if err != nil || !strings.Contains(string(output), "Verified 255 ledger headers") {
		t.Errorf("stellar-archivist scan --verify: expected 255 verified headers, error %v\n%s", err, output)
	}
	unpublished, err := http.Get(server.URL + "/" + archive.GetCheckpointPath(archive.CategoryLedger, 319))
	if err != nil {
		t.Fatal(err)
	}
	if unpublished.Body.Close(); unpublished.StatusCode != http.StatusNotFound {
		t.Errorf("unpublished checkpoint: expected status 404, actual %d", unpublished.StatusCode)
	}

	options.RetentionLedgers = MinRetentionLedgers
	restarted, _ := startNetwork(t, options)
	if expected, _ := network.GetClose(255); restarted.GetTip().Hash != expected.Hash {
		t.Errorf("tip after a restart: expected %+v, actual %+v", expected, restarted.GetTip())
	}
}

func TestRunClosesLedgersUntilCanceled(t *testing.T) {
	generated := generatortest.Generate(t, 63, 1)
	network, _ := startNetwork(t, Options{Directory: generated.Directory})
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		for network.GetTip().Sequence < 127 && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}()
	if err := network.Run(ctx, time.Millisecond); err != nil {
		t.Fatal(err)
	}
	if actual, err := readPublishedCheckpoint(generated.ArchiveDirectory, generated.Manifest.Passphrase); err != nil || actual < 127 {
		t.Errorf("root state: expected at least ledger 127, actual %d, error %v", actual, err)
	}
}

func TestMirrorServesTheLakeObjectsOfLiveLedgers(t *testing.T) {
	generated := generatortest.GenerateFrom(t, generatortest.NewContractParameters(100, 3))
	network, url := startNetwork(t, Options{Directory: generated.Directory, PublishDirectory: t.TempDir()})
	mirror, err := mirrorserver.New(mirrorserver.Options{
		Directories: []string{generated.ArchiveDirectory}, LakeDirectory: generated.LakeDirectory, UpstreamURL: url + "/archive",
	})
	if err != nil {
		t.Fatal(err)
	}
	defer mirror.Close()
	config := generator.GetContractLakeConfig(generated.Manifest.Passphrase)
	getObject := func() *httptest.ResponseRecorder {
		reply := httptest.NewRecorder()
		mirror.ServeHTTP(reply, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/lake/"+config.GetPath(101), nil))
		return reply
	}
	if actual := getObject().Code; actual != http.StatusNotFound {
		t.Errorf("status of ledger 101 before it closes: expected 404, actual %d", actual)
	}
	if err := network.CloseLedger(t.Context()); err != nil {
		t.Fatal(err)
	}
	records, err := sep54.DecodeBatch(getObject().Body, config.GetBatchRange(101))
	if window := network.getWindow(); err != nil || !bytes.Equal(records[0], window[len(window)-1].Meta) {
		t.Errorf("the object of ledger 101 differs from its meta, error %v", err)
	}
}

func TestStateInABucketDirectoryGivesTheSameLedgers(t *testing.T) {
	generated := generatortest.Generate(t, 700, 3)
	bucketDirectory := t.TempDir() + "/buckets"
	inMemory, _ := startNetwork(t, Options{Directory: generated.Directory, PublishDirectory: t.TempDir()})
	onDisk, _ := startNetwork(t, Options{Directory: generated.Directory, PublishDirectory: t.TempDir(), BucketDirectory: bucketDirectory})
	for range 100 {
		if err := errors.Join(inMemory.CloseLedger(t.Context()), onDisk.CloseLedger(t.Context())); err != nil {
			t.Fatal(err)
		}
	}
	if expected, actual := inMemory.GetTip().Hash, onDisk.GetTip().Hash; actual != expected {
		t.Errorf("expected the tip %s, actual %s", expected, actual)
	}
	if _, err := os.Stat(bucketDirectory); err != nil {
		t.Errorf("expected the bucket directory, actual %v", err)
	}
}
