package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/network"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

const sourceToken = "secret/token"

// cloneFixture is a synced node of three stores, and its backup.
type cloneFixture struct {
	chain                        *generatortest.Chain
	node                         *runningNode
	status                       *protocol.Status
	tokenFile, backup, directory string
	// trustedHash and contentDigest are the arguments for the last ledger.
	trustedHash, contentDigest string
}

func TestClone(t *testing.T) {
	t.Parallel()
	f := &cloneFixture{chain: generatortest.Generate(t, 1087, 2), tokenFile: writeTestFile(t, "token", sourceToken), directory: t.TempDir()}
	f.node = startNode(t, sourceToken, "--mirror", f.chain.ArchiveDirectory, "--trusted-hashes", f.chain.TrustedHashesPath,
		"--stores", "3", "--token-file", f.tokenFile, "--backup-location", f.directory)
	f.status, f.backup = f.node.waitForLedger(t, 1087), filepath.Join(f.directory, "backup")
	f.trustedHash, f.contentDigest = "--trusted-hash="+formatLedgerHash(1087, f.status.HeaderHash), "--content-digest="+formatLedgerHash(1087, f.status.ContentDigest)
	if output := f.startBackup(t, f.node.url, f.backup).requireExit(t, exitSuccess, "5 segments written", f.contentDigest[len("--content-digest="):]); strings.Contains(output, "passes through") {
		t.Fatalf("expected the stores to upload:\n%s", output)
	}
	for name, test := range map[string]func(*testing.T){
		"from a node":                                f.testNodeSource,
		"from a URL with a key":                      f.testKeyInPath,
		"to a ledger within a segment":               f.testPartialSegment,
		"with arguments that cannot work":            f.testRefusals,
		"from a damaged backup":                      f.testDamagedBackup,
		"from a backup with forged meta":             f.testForgedMeta,
		"from a backup with forged rows":             f.testForgedRows,
		"with forged meta and no digest":             f.testForgedMetaWithoutDigest,
		"of meta with the unproven mark":             f.testUnprovenMark,
		"with a digest above the target":             f.testDigestAboveTarget,
		"to a stored ledger without a header file":   f.testStoredTrustedLedger,
		"from found segments with an earlier digest": f.testFoundSegmentsWithEarlierDigest,
		"from a throttled backup":                    f.testThrottledBackup,
		"into a node with another segment size":      f.testOtherSegmentSize,
		"from found segments without a header file":  f.testFoundSegmentsWithoutLastHeaderFile,
		"from a backup of another chain":             f.testOtherChain,
		"while the link is cut":                      f.testCutLink,
		"when the source ends permanently":           f.testLostSource,
		"when the clone is killed":                   f.testKilledClone,
		"from segments in a new directory":           f.testFoundSegments,
		"verify of an unfinished backup":             f.testUnfinishedBackup,
		"from a store with only segments":            f.testStoreWithOnlySegments,
		"with a wrong hash and no receipts":          f.testWrongHashWithoutReceipts,
		"with a wrong digest":                        f.testWrongDigestBetweenCheckpoints,
		"after an interrupted backup":                f.testInterruptedBackup,
		"to a location that is not listed":           f.testUnlistedLocation,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t)
		})
	}
}

func (f *cloneFixture) startBackup(t *testing.T, nodeURL, output string) *commandProcess {
	return startCommand(t, "backup", "--node", nodeURL, "--token-file", f.tokenFile, "--output", output)
}

func (f *cloneFixture) testNodeSource(t *testing.T) {
	mirror, requestCount := startHistoryMirror(t, f.chain)
	directory := t.TempDir()
	report, output := syncToTarget(t, directory, f.status, "--clone-from", f.node.url, "--clone-from", strings.Replace(f.node.url, "127.0.0.1", "localhost", 1),
		"--clone-token-file", f.tokenFile, "--mirror", mirror, "--stores", "2", f.trustedHash, f.contentDigest)
	requireProvenance(t, report, f.node.url[strings.LastIndex(f.node.url, ":"):], "1..1087 content_digest")
	if requestCount.Load() > 0 || len(report.Errors) > 0 {
		t.Errorf("expected no history from the mirror and no error, actual %d requests and %+v", requestCount.Load(), report.Errors)
	}
	for _, token := range []string{sourceToken, url.QueryEscape(sourceToken)} {
		if files := listFilesContaining(t, filepath.Join(directory, "logs"), []byte(token)); len(files) > 0 || strings.Contains(fmt.Sprint(output, report), token) {
			t.Errorf("the token is in the output, the report or %v", files)
		}
	}
}

func (f *cloneFixture) testKeyInPath(t *testing.T) {
	const key = "Zk81xQp07aLm"
	var hasFailed atomic.Bool
	proxyURL := startInterceptingProxy(t, f.node.url, func(writer http.ResponseWriter, request *http.Request) bool {
		path, hasKey := strings.CutPrefix(request.URL.Path, "/"+key)
		if !hasKey || path == clonesource.SegmentsPath && !hasFailed.Swap(true) {
			http.Error(writer, fmt.Sprintf(`{"message": "no route for %s"}`, request.URL.Path), http.StatusBadGateway)
			return true
		}
		request.URL.Path = path
		return false
	})
	directory := t.TempDir()
	report, output := syncToTarget(t, directory, f.status, "--clone-from", proxyURL+"/"+key, "--clone-token-file", f.tokenFile, f.trustedHash, f.contentDigest)
	output += startCommand(t, "check", "--clone-from", proxyURL+"/"+key, f.trustedHash).requireExit(t, exitFailure, "refuses the token")
	output += startCommand(t, "backup", "--node", proxyURL+"/"+key, "--output", t.TempDir()).
		requireExit(t, exitFailure, "/v1/watermark")
	if name := report.Provenance[0].ClonedFrom; !strings.HasPrefix(name, proxyURL+"/***") {
		t.Errorf("source in the provenance: expected %s/*** and a hash, actual %s", proxyURL, name)
	}
	for _, name := range []string{"logs", "store-0/segments"} {
		if files := listFilesContaining(t, filepath.Join(directory, name), []byte(key)); len(files) > 0 || strings.Contains(fmt.Sprint(output, report), key) {
			t.Errorf("the key is in the output, the report or %v:\n%s", files, output)
		}
	}
}

func (f *cloneFixture) testPartialSegment(t *testing.T) {
	top, err := f.node.client.GetHeader(t.Context(), 700)
	require.NoError(t, err)
	lower, err := f.node.client.GetHeader(t.Context(), 300)
	require.NoError(t, err)
	for _, source := range []string{f.backup, strings.Replace(f.node.url, "//", "//user:"+url.QueryEscape(sourceToken)+"@", 1)} {
		report, output := syncToTarget(t, t.TempDir(), &protocol.Status{Watermark: 700, HeaderHash: top.Hash, ContentDigest: top.ContentDigest},
			"--clone-from", source, "--trusted-hash", formatLedgerHash(700, top.Hash), "--content-digest", formatLedgerHash(300, lower.ContentDigest))
		requireProvenance(t, report, "", "1..255 content_digest", "256..700 replayed")
		if !regexp.MustCompile(`cloned +1\.\.255\n.*executed +256\.\.700\n`).MatchString(output) {
			t.Errorf("expected the output to list 1..255 as cloned and 256..700 as executed:\n%s", output)
		}
	}
}

func (f *cloneFixture) testRefusals(t *testing.T) {
	for expected, arguments := range map[string][]string{
		"refuses the token":     {"--clone-from", f.node.url},
		"not a backup":          {"--clone-from", t.TempDir()},
		"--segment-ledgers 256": {"--clone-from", f.backup, "--segment-ledgers", "64"},
		"the same engine":       {"--clone-from", f.backup, "--engine", "none"},
		"this node's content digest at that ledger is " + f.status.ContentDigest.String(): {
			"--clone-from", f.backup, "--mirror", f.chain.ArchiveDirectory, "--content-digest", formatLedgerHash(1087, chain.Hash{1}),
		},
	} {
		startCommand(t, listSyncArguments(t.TempDir(), append(arguments, f.trustedHash, "--exit-when-synced"))...).requireExit(t, exitFailure, expected)
	}
}

func (f *cloneFixture) testDamagedBackup(t *testing.T) {
	startCommand(t, "verify", "--backup", f.backup, "--trusted-hashes", f.chain.TrustedHashesPath).requireExit(t, exitSuccess, "up to ledger 1087")
	startCommand(t, "verify", "--backup", f.backup, "--trusted-hash", formatLedgerHash(500, chain.Hash{1})).requireExit(t, exitFailure, "ledger 500 has hash")
	damaged := copyDirectory(t, f.backup)
	flipped := filepath.Join(damaged, clonesource.GetSegmentKey(chain.Range{First: 256, Last: 511}))
	flipMiddleByte(t, flipped)
	require.NoError(t, os.Remove(filepath.Join(damaged, clonesource.GetSegmentKey(chain.Range{First: 768, Last: 1023}))))
	startCommand(t, "verify", "--backup", damaged).requireExit(t, exitFailure, "damaged: ledgers 256..511", "damaged: ledgers 768..1023")

	halted := startCommand(t, listSyncArguments(t.TempDir(), []string{"--clone-from", damaged, f.trustedHash, f.contentDigest, "--exit-when-synced"})...)
	halted.requireExit(t, exitNoGoodCopy, "Halted at ledger 383", "clone of ledgers 256..511", "checksum of the page") // Replay reads up to the damage.
	report, _ := syncToTarget(t, t.TempDir(), f.status, "--clone-from", damaged, "--mirror", f.chain.ArchiveDirectory, f.trustedHash, f.contentDigest)
	requireProvenance(t, report, damaged, "1..255 content_digest", "256..511 replayed", "512..767 content_digest", "768..1023 replayed", "1024..1087 content_digest")
	syncToTarget(t, t.TempDir(), f.status, "--clone-from", damaged, "--clone-from", f.backup, f.trustedHash)
	syncToTarget(t, t.TempDir(), f.status, "--clone-from", damaged, "--clone-from", f.backup, f.trustedHash, f.contentDigest)

	require.NoError(t, os.Remove(flipped))
	f.startBackup(t, f.node.url, damaged).requireExit(t, exitSuccess, "2 segments written", "3 kept")
	startCommand(t, "verify", "--backup", damaged).requireExit(t, exitSuccess)
}

func (f *cloneFixture) testForgedMeta(t *testing.T) {
	forged, ledgers := copyDirectory(t, f.backup), chain.Range{First: 256, Last: 511}
	receipt := forgeMeta(t, f.chain, forged, ledgers)
	startCommand(t, "verify", "--backup", forged).requireExit(t, exitFailure, "differs from the segment at checkpoint 319")
	arguments := []string{"--clone-from", forged, "--mirror", f.chain.ArchiveDirectory, f.trustedHash, f.contentDigest}
	report, output := syncToTarget(t, t.TempDir(), f.status, arguments...)
	requireProvenance(t, report, forged, "1..255 content_digest", "256..511 replayed", "512..1087 content_digest")
	if !strings.Contains(output, "does not match --content-digest") {
		t.Errorf("expected the cause in the output:\n%s", output)
	}

	// With digests that match the forgery, no checkpoint is proven.
	path := filepath.Join(forged, clonesource.GetDigestKey(0))
	digests := []byte(readTextFile(t, path))
	for index, digest := range receipt.CheckpointDigests {
		copy(digests[(ledgers.First.CheckpointIndex()+index)*len(digest):], digest[:])
	}
	require.NoError(t, os.WriteFile(path, digests, 0o600))
	report, _ = syncToTarget(t, t.TempDir(), f.status, arguments...)
	requireProvenance(t, report, forged, "1..1087 replayed")
}

func (f *cloneFixture) testOtherChain(t *testing.T) {
	// The same passphrase and genesis, with other transactions.
	fork := generatortest.GenerateFrom(t, scenario.Chain{Seed: 1, Ledgers: 511, Accounts: 20, Zipf: 1.1, Load: []scenario.LoadPoint{{0, 1}}})
	node := startNode(t, "", "--mirror", fork.ArchiveDirectory, "--trusted-hashes", fork.TrustedHashesPath)
	node.waitForLedger(t, 511)
	report, _ := syncToTarget(t, t.TempDir(), f.status, "--clone-from", node.url, "--mirror", f.chain.ArchiveDirectory, f.trustedHash)
	requireProvenance(t, report, node.url, "1..1087 replayed")

	output := filepath.Join(t.TempDir(), "backup")
	startCommand(t, "backup", "--node", node.url, "--output", output).requireExit(t, exitSuccess)
	f.startBackup(t, f.node.url, output).requireExit(t, exitFailure, "it is the backup of")
	startCommand(t, "verify", "--backup", output, "--trusted-hashes", fork.TrustedHashesPath).requireExit(t, exitSuccess)
}

// startFailingProxy serves two segments, and then passes each request to fail until the test stores false in isFailing.
func (f *cloneFixture) startFailingProxy(t *testing.T, fail http.HandlerFunc) (proxyURL string, isFailing *atomic.Bool, waitForFailure func()) {
	var hasFailed atomic.Bool
	isFailing = new(atomic.Bool)
	isFailing.Store(true)
	proxyURL = startInterceptingProxy(t, f.node.url, func(writer http.ResponseWriter, request *http.Request) bool {
		isSegment := request.URL.Path == clonesource.SegmentsPath
		if first := request.URL.Query().Get("from"); !isFailing.Load() || isSegment && (first == "1" || first == "256") || !isSegment && !hasFailed.Load() {
			return false
		}
		hasFailed.Store(true)
		fail(writer, request)
		return true
	})
	return proxyURL, isFailing, func() { testutil.WaitUntil(t, "a failed request", hasFailed.Load) }
}

func breakOffReply(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Content-Length", "100000")
	_, _ = writer.Write(make([]byte, 50000))
	panic(http.ErrAbortHandler)
}

func (f *cloneFixture) testCutLink(t *testing.T) {
	proxyURL, isFailing, _ := f.startFailingProxy(t, breakOffReply)
	clone := startNode(t, "", "--clone-from", proxyURL, "--clone-token-file", f.tokenFile, "--trusted-hashes", f.chain.TrustedHashesPath, f.contentDigest)
	clone.waitForOutput(t, "clone from "+proxyURL)
	if status, err := clone.client.GetStatus(t.Context()); err != nil || status.Watermark > 511 {
		t.Fatalf("expected a watermark up to 511, actual %+v, %v", status, err)
	}
	isFailing.Store(false)
	if status := clone.waitForLedger(t, 1087); status.ContentDigest != f.status.ContentDigest {
		t.Fatalf("content digest: expected %s, actual %s", f.status.ContentDigest, status.ContentDigest)
	}
	startCommand(t, "verify", "--node", clone.url, f.trustedHash).requireExit(t, exitSuccess)
}

func (f *cloneFixture) testLostSource(t *testing.T) {
	proxyURL, _, _ := f.startFailingProxy(t, breakOffReply)
	report, _ := syncToTarget(t, t.TempDir(), f.status, "--clone-from", proxyURL, "--clone-token-file", f.tokenFile,
		"--mirror", f.chain.ArchiveDirectory, "--trusted-hashes", f.chain.TrustedHashesPath, f.contentDigest)
	requireProvenance(t, report, proxyURL, "1..511 content_digest", "512..1087 replayed")
}

func (f *cloneFixture) testKilledClone(t *testing.T) {
	proxyURL, isFailing, waitForFailure := f.startFailingProxy(t, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
	directory, arguments := t.TempDir(), []string{"--clone-from", proxyURL, "--clone-token-file", f.tokenFile, "--trusted-hashes", f.chain.TrustedHashesPath, f.contentDigest, "--stores", "2"}
	clone := startCommand(t, listSyncArguments(directory, arguments)...)
	waitForFailure()
	require.NoError(t, clone.Process.Signal(syscall.SIGKILL))
	clone.waitForExit()
	testutil.WaitUntil(t, "the end of the children", func() bool { return len(findChildren(directory)) == 0 })
	isFailing.Store(false)
	report, _ := syncToTarget(t, directory, f.status, arguments...)
	requireProvenance(t, report, proxyURL, "1..1087 content_digest")
}

func (f *cloneFixture) testFoundSegments(t *testing.T) {
	copySegments := func(backup string) string {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(filepath.Join(directory, "store-0", "segments"), os.DirFS(filepath.Join(backup, "segments", "0000"))))
		return directory
	}
	mirror := f.chain.ArchiveDirectory
	report, _ := syncToTarget(t, copySegments(f.backup), f.status, "--mirror", mirror, "--stores", "2", f.trustedHash, f.contentDigest)
	requireProvenance(t, report, "data directory", "1..1087 content_digest")
	damaged := copyDirectory(t, f.backup)
	flipMiddleByte(t, filepath.Join(damaged, clonesource.GetSegmentKey(chain.Range{First: 512, Last: 767})))
	report, _ = syncToTarget(t, copySegments(damaged), f.status, "--mirror", mirror, f.trustedHash, f.contentDigest)
	requireProvenance(t, report, "data directory", "1..511 content_digest", "512..767 replayed", "768..1087 content_digest")
	forgeMeta(t, f.chain, damaged, chain.Range{First: 256, Last: 511})
	report, _ = syncToTarget(t, copySegments(damaged), f.status, "--mirror", mirror, f.trustedHash, f.contentDigest)
	requireProvenance(t, report, "data directory", "1..1087 replayed")
}

func (f *cloneFixture) testInterruptedBackup(t *testing.T) {
	proxyURL, isFailing, waitForFailure := f.startFailingProxy(t, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
	output := filepath.Join(t.TempDir(), "backup")
	backup := startCommand(t, "backup", "--node", proxyURL, "--token-file", f.tokenFile, "--output", output, "--concurrency", "1")
	waitForFailure()
	require.NoError(t, backup.Process.Signal(syscall.SIGKILL))
	backup.waitForExit()
	startCommand(t, "verify", "--backup", output).requireExit(t, exitSuccess, "incomplete")
	startCommand(t, "verify", "--backup", output, "--trusted-hashes", f.chain.TrustedHashesPath).requireExit(t, exitFailure, "..1087: \"they are missing")
	isFailing.Store(false)
	f.startBackup(t, proxyURL, output).requireExit(t, exitSuccess, "3 segments written", "2 kept")
	f.startBackup(t, proxyURL, output).requireExit(t, exitSuccess, "0 segments written (0 bytes), 5 kept")
	startCommand(t, "verify", "--backup", output, f.trustedHash).requireExit(t, exitSuccess)
}

func (f *cloneFixture) testUnfinishedBackup(t *testing.T) {
	unfinished := copyDirectory(t, f.backup)
	path := filepath.Join(unfinished, clonesource.ManifestKey)
	var manifest clonesource.Manifest
	require.NoError(t, json.Unmarshal([]byte(readTextFile(t, path)), &manifest))
	header, err := f.node.client.GetHeader(t.Context(), 255)
	require.NoError(t, err)
	manifest.End, manifest.ShortSegments = clonesource.Point{Ledger: 255, HeaderHash: header.Hash, ContentDigest: header.ContentDigest}, nil
	content, err := json.Marshal(manifest)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	hashes := "--trusted-hashes=" + f.chain.TrustedHashesPath
	for _, arguments := range [][]string{{hashes}, {f.trustedHash}, {"--to", "300"}, {"--from", "300"}} {
		startCommand(t, append([]string{"verify", "--backup", unfinished}, arguments...)...).requireExit(t, exitFailure, "ledgers 256..1087")
	}
	startCommand(t, "verify", "--backup", unfinished, hashes, "--to", "255").requireExit(t, exitSuccess, "up to ledger 255")
}

func (f *cloneFixture) testUnlistedLocation(t *testing.T) {
	var requestCount atomic.Int64
	endpoint := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { requestCount.Add(1) }))
	t.Cleanup(endpoint.Close)
	other := t.TempDir()
	for _, location := range []string{other, f.directory + "-other", f.directory + "/../" + filepath.Base(other), "s3://bucket/prefix?endpoint=" + endpoint.URL} {
		_, _, err := f.node.client.Open(t.Context(), http.MethodPost, clonesource.BackupPath+"?from=1&to=255&location="+url.QueryEscape(location))
		if err == nil || !strings.Contains(err.Error(), "403") {
			t.Errorf("%s: expected status 403, actual %v", location, err)
		}
	}
	if entries, _ := os.ReadDir(other); len(entries) > 0 || requestCount.Load() > 0 {
		t.Errorf("expected no write, actual %v and %d requests", entries, requestCount.Load())
	}
	if code, _ := fetchURL(t, f.node.url+clonesource.SegmentsPath+"?from=1&to=255"); code != http.StatusUnauthorized {
		t.Errorf("status without the token: expected 401, actual %d", code)
	}
}

func TestCloneAndRestoreOfAFollowingNodeFollowTheTip(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 447, 2)
	live, err := network.Open(t.Context(), network.Options{Directory: source.Directory, PublishDirectory: t.TempDir(), RetentionLedgers: 1024})
	require.NoError(t, err)
	t.Cleanup(func() { live.Close() })
	server := httptest.NewServer(live)
	t.Cleanup(server.Close)
	node := startNode(t, "", "--mirror", source.ArchiveDirectory, "--network", server.URL, "--segment-ledgers", "128", "--stores", "2")
	closeLedgers := func(count int) chain.Sequence {
		for range count {
			require.NoError(t, live.CloseLedger(t.Context()))
		}
		return live.GetTip().Sequence
	}
	node.waitForLedger(t, 447)
	for range 3 {
		node.waitForLedger(t, closeLedgers(3))
	}
	backup := filepath.Join(t.TempDir(), "backup")
	startCommand(t, "backup", "--node", node.url, "--output", backup).requireExit(t, exitSuccess, "ledgers 1..456")
	node.waitForLedger(t, closeLedgers(70))
	audited := node.waitForLedger(t, closeLedgers(2))
	startCommand(t, "backup", "--node", node.url, "--output", backup).requireExit(t, exitSuccess, "ledgers 1..528", "3 kept")
	startCommand(t, "verify", "--backup", backup, "--trusted-hash", formatLedgerHash(528, audited.HeaderHash)).requireExit(t, exitSuccess)
	contentDigest := "--content-digest=" + formatLedgerHash(528, audited.ContentDigest)
	syncToTarget(t, t.TempDir(), audited, "--clone-from", backup, "--trusted-hash", formatLedgerHash(528, audited.HeaderHash), contentDigest)

	node.waitForLedger(t, closeLedgers(300)) // The backup is now more than two segments behind, and there is no mirror.
	clones := []*runningNode{
		startNode(t, "", "--clone-from", node.url, "--network", server.URL, contentDigest),
		startNode(t, "", "--clone-from", backup, "--network", server.URL, contentDigest),
	}
	for range 2 {
		expected := node.waitForLedger(t, closeLedgers(1))
		for index, clone := range clones {
			if actual := clone.waitForLedger(t, expected.Watermark); actual.ContentDigest != expected.ContentDigest || actual.Provenance[0].ClonedFrom == "" {
				t.Fatalf("clone %d: expected digest %s, actual %s with provenance %+v", index, expected.ContentDigest, actual.ContentDigest, actual.Provenance)
			}
		}
	}
}
