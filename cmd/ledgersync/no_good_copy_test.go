package main

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/mirrorserver"
	"ledgersync/internal/sim/network"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil"
	"ledgersync/internal/wire/protocol"
)

// startMirrors serves source from two mirrors on which badPaths have no good copy, and returns their flags.
func startMirrors(t *testing.T, source *generatortest.Chain, badPaths ...string) (arguments []string) {
	for index := range 2 {
		handler, err := mirrorserver.New(mirrorserver.Options{Directories: []string{source.ArchiveDirectory}, Index: index, NoGoodCopy: badPaths})
		if err != nil {
			t.Fatal(err)
		}
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		t.Cleanup(handler.Close)
		arguments = append(arguments, "--mirror", server.URL)
	}
	return arguments
}

func openNetwork(t *testing.T, source *generatortest.Chain) *network.Network {
	live, err := network.Open(t.Context(), network.Options{Directory: source.Directory, PublishDirectory: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { live.Close() })
	return live
}

func listTrustArguments(t *testing.T, source *generatortest.Chain, trust string) []string {
	switch trust {
	case scenario.TrustOneHash:
		return []string{"--trusted-hash", fmt.Sprintf("%d:%s", source.Manifest.Tip, source.Manifest.TipHash)}
	case scenario.TrustNetwork:
		server := httptest.NewServer(openNetwork(t, source))
		t.Cleanup(server.Close)
		return []string{"--network", server.URL}
	default:
		return []string{"--trusted-hashes", source.TrustedHashesPath}
	}
}

// syncNode returns the status of a new node once it is synced.
func syncNode(t *testing.T, arguments ...string) (status *protocol.Status) {
	running := startCommand(t, append([]string{"sync", "--data", t.TempDir(), "--listen", "127.0.0.1:0", "--workers", "3"}, arguments...)...)
	nodeURL := running.waitForOutput(t, endpointMarker)
	running.waitForOutput(t, "Synced to ledger")
	testutil.WaitUntilWithin(t, testTimeout, "the status of the synced node", func() bool {
		status, _ = getNodeStatus(t.Context(), nodeURL)
		return status != nil
	})
	if output := running.output.String(); strings.Contains(output, "halted") {
		t.Errorf("expected no halt, actual\n%s", output)
	}
	return status
}

func TestSyncReplaysThroughSnapshotsWithoutAGoodCopy(t *testing.T) {
	t.Parallel()
	source := generatortest.GenerateFrom(t, mirrorChain)
	expected := syncNode(t, "--mirror", source.ArchiveDirectory, "--trusted-hashes", source.TrustedHashesPath)
	for _, category := range []archive.Category{archive.CategoryBucket, archive.CategoryHistory} {
		var badPaths []string
		err := filepath.WalkDir(filepath.Join(source.ArchiveDirectory, string(category)), func(path string, entry fs.DirEntry, err error) error {
			if err == nil && !entry.IsDir() {
				badPaths = append(badPaths, strings.TrimPrefix(path, source.ArchiveDirectory+"/"))
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
		for _, trust := range trustModes {
			t.Run(string(category)+"/"+trust, func(t *testing.T) {
				t.Parallel()
				actual := syncNode(t, append(startMirrors(t, source, badPaths...), listTrustArguments(t, source, trust)...)...)
				if actual.ContentDigest != expected.ContentDigest {
					t.Errorf("content digest: expected %s, actual %s", expected.ContentDigest, actual.ContentDigest)
				}
				for _, mirror := range actual.Mirrors {
					if len(mirror.RejectedFiles) == 0 || !slices.Contains(badPaths, mirror.RejectedFiles[0].Path) {
						t.Errorf("expected a rejected %s file, actual %+v", category, mirror)
					}
				}
			})
		}
	}
}

func TestSyncExitsWithCode3WithoutAGoodCopy(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 1023, 2)
	for _, category := range []archive.Category{archive.CategoryLedger, archive.CategoryTransactions} {
		for _, trust := range trustModes {
			t.Run(string(category)+"/"+trust, func(t *testing.T) {
				t.Parallel()
				path, expected := archive.GetCheckpointPath(category, 447), "Halted at ledger 383"
				if category == archive.CategoryLedger && trust != scenario.TrustCheckpoints {
					expected = "Halted at ledger 0" // No trusted hash lies below the file.
				}
				mirrors := startMirrors(t, source, path)
				startCommand(t, slices.Concat([]string{"sync", "--data", t.TempDir(), "--listen", "127.0.0.1:0", "--workers", "2", "--exit-when-synced"},
					mirrors, listTrustArguments(t, source, trust))...).requireExit(t, exitNoGoodCopy, expected, path, "384..447", mirrors[1], mirrors[3])
			})
		}
	}
}

// listShortWindowTrustArguments is listTrustArguments with a network that retains one checkpoint.
// The others must then come from a mirror.
func listShortWindowTrustArguments(t *testing.T, source *generatortest.Chain, trust string) []string {
	if trust != scenario.TrustNetwork {
		return listTrustArguments(t, source, trust)
	}
	options := network.Options{Directory: source.Directory, PublishDirectory: t.TempDir(), RetentionLedgers: network.MinRetentionLedgers}
	live, err := network.Open(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(live.Close)
	server := httptest.NewServer(live)
	t.Cleanup(server.Close)
	return []string{"--network", server.URL}
}

func TestUnpublishedCheckpointsAreNeitherAHaltNorHeldAgainstAMirror(t *testing.T) {
	t.Parallel()
	source, published := generatortest.Generate(t, 1023, 2), t.TempDir()
	require.NoError(t, os.CopyFS(published, os.DirFS(source.ArchiveDirectory)))
	var paths []string
	for _, checkpoint := range []chain.Sequence{959, 1023} {
		for _, category := range []archive.Category{archive.CategoryLedger, archive.CategoryTransactions, archive.CategoryResults, archive.CategoryHistory} {
			paths = append(paths, archive.GetCheckpointPath(category, checkpoint))
			require.NoError(t, os.Remove(filepath.Join(published, paths[len(paths)-1])))
		}
	}
	state, err := os.ReadFile(filepath.Join(published, archive.GetCheckpointPath(archive.CategoryHistory, 895)))
	require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(published, archive.RootStatePath), state, 0o644)))
	var nodes []*commandProcess
	retried := make(chan struct{}, len(trustModes))
	for _, trust := range trustModes {
		// A node that would halt does so when the repeated request fails. The coordinator's tests cover the rest of the grace period.
		var mutex sync.Mutex
		firstTimes, notify := map[string]time.Time{}, sync.OnceFunc(func() { retried <- struct{}{} })
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			http.FileServer(http.Dir(published)).ServeHTTP(writer, request)
			mutex.Lock()
			defer mutex.Unlock()
			if path := request.URL.Path[1:]; slices.Contains(paths, path) {
				if firstTimes[path] = cmp.Or(firstTimes[path], time.Now()); time.Since(firstTimes[path]) > 7*time.Second {
					notify()
				}
			}
		}))
		t.Cleanup(server.Close)
		arguments := []string{"sync", "--data", t.TempDir(), "--listen", "127.0.0.1:0", "--workers", "2", "--mirror", server.URL}
		nodes = append(nodes, startCommand(t, append(arguments, listShortWindowTrustArguments(t, source, trust)...)...))
	}
	testutil.WaitUntilWithin(t, testTimeout, "each node has asked for an unpublished file repeatedly", func() bool { return len(retried) == len(trustModes) })
	for index, node := range nodes {
		status, err := getNodeStatus(t.Context(), node.waitForOutput(t, endpointMarker))
		if err != nil || status.Halt != nil || len(status.Errors) > 0 || status.Mirrors[0].RejectedCount > 0 || strings.Contains(node.output.String(), "halted") {
			t.Errorf("%s: expected no halt, error or rejected file, actual %+v, %v", trustModes[index], status, err)
		}
	}
	for _, path := range paths {
		require.NoError(t, os.Link(filepath.Join(source.ArchiveDirectory, path), filepath.Join(published, path)))
	}
	for _, node := range nodes {
		node.waitForOutput(t, "Synced to ledger 1023")
	}
}

func TestWrongTrustedHashIsListedBeforeTheFileIsDue(t *testing.T) {
	t.Parallel()
	source, lagging := generatortest.Generate(t, 255, 1), t.TempDir()
	require.NoError(t, os.CopyFS(lagging, os.DirFS(source.ArchiveDirectory)))
	require.NoError(t, os.Remove(filepath.Join(lagging, archive.GetCheckpointPath(archive.CategoryLedger, 255))))
	nodeURL := startCommand(t, "sync", "--data", t.TempDir(), "--listen", "127.0.0.1:0", "--workers", "1", "--mirror", source.ArchiveDirectory, "--mirror", lagging,
		"--trusted-hash", "255:"+strings.Repeat("ab", 32), "--publish-grace", "1h").waitForOutput(t, endpointMarker)
	testutil.WaitUntilWithin(t, testTimeout, "an error about the trusted hash", func() bool {
		status, _ := getNodeStatus(t.Context(), nodeURL)
		return status != nil && strings.Contains(fmt.Sprint(status.Errors), "the trusted hash is wrong")
	})
}
