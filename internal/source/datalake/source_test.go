package datalake_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ledgersync/internal/engine"
	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/lake/laketest"
	"ledgersync/internal/sim/network"
	"ledgersync/internal/source/datalake"
	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/sep54"
	"ledgersync/internal/testutil"
	"ledgersync/internal/testutil/bubble"
	"ledgersync/internal/wire/protocol"
)

const lastLedger = 255

var parameters = generatortest.NewPublicParameters(lastLedger, 3)

// getLedgers returns the executed ledgers from 1.
var getLedgers = sync.OnceValue(func() (ledgers []chain.Ledger) {
	stream, err := generator.OpenStream(context.Background(), generator.StreamOptions{Chain: parameters, HasMeta: true})
	for err == nil && len(ledgers) < lastLedger {
		var closed generator.ClosedLedger
		closed, err = stream.CloseLedger(context.Background())
		closed.Snapshot.Release()
		ledgers = append(ledgers, closed.Ledger)
	}
	if err != nil {
		panic(err)
	}
	stream.Close()
	return ledgers
})

// writeLake writes a lake whose records edit, unless it is nil, has changed. The index of a record is its ledger.
func writeLake(t *testing.T, ledgersPerBatch int, edit func(records [][]byte)) string {
	records := [][]byte{nil}
	for _, ledger := range getLedgers() {
		records = append(records, ledger.Meta)
	}
	if edit != nil {
		edit(records)
	}
	return laketest.WriteLake(t, generator.GetPassphrase(parameters), ledgersPerBatch, records[sep54.FirstLedger:])
}

func startServer(t testing.TB, handler http.Handler) string {
	return bubble.StartServer(t, handler).URL
}

func openSource(t testing.TB, networkURLs []string, urls ...string) *datalake.Source {
	source := datalake.NewSource(generator.GetPassphrase(parameters))
	t.Cleanup(source.Close)
	settings := datalake.Settings{NetworkURLs: networkURLs, TransientTimeout: 200 * time.Millisecond}
	for _, url := range urls {
		url, isTrusted := strings.CutSuffix(url, "#trusted")
		settings.Sources = append(settings.Sources, protocol.MirrorConfig{URL: url, IsTrusted: isTrusted})
	}
	if len(networkURLs) > 0 || strings.HasPrefix(urls[0], "http") {
		settings.TransientTimeout = time.Minute
	}
	require.NoError(t, source.Configure(settings))
	return source
}

// fetchAll fetches every checkpoint at once, and compares the ledgers with those of execution.
func fetchAll(t *testing.T, source *datalake.Source) error {
	actual := slices.Clone(getLedgers())
	var group errgroup.Group
	for index := range actual {
		actual[index].Meta = nil
	}
	for last := chain.Sequence(63); last <= lastLedger; last += chain.CheckpointLedgers {
		group.Go(func() error { return source.GetMeta(t.Context(), actual[last.CheckpointRange().First-1:last]) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, expected := range getLedgers()[1:] {
		if ledger := &actual[expected.Sequence-1]; !bytes.Equal(ledger.Meta, expected.Meta) {
			t.Fatalf("ledger %d differs from that of execution", expected.Sequence)
		}
	}
	return nil
}

func TestEveryLayoutGivesTheLedgersOfExecution(t *testing.T) {
	t.Parallel()
	var all []string
	for _, ledgersPerBatch := range []int{1, 10, 64, 100, 1000} {
		directory := writeLake(t, ledgersPerBatch, nil)
		all = append(all, startServer(t, http.FileServer(http.Dir(directory))))
		require.NoError(t, fetchAll(t, openSource(t, nil, directory)))
	}
	require.NoError(t, fetchAll(t, openSource(t, nil, all...)))
}

func TestCheckpointsOfOneBatchShareItsDownload(t *testing.T) {
	t.Parallel()
	source := openSource(t, nil, writeLake(t, 1000, nil))
	for range 3 {
		require.NoError(t, fetchAll(t, source))
	}
	if count := source.GetStats()[0].FilesVerified; count > 4 {
		t.Errorf("expected at most one download for each checkpoint of the first round, actual %d", count)
	}
}

func TestLakeWithoutPartitionDirectoriesIsRead(t *testing.T) {
	t.Parallel()
	source := datalake.NewSource("")
	defer source.Close()
	require.NoError(t, source.Configure(datalake.Settings{
		Sources: []protocol.MirrorConfig{{URL: filepath.Join(testutil.GetReferenceDirectory(t), "data-lake")}},
	}))
	expected := laketest.ReadChains(t, "data-lake/*998*")[0]
	actual := []chain.Ledger{{Sequence: 998, Hash: expected.Ledgers[0].Hash}}
	if require.NoError(t, source.GetMeta(t.Context(), actual)); !bytes.Equal(actual[0].Meta, expected.RecordedMeta[0]) {
		t.Fatal("the meta differs from that of the file")
	}
}

func TestWrongCopiesAreRefetchedAndBlamed(t *testing.T) {
	t.Parallel()
	wrong := writeLake(t, 64, func(records [][]byte) { records[70], records[200] = records[71], records[200][:len(records[200])-8] })
	failure, isFailure := errors.AsType[*mirror.NoGoodCopyError](fetchAll(t, openSource(t, nil, wrong)))
	if !isFailure || !failure.Failure.HasAnswer(protocol.AnswerInvalid) || !strings.Contains(failure.Error(), "meta of ledger") {
		t.Fatalf("expected no good copy with an invalid answer, actual %v", failure)
	}
	complement := writeLake(t, 1, func(records [][]byte) { records[30] = records[31] })
	source := openSource(t, nil, wrong, complement)
	require.NoError(t, fetchAll(t, source))
	for index, allowed := range [][]string{{"--64-127.xdr.zst", "--192-255.xdr.zst"}, {"--30.xdr.zst"}} {
		for _, file := range source.GetStats()[index].RejectedFiles {
			if !slices.ContainsFunc(allowed, func(suffix string) bool { return strings.HasSuffix(file.Path, suffix) }) {
				t.Errorf("source %d is blamed for the good object %+v", index, file)
			}
		}
	}
}

func TestCopyThatTheStateRefutesIsBlamedAndReplaced(t *testing.T) {
	t.Parallel()
	first, second := writeLake(t, 64, nil), writeLake(t, 64, nil)
	source := openSource(t, nil, first, second+"#trusted")
	require.NoError(t, fetchAll(t, source))
	ledger, refusal := &getLedgers()[99], &engine.InvalidMetaError{Ledger: 100, Detail: "wrong state"}
	require.NoError(t, source.FindMeta(t.Context(),
		engine.MetaRequest{Ledger: ledger, Rejection: refusal, Accept: func(*chain.Ledger) error { return nil }}))
	if stats := source.GetStats(); stats[0].RejectedCount+stats[1].RejectedCount != 1 {
		t.Errorf("expected one rejected object, actual %+v", stats)
	}
	err := source.FindMeta(t.Context(), engine.MetaRequest{Ledger: ledger, OnlyTrusted: true, Accept: func(*chain.Ledger) error { return refusal }})
	if failure, isFailure := errors.AsType[*mirror.NoGoodCopyError](err); !isFailure || len(failure.Failure.Answers) != 1 || !strings.HasSuffix(failure.Failure.Answers[0].URL, second) {
		t.Errorf("expected only the answer of the trusted source, actual %v", err)
	}
	if err := source.FindMeta(t.Context(), engine.MetaRequest{Ledger: ledger, Accept: func(*chain.Ledger) error { return os.ErrClosed }}); !errors.Is(err, os.ErrClosed) {
		t.Errorf("expected the local error, actual %v", err)
	}
}

func TestMetaOfANewerProtocolAsksForAnUpgradeWithoutBlame(t *testing.T) {
	t.Parallel()
	source := openSource(t, nil, writeLake(t, 1, func(records [][]byte) { records[9] = append([]byte{0, 0, 0, 3}, records[9][4:]...) }))
	header, err := archive.ParseHeader(getLedgers()[8].Header)
	require.NoError(t, err)
	newer, err := archive.NewLedger(archive.EncodeHeaderRecord(append([]byte{0, 0, 0, 99}, header.XDR[4:]...)))
	require.NoError(t, err)
	err = source.GetMeta(t.Context(), []chain.Ledger{newer})
	if _, isUnknown := errors.AsType[*archive.UnknownProtocolError](err); !isUnknown || source.GetStats()[0].RejectedCount > 0 {
		t.Errorf("expected an unknown protocol and no blame, actual %v and %+v", err, source.GetStats())
	}
}

func TestNewerMetaVersionAtAKnownProtocolAsksForAnUpgradeWithoutBlame(t *testing.T) {
	t.Parallel()
	for version, isPlausible := range map[byte]bool{3: true, 200: false} {
		source := openSource(t, nil, writeLake(t, 1, func(records [][]byte) { records[9] = append([]byte{0, 0, 0, version}, records[9][4:]...) }))
		err := source.GetMeta(t.Context(), []chain.Ledger{getLedgers()[8]})
		_, isUnknown := errors.AsType[*archive.UnknownProtocolError](err)
		if isBlamed := source.GetStats()[0].RejectedCount > 0; isUnknown != isPlausible || isBlamed == isPlausible {
			t.Errorf("version %d: expected an upgrade without blame=%t, actual %v and %+v", version, isPlausible, err, source.GetStats())
		}
	}
}

func TestSourceOfAnotherKindOrNetworkNamesTheCause(t *testing.T) {
	t.Parallel()
	for expected, directory := range map[string]string{
		"not a SEP-54 data lake": t.TempDir(),
		`passphrase "other"`:     laketest.WriteLake(t, "other", 64, nil),
		"no such file":           laketest.WriteLake(t, generator.GetPassphrase(parameters), 64, nil),
	} {
		if err := fetchAll(t, openSource(t, nil, directory)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected %q, actual %v", expected, err)
		}
	}
}

func TestStellarRPCIsASourceAndTheNetworkFillsTheEnd(t *testing.T) {
	t.Parallel()
	served, err := network.Open(t.Context(), network.Options{Directory: generatortest.GenerateFrom(t, parameters).Directory, PublishDirectory: t.TempDir()})
	require.NoError(t, err)
	defer served.Close()
	const key = "0123456789abcdef0123456789abcdef"
	url := startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.URL.Path = "/" + strings.TrimLeft(strings.TrimPrefix(request.URL.Path, "/"+key), "/")
		served.ServeHTTP(writer, request)
	})) + "/" + key
	source := openSource(t, nil, url)
	if require.NoError(t, fetchAll(t, source)); strings.Contains(source.GetStats()[0].URL, key) {
		t.Errorf("the name %s shows the key", source.GetStats()[0].URL)
	}
	var records [][]byte
	for _, ledger := range getLedgers()[1:150] { // The last batch is short, and the next is absent.
		records = append(records, ledger.Meta)
	}
	lagging := laketest.WriteLake(t, generator.GetPassphrase(parameters), 64, records)
	source = openSource(t, []string{url}, lagging)
	if require.NoError(t, fetchAll(t, source)); source.GetStats()[0].RejectedCount > 0 {
		t.Errorf("the lagging lake is blamed: %+v", source.GetStats())
	}
}

func TestNameHidesAKeyInThePath(t *testing.T) {
	expected, names := regexp.MustCompile(`^https://host(/\*\*\*[0-9a-f]{8})+$`), map[string]bool{}
	for _, path := range []string{
		"/v2/Xq3-kT9_bW2mZr7LpC4aV", "/v2/XqvkTnbWemZrsLpCdaVhGyuJoiPxRwEf", "/0123456789abcdef/rpc", "/v1/aGVsbG8.d29ybGQ=",
		"/123e4567-e89b-42d3-a456-426614174000", "/keyofletters/", "/k1", "/***key", "/a%20key",
	} {
		actual := datalake.GetName("https://user:password@host" + path + "?key=1")
		if !expected.MatchString(actual) || names[actual] || datalake.GetName(actual) != actual {
			t.Errorf("name of %s: expected a distinct and stable match of %s, actual %s", path, expected, actual)
		}
		names[actual] = true
	}
}

func TestNetworkURLsThatDifferInTheirQueryAreBothAsked(t *testing.T) {
	t.Parallel()
	served, err := network.Open(t.Context(), network.Options{Directory: generatortest.GenerateFrom(t, parameters).Directory, PublishDirectory: t.TempDir()})
	require.NoError(t, err)
	defer served.Close()
	url := startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.RawQuery == "key=valid" {
			served.ServeHTTP(writer, request)
		} else {
			writer.WriteHeader(http.StatusUnauthorized)
		}
	}))
	require.NoError(t, fetchAll(t, openSource(t, []string{url + "?key=revoked", url + "?key=valid"})))
}

func TestNetworkWithoutGetNetworkSuppliesMeta(t *testing.T) {
	t.Parallel()
	served, err := network.Open(t.Context(), network.Options{Directory: generatortest.GenerateFrom(t, parameters).Directory, PublishDirectory: t.TempDir()})
	require.NoError(t, err)
	defer served.Close()
	url := startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(body, []byte("getNetwork"), []byte("getUnknown"))))
		served.ServeHTTP(writer, request)
	}))
	require.NoError(t, fetchAll(t, openSource(t, []string{url})))
}

// A repair searches the sources' copies for the stitched digest, which it cannot find if they alternate within a checkpoint.
func TestCheckpointComesFromOneSource(t *testing.T) {
	t.Parallel()
	files := http.FileServer(http.Dir(writeUncompressedLake(t)))
	bubble.Run(t, func(t *bubble.T) {
		var mutex sync.Mutex
		requestCounts := map[string]int{}
		serveLake := func() string {
			return startServer(t, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
				if strings.Contains(request.URL.Path, ".xdr.") {
					mutex.Lock()
					requestCounts[request.Host]++
					mutex.Unlock()
				}
				files.ServeHTTP(response, request)
			}))
		}
		ledgers := slices.Clone(getLedgers()[63:127])
		require.NoError(t, openSource(t, nil, serveLake(), serveLake()).GetMeta(t.Context(), ledgers))
		mutex.Lock()
		defer mutex.Unlock()
		const maxHedgedCount = 8 // A hedge may cancel a request before it arrives.
		if slices.Max(slices.Collect(maps.Values(requestCounts))) < len(ledgers)-maxHedgedCount {
			t.Errorf("expected one source to be asked for all %d ledgers, actual %v", len(ledgers), requestCounts)
		}
	})
}

func TestMirrorFailureOfAcceptIsReturnedUnchanged(t *testing.T) {
	t.Parallel()
	const mirrorURL = "https://mirror.example"
	expected := &mirror.NoGoodCopyError{Failure: protocol.FileFailure{Answers: []protocol.MirrorAnswer{{URL: mirrorURL}}}}
	request := engine.MetaRequest{Ledger: &getLedgers()[99], Accept: func(*chain.Ledger) error { return expected }}
	require.Same(t, expected, openSource(t, nil, writeLake(t, 1, nil)).FindMeta(t.Context(), request))
	require.Equal(t, mirrorURL, expected.Failure.Answers[0].URL)
}
