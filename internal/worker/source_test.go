package worker

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/stellar/chain"
)

func TestStateFileOfAnotherCheckpointProvesNoPublication(t *testing.T) {
	f := newFixture(t, 63)
	stateFile := f.readState(63).Encode()
	f.replaceFile = func(response http.ResponseWriter, _ string) bool {
		_, _ = response.Write(stateFile)
		return true
	}
	w, err := newWorker(f.options, f.memory, f.fs)
	require.NoError(t, err)
	w.leaseContext = t.Context()
	w.node, err = newNode(w, &f.settings)
	require.NoError(t, err)
	defer w.node.close()
	require.NoError(t, w.node.applySettings(&f.settings))

	require.NoError(t, w.node.source.probePublication(t.Context(), chain.Anchor{Ledger: 60}))
	if w.node.source.probePublication(t.Context(), chain.Anchor{Ledger: 100}) == nil {
		t.Error("expected an error for checkpoint 127, whose state file has currentLedger 63")
	}
}
