package query_test

import (
	"crypto/sha256"
	"net/http"
	"testing"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
)

func TestTimeIsAnsweredOnlyOnceNoLaterLedgerCanShareIt(t *testing.T) {
	t.Parallel()
	c := newScriptedChain(t)
	meta := &xdr.LedgerCloseMetaV2{LedgerHeader: c.decodeMeta(t, 2).LedgerHeaderHistoryEntry(), TxSet: xdr.GeneralizedTransactionSet{V: 1, V1TxSet: &xdr.TransactionSetV1{}}}
	header := &meta.LedgerHeader.Header
	header.LedgerVersion, header.TxSetResultHash, header.ScpValue = 30, sha256.Sum256(make([]byte, 4)), xdr.StellarValue{CloseTime: 20}
	c.appendLinkedLedger(t, meta) // Ledger 3 is the upgrade, whose close time has no milliseconds.
	for _, closeTimeMs := range []xdr.TimePointMs{20_100, 20_500, 25_000} {
		header.ScpValue = xdr.StellarValue{CloseTime: xdr.TimePoint(closeTimeMs / 1000), Ext: xdr.StellarValueExt{V: xdr.StellarValueTypeStellarValueSignedMs,
			SignedMsValue: &xdr.StellarValueSignedMsValue{CloseTimeMs: closeTimeMs, LcValueSignature: xdr.LedgerCloseValueSignature{NodeId: xdr.NodeId(xdr.MustAddress(c.getRootAddress()))}}}}
		c.appendLinkedLedger(t, meta)
	}
	c.appendEmptyLedgers(t, meta)
	for watermark := chain.Sequence(2); watermark <= 6; watermark++ {
		node := startNode(t, nodeOptions{source: &c.testChain, watermark: watermark})
		for seconds, expected := range map[string]struct{ ledger, minWatermark chain.Sequence }{
			"05": {2, 2}, "05.999": {2, 2}, "20.000": {3, 3}, "20.099": {3, 4}, "20.100": {4, 4}, "20.2": {4, 5}, "20.5": {5, 5}, "20.999": {5, 6}, "20": {5, 6},
		} {
			path := "/v1/ledgers?at=1970-01-01T00:00:" + seconds + "Z"
			var actual struct{ Sequence chain.Sequence }
			if watermark < expected.minWatermark {
				node.requireError(path, http.StatusConflict, "not_synced")
			} else if node.getJSON(path, &actual); actual.Sequence != expected.ledger {
				t.Errorf("watermark %d, %s: expected ledger %d, actual %d", watermark, path, expected.ledger, actual.Sequence)
			}
		}
		if watermark == 6 {
			var actual struct{ From, To int }
			node.getJSON("/v1/accounts/"+c.getRootAddress()+"/transactions?from_time=1970-01-01T00:00:20.1Z&to_time=1970-01-01T00:00:20Z", &actual)
			requireEqual(t, [2]int{4, 5}, [2]int{actual.From, actual.To})
		}
	}
}
