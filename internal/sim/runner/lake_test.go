package runner

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator/generatortest"
	"ledgersync/internal/sim/lake"
	"ledgersync/internal/sim/mirrorserver"
	"ledgersync/internal/sim/network"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/stellar/sep54"
)

func TestMirrorServesLiveLedgersFromItsLake(t *testing.T) {
	const generatedTip, liveTip = 100, 191
	generated := generatortest.Generate(t, generatedTip, 1)
	for _, ledgersPerBatch := range []int{1, 64} {
		e := &environment{manifest: generated.Manifest, mirrors: mirrorSet{lakeDirectory: t.TempDir()}}
		require.NoError(t, lake.Generate(t.Context(), e.manifest, e.mirrors.lakeDirectory, ledgersPerBatch, nil))
		options := network.Options{Directory: generated.Directory, PublishDirectory: t.TempDir()}
		require.NoError(t, e.addLiveLake(&options, ledgersPerBatch))
		live, err := network.Open(t.Context(), options)
		require.NoError(t, err)
		t.Cleanup(live.Close)
		mirror, err := mirrorserver.New(mirrorserver.Options{
			Directories: []string{options.PublishDirectory, generated.ArchiveDirectory}, LakeDirectory: e.mirrors.lakeDirectory,
		})
		require.NoError(t, err)
		t.Cleanup(mirror.Close)
		for range liveTip - generatedTip {
			require.NoError(t, live.CloseLedger(t.Context()))
		}
		config := lake.NewConfig(e.manifest.Passphrase, ledgersPerBatch)
		for sequence := sep54.FirstLedger; sequence <= liveTip; sequence++ {
			reply, batch := httptest.NewRecorder(), config.GetBatchRange(sequence)
			mirror.ServeHTTP(reply, httptest.NewRequest(http.MethodGet, "/"+mirrorserver.LakePrefix+config.GetPath(sequence), nil))
			records, err := sep54.DecodeBatch(reply.Body, batch)
			if err != nil {
				t.Fatalf("batch %s: status %d, error %v", batch, reply.Code, err)
			}
			require.NoError(t, new(ledgermeta.Ledger).Parse(records[sequence-batch.First]))
			if closed, _ := live.GetClose(sequence); !bytes.Contains(records[sequence-batch.First], closed.Hash[:]) {
				t.Fatalf("batch %s: the record of ledger %d lacks its hash %s", batch, sequence, closed.Hash)
			}
		}
	}
}
