package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ledgersync/internal/sim/generator"
)

func TestMirrorSpansTheShardsOfAnArchive(t *testing.T) {
	t.Parallel()
	const shardCount = 3
	scenarioPath := writeTestFile(t, "scenario.json", `{"chain": {"ledgers": 1000, "mix": "public", "upgrades": [[0, 9], [0.5, 19]]}}`)
	var directories, peerURLs []string
	addresses := listFreeAddresses(t, shardCount)
	for index := range shardCount {
		directories = append(directories, t.TempDir())
		startCommand(t, "sim", "generate", "--scenario", scenarioPath, "--output", directories[index], "--shard", fmt.Sprint(index, "/", shardCount)).requireExit(t, 0)
		peerURLs = append(peerURLs, "http://"+addresses[index])
	}
	headerCount := 0
	for index, directory := range directories {
		paths, _ := filepath.Glob(filepath.Join(directory, "archive/ledger/*/*/*/*"))
		headerCount += len(paths)
		if _, err := os.Stat(filepath.Join(directory, "state")); err == nil {
			t.Errorf("shard %d keeps its temporary state", index)
		}
		startSimServer(t, "sim", "mirror", "--data", directory, "--listen", addresses[index], "--peer", strings.Join(peerURLs, ","))
	}
	if headerCount != 15 {
		t.Errorf("header files of all shards: expected 15, actual %d", headerCount)
	}
	startCommand(t, "sim", "generate", "--scenario", scenarioPath, "--output", directories[0], "--shard", "1/3").requireExit(t, 2, "another shard")
	startCommand(t, "sim", "generate", "--scenario", scenarioPath, "--output", t.TempDir(), "--shard", "3/3").requireExit(t, 2, "INDEX/COUNT")
	startCommand(t, "sim", "mirror", "--data", directories[0]).requireExit(t, 2, "each of the 3 shards")
	startCommand(t, "sim", "network", "--data", directories[0]).requireExit(t, 1, "--archive-url")
	networkURL := startSimServer(t, "sim", "network", "--data", directories[0], "--archive-url", peerURLs[0], "--close-interval", "0")
	startCommand(t, "sync", "--data", t.TempDir(), "--mirror", peerURLs[1], "--network", networkURL, "--trusted-hashes", generator.GetTrustedHashesPath(directories[2]),
		"--workers", "2", "--listen", "127.0.0.1:0", "--exit-when-synced").requireExit(t, 0)
}

func TestNodeSyncsAContractChainThatOneProcessClosedForItsShards(t *testing.T) {
	t.Parallel()
	const shardCount = 2
	scenarioPath := writeTestFile(t, "scenario.json",
		`{"chain": {"ledgers": 383, "mix": "public", "contract_fraction": 0.35, "load": [[0, 3]], "upgrades": [[0, 19], [0.4, 20], [0.7, 25]]}}`)
	generate := []string{"sim", "generate", "--scenario", scenarioPath, "--output"}
	addresses := listFreeAddresses(t, 2*shardCount)
	formatURLs := func(addresses []string) string { return "http://" + strings.Join(addresses, ",http://") }
	closer := startCommand(t, append(generate, t.TempDir(), "--peer", formatURLs(addresses[:shardCount]))...)
	directories := []string{t.TempDir(), t.TempDir()}
	first := startCommand(t, append(generate, directories[0], "--shard", "0/2", "--listen", addresses[0])...)
	startCommand(t, append(generate, directories[1], "--shard", "1/2", "--listen", addresses[1])...).requireExit(t, 0)
	first.requireExit(t, 0)
	closer.requireExit(t, 0)
	for index, directory := range directories {
		mirrorAddresses := addresses[shardCount:]
		startSimServer(t, "sim", "mirror", "--data", directory, "--listen", mirrorAddresses[index], "--peer", formatURLs(mirrorAddresses))
	}
	mirrorURL := "http://" + addresses[shardCount]
	startCommand(t, "sync", "--data", t.TempDir(), "--mirror", mirrorURL, "--meta-source", mirrorURL+"/lake", "--workers", "2",
		"--trusted-hashes", generator.GetTrustedHashesPath(directories[1]), "--listen", "127.0.0.1:0", "--exit-when-synced").requireExit(t, 0)

	startCommand(t, append(generate, t.TempDir(), "--listen", "127.0.0.1:0")...).requireExit(t, 2, "needs --shard")
	startCommand(t, append(generate, t.TempDir(), "--peer", mirrorURL, "--shard", "0/2")...).requireExit(t, 2, "--peer excludes --shard")
	startCommand(t, append(generate, t.TempDir(), "--peer", addresses[0])...).requireExit(t, 2, "expected http://HOST:PORT")
}
