package main

import (
	"strings"
	"testing"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/testutil"
)

func TestDrainSucceedsOnlyOnceItIsDurable(t *testing.T) {
	t.Parallel()
	source := generatortest.Generate(t, 2047, 1)
	cluster := startCluster(t, source, "--mirror", source.ArchiveDirectory, "--store-names", "a,b,c", "--replicas", "1")
	cluster.startStore("a")
	testutil.WaitUntilWithin(t, testTimeout, "the leader has heard store a", func() bool {
		_, body := fetchURL(t, cluster.url+"/v1/status")
		return strings.Contains(body, "not [b c]")
	})
	startCommand(t, "store", "drain", "--config", cluster.configPath, "--discard-last-copies", "b").requireExit(t, exitNotDurable, "not durable", "not [c]")
	cluster.administer("store", "drain", "--discard-last-copies", "c")
}
