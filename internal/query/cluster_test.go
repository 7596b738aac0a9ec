package query_test

import (
	"bufio"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
)

// syncTimeout only bounds a test that has already failed.
const syncTimeout = 3 * time.Minute

// clusterShape is the stores of a node that `ledgersync sync` runs.
type clusterShape struct{ storeCount, replicaCount int }

// clusters holds the nodes that tests share. They run until TestMain ends.
var clusters = struct {
	mutex     sync.Mutex
	directory string
	binary    string
	urls      map[string]string // by name
	commands  []*exec.Cmd
}{urls: map[string]string{}}

func TestMain(m *testing.M) {
	m.Run()
	for _, command := range clusters.commands {
		_ = command.Process.Signal(os.Interrupt)
		_ = command.Wait()
	}
	os.RemoveAll(clusters.directory)
}

// runOnEveryNode runs check with the shared chain on one store under a stub leader, and on synced clusters.
func runOnEveryNode(t *testing.T, check func(*testing.T, *testNode)) {
	t.Parallel()
	t.Run("one store", func(t *testing.T) {
		t.Parallel()
		check(t, startNode(t, nodeOptions{}))
	})
	runOnClusters(t, getSharedChain(t), testWatermark, check)
}

func runOnClusters(t *testing.T, source *testChain, watermark chain.Sequence, check func(*testing.T, *testNode)) {
	for _, shape := range []clusterShape{{4, 1}, {3, 2}} {
		t.Run(fmt.Sprintf("stores=%d replicas=%d", shape.storeCount, shape.replicaCount), func(t *testing.T) {
			t.Parallel()
			// The stores share one listener, so a connection for each request spreads the requests over them.
			client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
			check(t, &testNode{testChain: source, t: t, url: getClusterURL(t, source, watermark, shape), client: client})
		})
	}
}

// getClusterURL returns the endpoint of a node that has synced source up to watermark, and starts it on first use.
func getClusterURL(t *testing.T, source *testChain, watermark chain.Sequence, shape clusterShape) string {
	clusters.mutex.Lock()
	defer clusters.mutex.Unlock()
	name := fmt.Sprintf("%s-%d-%d", source.GetLedger(watermark).Hash, shape.storeCount, shape.replicaCount)
	if url, isRunning := clusters.urls[name]; isRunning {
		return url
	}
	if clusters.directory == "" {
		var err error
		clusters.directory, err = os.MkdirTemp("", "ledgersync-query-test-")
		require.NoError(t, err)
		clusters.binary = filepath.Join(clusters.directory, "ledgersync")
		if output, err := exec.Command("go", "build", "-o", clusters.binary, "ledgersync/cmd/ledgersync").CombinedOutput(); err != nil {
			t.Fatalf("build ledgersync: %v\n%s", err, output)
		}
	}
	mirror := filepath.Join(clusters.directory, name, "archive")
	for path, content := range source.WriteArchive(t) {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(mirror, path)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(mirror, path), content, 0o644))
	}
	command := exec.Command(clusters.binary, "sync", "--data", filepath.Join(clusters.directory, name, "node"), "--mirror", mirror,
		"--trusted-hash", fmt.Sprint(watermark, ":", source.GetLedger(watermark).Hash), "--listen", "127.0.0.1:0", "--workers", "2",
		"--segment-ledgers", fmt.Sprint(segmentSize), "--stores", fmt.Sprint(shape.storeCount), "--replicas", fmt.Sprint(shape.replicaCount))
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	command.Stderr = command.Stdout
	require.NoError(t, command.Start())
	clusters.commands = append(clusters.commands, command)
	defer time.AfterFunc(syncTimeout, func() { _ = command.Process.Kill() }).Stop()
	var url, printed string
	for lines := bufio.NewScanner(output); lines.Scan(); printed += lines.Text() + "\n" {
		if rest, isEndpoint := strings.CutPrefix(lines.Text(), "Query endpoint: "); isEndpoint {
			url = rest
		} else if strings.HasPrefix(lines.Text(), "Synced to ledger") {
			clusters.urls[name] = url
			return url
		}
	}
	t.Fatalf("%v ended before it was synced:\n%s", command.Args, printed)
	return ""
}
