package main

import (
	"os"
	"strings"
	"testing"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

func TestMain(m *testing.M) {
	if os.Getenv(queueWorkerVariable) != "" {
		main()
		return
	}
	os.Exit(m.Run())
}

func TestQueueMergesToTheSameChainAtAnyChunkCount(t *testing.T) {
	source := generatortest.Generate(t, 1023, 2)
	anchors, err := archive.LoadAnchors(source.TrustedHashesPath, nil)
	if err != nil {
		t.Fatal(err)
	}
	c := &comparison{description: &scenario.Scenario{Cluster: scenario.Cluster{Workers: 2}}, manifest: source.Manifest, mirrorURLs: []string{source.ArchiveDirectory}}
	replayAndMerge := func(chunkCount, skippedCount int) (chain.Watermark, error) {
		directory := t.TempDir()
		chunks := c.cutEqualChunks(anchors, chunkCount, directory)[skippedCount:]
		if err := c.replayQueue(t.Context(), chunks); err != nil {
			t.Fatal(err)
		}
		return mergeChunks(chunks, directory)
	}
	expected, err := replayAndMerge(1, 0)
	if err != nil || expected.Boundary.HeaderHash != source.Manifest.TipHash {
		t.Fatalf("1 chunk: expected the header hash %s, actual %+v and error %v", source.Manifest.TipHash, expected, err)
	}
	if actual, err := replayAndMerge(5, 0); err != nil || actual != expected {
		t.Errorf("5 chunks: expected %+v, actual %+v and error %v", expected, actual, err)
	}
	if _, err := replayAndMerge(5, 1); err == nil || !strings.Contains(err.Error(), "start of segment") {
		t.Errorf("without the first chunk: expected a boundary error, actual %v", err)
	}
}
