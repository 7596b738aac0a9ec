package query_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"
	"github.com/stellar/go-stellar-sdk/strkey"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine"
	"ledgersync/internal/query"
	"ledgersync/internal/sim/recording/recordingtest"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/index"
	"ledgersync/internal/storage/segment/segmenttest"
	"ledgersync/internal/store/reader"
	"ledgersync/internal/wire/protocol"
)

// metaBackend has the meta of some ledgers, and gives each of them as a candidate for every key.
type metaBackend struct {
	query.Backend
	passphrase string
	meta       map[chain.Sequence][]byte
	watermark  atomic.Uint32
}

func (b *metaBackend) GetWatermark(context.Context) (protocol.WatermarkReply, error) {
	return protocol.WatermarkReply{Watermark: chain.Watermark{Ledger: chain.Sequence(b.watermark.Load())}}, nil
}

func (b *metaBackend) GetIdentity() (protocol.Identity, error) {
	return protocol.Identity{Engine: engine.NameReplay, Passphrase: b.passphrase}, nil
}

func (*metaBackend) GetLargestLedgerBytes() int64                      { return 1 }
func (*metaBackend) CheckSynced(context.Context, chain.Sequence) error { return nil }

func (b *metaBackend) ReadLedger(_ context.Context, sequence chain.Sequence) (*reader.Ledger, error) {
	return &reader.Ledger{Ledger: chain.Ledger{Sequence: sequence, Meta: b.meta[sequence]}}, nil
}

func (b *metaBackend) SearchLedgers(_ context.Context, _ index.Key, within chain.Range, _ index.Order, _ int) iter.Seq2[chain.Sequence, error] {
	return func(yield func(chain.Sequence, error) bool) {
		for sequence := within.Last; sequence >= within.First && (b.meta[sequence] == nil || yield(sequence, nil)); sequence-- {
		}
	}
}

// findContractBalance returns a contract's balance of lumens from a real ledger.
func findContractBalance(t *testing.T, file *recordingtest.File) xdr.LedgerEntry {
	lumens, err := xdr.MustNewNativeAsset().ContractID(file.Passphrase)
	require.NoError(t, err)
	source := &testChain{Chain: segmenttest.Chain{Ledgers: file.Chains[0].Ledgers}, passphrase: file.Passphrase}
	for _, ledger := range source.Ledgers {
		for _, change := range source.listChanges(t, ledger.Sequence) {
			if change.Post != nil && change.Post.Data.ContractData != nil && change.Post.Data.ContractData.Key.Vec != nil &&
				*change.Post.Data.ContractData.Contract.ContractId == lumens && change.Post.Data.ContractData.Durability == xdr.ContractDataDurabilityPersistent {
				return *change.Post
			}
		}
	}
	t.Fatal("no ledger changes a contract's balance of lumens")
	return xdr.LedgerEntry{}
}

func TestContractBalanceThroughExpiryEvictionAndRestoration(t *testing.T) {
	t.Parallel()
	file := recordingtest.Read(t, "ledger-close-meta/pubnet-protocol-26.xdr.zst")
	entry := findContractBalance(t, file)
	(**entry.Data.ContractData.Val.Map)[0].Val.I128 = &xdr.Int128Parts{Lo: 25_000_000}
	key, err := entry.LedgerKey()
	require.NoError(t, err)
	keyHash := xdr.Hash(sha256.Sum256(segmenttest.Encode(t, key)))
	newTTL := func(liveUntil xdr.Uint32) *xdr.LedgerEntry {
		return &xdr.LedgerEntry{Data: xdr.LedgerEntryData{Type: xdr.LedgerEntryTypeTtl, Ttl: &xdr.TtlEntry{KeyHash: keyHash, LiveUntilLedgerSeq: liveUntil}}}
	}
	encodeMeta := func(evictedKeys []xdr.LedgerKey, changes ...xdr.LedgerEntryChange) []byte {
		return segmenttest.Encode(t, xdr.LedgerCloseMeta{V: 2, V2: &xdr.LedgerCloseMetaV2{
			TxSet: xdr.GeneralizedTransactionSet{V: 1, V1TxSet: &xdr.TransactionSetV1{}}, EvictedKeys: evictedKeys,
			TxProcessing: []xdr.TransactionResultMetaV1{{
				Result:            xdr.TransactionResultPair{Result: xdr.TransactionResult{Result: xdr.TransactionResultResult{Results: &[]xdr.OperationResult{}}}},
				TxApplyProcessing: xdr.TransactionMeta{V: 4, V4: &xdr.TransactionMetaV4{Operations: []xdr.OperationMetaV2{{Changes: changes}}}},
			}},
		}})
	}
	const updated, restored = xdr.LedgerEntryChangeTypeLedgerEntryUpdated, xdr.LedgerEntryChangeTypeLedgerEntryRestored
	backend := &metaBackend{passphrase: file.Passphrase, meta: map[chain.Sequence][]byte{
		10: encodeMeta(nil, xdr.LedgerEntryChange{Created: &entry}, xdr.LedgerEntryChange{Created: newTTL(15)}),
		12: encodeMeta(nil, xdr.LedgerEntryChange{Type: updated, Updated: newTTL(20)}, xdr.LedgerEntryChange{Type: updated, Updated: newTTL(18)}),
		30: encodeMeta([]xdr.LedgerKey{key, {Type: xdr.LedgerEntryTypeTtl, Ttl: &xdr.LedgerKeyTtl{KeyHash: keyHash}}}),
		40: encodeMeta(nil, xdr.LedgerEntryChange{Type: restored, Restored: &entry}, xdr.LedgerEntryChange{Type: restored, Restored: newTTL(90)}),
		50: encodeMeta(nil, xdr.LedgerEntryChange{Type: xdr.LedgerEntryChangeTypeLedgerEntryRemoved, Removed: &key}),
	}}
	server := httptest.NewServer(query.NewHandler(backend, query.Options{}))
	defer server.Close()
	node := &testNode{t: t, url: server.URL, client: server.Client()}
	path := "/v1/contracts/" + strkey.MustEncode(strkey.VersionByteContract, (**key.ContractData.Key.Vec)[1].Address.ContractId[:]) + "/balances/XLM?ledger="
	for sequence, expected := range map[int]string{10: "live", 20: "live", 21: "expired", 30: "evicted", 39: "evicted", 40: "live"} {
		var actual struct{ Balance, State string }
		if node.getJSON(fmt.Sprint(path, sequence), &actual); actual.State != expected || actual.Balance != "2.5000000" {
			t.Errorf("ledger %d: expected a %s balance of 2.5, actual %+v", sequence, expected, actual)
		}
	}
	for watermark, expected := range map[uint32]uint32{19: 20, 20: 20, 21: 0} {
		backend.watermark.Store(watermark)
		reply, err := node.newRPCClient().GetLedgerEntries(t.Context(), rpc.GetLedgerEntriesRequest{Keys: []string{encodeBase64(t, key)}})
		require.NoError(t, err)
		requireEqual(t, expected, *reply.Entries[0].LiveUntilLedgerSeq)
	}
	node.requireError(path+"9", http.StatusNotFound, "has no balance")
	node.requireError(path+"50", http.StatusNotFound, "has no balance")
}
