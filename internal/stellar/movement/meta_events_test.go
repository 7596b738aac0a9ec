package movement_test

import (
	"bytes"
	"testing"

	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/lake/laketest"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/stellar/movement"
)

// encodeEvents returns the XDR of meta without all that is no event.
func encodeEvents(t *testing.T, meta *xdr.TransactionMetaV4) []byte {
	events := xdr.TransactionMetaV4{Events: meta.Events}
	for _, operation := range meta.Operations {
		events.Operations = append(events.Operations, xdr.OperationMetaV2{Events: operation.Events})
	}
	return laketest.Encode(t, events)
}

func TestAddedEventsEqualThoseOfThePublicLakes(t *testing.T) {
	t.Parallel()
	comparedCount := 0
	for _, recorded := range laketest.ReadChains(t, "ledger-close-meta/pubnet-protocol-*.xdr.zst") {
		for ledgerIndex, ledger := range recorded.Ledgers {
			coreMeta, err := ledgermeta.ConvertToCoreForm(ledger.Meta)
			require.NoError(t, err)
			extended, err := movement.AddEvents(coreMeta, network.ID(recorded.Passphrase))
			require.NoError(t, err)
			reverted, err := ledgermeta.Canonicalize(extended)
			if require.NoError(t, err); !bytes.Equal(ledger.Meta, reverted.Meta) {
				t.Errorf("ledger %d: the meta with events has another canonical form", ledger.Sequence)
			}
			expected, actual := decodeMeta(t, recorded.RecordedMeta[ledgerIndex]), decodeMeta(t, extended)
			for index := range expected.CountTransactions() {
				produced := expected.TxApplyProcessing(index).V4
				if produced == nil || len(produced.Events) == 0 { // Its producer emitted no classic events.
					continue
				}
				if comparedCount++; !bytes.Equal(encodeEvents(t, produced), encodeEvents(t, actual.TxApplyProcessing(index).V4)) {
					t.Errorf("ledger %d: the events of transaction %d differ", ledger.Sequence, index)
				}
			}
		}
	}
	if comparedCount < 1000 {
		t.Errorf("expected at least 1000 transactions with events, actual %d", comparedCount)
	}
	t.Logf("compared %d transactions", comparedCount)
}
