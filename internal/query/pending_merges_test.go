package query_test

import (
	"bytes"
	"fmt"
	"maps"
	"net/http"
	"testing"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

func TestStateFileIsExactOrRefusedWithoutAnEngine(t *testing.T) {
	t.Parallel()
	original := getPublicChain(t)
	source := new(*original)
	source.Snapshots = maps.Clone(source.Snapshots)
	for checkpoint := range source.Snapshots {
		source.EditState(t, checkpoint, func(state *archive.State) { state.ClearPendingMerges() })
	}
	node := startNode(t, nodeOptions{source: source, watermark: publicWatermark, hasNoMeta: true})
	var refusedCount int
	for checkpoint := chain.Sequence(63); checkpoint <= publicWatermark; checkpoint += chain.CheckpointLedgers {
		path, cleared := "/archive/"+archive.GetCheckpointPath(archive.CategoryHistory, checkpoint), source.Snapshots[checkpoint].State
		if !bytes.Equal(cleared, original.Snapshots[checkpoint].State) {
			node.requireError(path, http.StatusBadRequest, "pending merges")
			refusedCount++
		} else if actual := node.sendRequest(http.MethodGet, path, "").body; !bytes.Equal(actual, cleared) {
			t.Errorf("%s: expected the archive's file, actual %s", path, actual)
		}
		if response := node.sendRequest(http.MethodGet, path, "", archive.AcceptClearedMergesHeader, "true"); !bytes.Equal(response.body, cleared) || response.header.Get("Cache-Control") != "no-store" {
			t.Errorf("%s: expected an uncacheable file without merges, actual %v %s", path, response.header, response.body)
		}
	}
	if refusedCount == 0 {
		t.Fatal("the chain has no pending merge")
	}
	body := node.sendRequest(http.MethodGet, "/archive/"+archive.RootStatePath, "").body
	expectedLedger := fmt.Appendf(nil, `"currentLedger":%d,`, chain.Sequence(publicWatermark).LastCheckpoint())
	if !bytes.Contains(body, expectedLedger) || bytes.Count(body, []byte(`"curr"`)) != 11 || bytes.Contains(body, []byte(`"next"`)) {
		t.Errorf("expected a root state file with %s, 11 levels and no merges, actual %s", expectedLedger, body)
	}
	expectedRoot := source.Snapshots[chain.Sequence(publicWatermark).LastCheckpoint()].State
	if actual := node.sendRequest(http.MethodGet, "/archive/"+archive.RootStatePath, "", archive.AcceptClearedMergesHeader, "true").body; !bytes.Equal(actual, expectedRoot) {
		t.Errorf("expected the root state file of the last checkpoint, actual %s", actual)
	}
	var root struct{ CurrentLedger chain.Sequence }
	if startNode(t, nodeOptions{hasNoMeta: true}).getJSON("/archive/"+archive.RootStatePath, &root); root.CurrentLedger != 191 {
		t.Errorf("a chain without shadows: expected the state file of checkpoint 191, actual %d", root.CurrentLedger)
	}
}
