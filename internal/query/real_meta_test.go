package query_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"testing"

	"github.com/stellar/go-stellar-sdk/ingest"
	"github.com/stellar/go-stellar-sdk/network"
	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/engine"
	"ledgersync/internal/sim/lake/laketest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgermeta"
	"ledgersync/internal/testutil"
)

// linkRealLedgers returns the public network's recorded ledgers from protocol 20, renumbered
// and linked into one chain, and the last of them. Their transactions, results and changes are unmodified.
func linkRealLedgers(t testing.TB) (*testChain, chain.Sequence) {
	linked := &testChain{passphrase: network.PublicNetworkPassphrase}
	linked.Engine, linked.NetworkID = engine.NameReplay, archive.ComputeNetworkID(linked.passphrase)
	var meta xdr.LedgerCloseMeta
	for _, recorded := range laketest.ReadChains(t, "ledger-close-meta/pubnet-protocol-[23]?.xdr.zst") {
		for _, ledger := range recorded.Ledgers {
			meta = xdr.LedgerCloseMeta{}
			if require.NoError(t, meta.UnmarshalBinary(ledger.Meta)); meta.V2 != nil { // The upgrade to 20 has a legacy set.
				linked.appendLinkedLedger(t, meta.V2)
			}
		}
	}
	last := chain.Sequence(len(linked.Ledgers))
	linked.appendEmptyLedgers(t, meta.V2)
	return linked, last
}

// appendLinkedLedger appends meta after setting its sequence and hashes to follow the last ledger.
func (c *testChain) appendLinkedLedger(t testing.TB, meta *xdr.LedgerCloseMetaV2) {
	var previousHash xdr.Hash
	if len(c.Ledgers) > 0 {
		previousHash = xdr.Hash(c.Ledgers[len(c.Ledgers)-1].Hash)
	}
	entry := &meta.LedgerHeader
	meta.TxSet.V1TxSet.PreviousLedgerHash = previousHash
	entry.Header.LedgerSeq, entry.Header.PreviousLedgerHash = xdr.Uint32(len(c.Ledgers)+1), previousHash
	entry.Header.ScpValue.TxSetHash = sha256.Sum256(laketest.Encode(t, meta.TxSet))
	entry.Hash = sha256.Sum256(laketest.Encode(t, entry.Header))
	renumbered, err := ledgermeta.Canonicalize(laketest.Encode(t, xdr.LedgerCloseMeta{V: 2, V2: meta}))
	require.NoError(t, err)
	renumbered.Method = chain.MethodTrustedMeta
	c.Ledgers = append(c.Ledgers, renumbered)
}

// appendEmptyLedgers completes the first segment with copies of template that have no transactions and an empty state.
func (c *testChain) appendEmptyLedgers(t testing.TB, template *xdr.LedgerCloseMetaV2) {
	state := archive.State{}
	empty := &xdr.LedgerCloseMetaV2{LedgerHeader: template.LedgerHeader, TxSet: template.TxSet}
	empty.TxSet.V1TxSet.Phases = nil
	empty.LedgerHeader.Header.TxSetResultHash, empty.LedgerHeader.Header.BucketListHash = sha256.Sum256(make([]byte, 4)), xdr.Hash(state.ComputeHash())
	c.Snapshots = map[chain.Sequence]*chain.Snapshot{}
	for state.CurrentLedger = c.GetRange().Last + 1; state.CurrentLedger <= segmentSize.Range(0).Last; state.CurrentLedger++ {
		if c.appendLinkedLedger(t, empty); state.CurrentLedger.IsCheckpoint() {
			c.Snapshots[state.CurrentLedger] = &chain.Snapshot{State: state.Encode()}
		}
	}
}

// expectedTransaction is what the SDK's ingest package reads from the core form of the meta that was stored.
type expectedTransaction struct {
	Hash, Meta string
	Ledger     uint32
	Protocol   uint32
	// Events holds the contract events of a successful call.
	Events []string
}

func listExpectedTransactions(t *testing.T, passphrase string, coreMeta []byte) (transactions []expectedTransaction) {
	var meta xdr.LedgerCloseMeta
	require.NoError(t, meta.UnmarshalBinary(coreMeta))
	reader, err := ingest.NewLedgerTransactionReaderFromLedgerCloseMeta(passphrase, meta)
	require.NoError(t, err)
	for range meta.CountTransactions() {
		transaction, err := reader.Read()
		require.NoError(t, err)
		_, err = transaction.GetChanges()
		require.NoError(t, err)
		expected := expectedTransaction{
			Hash: transaction.Hash.HexString(), Meta: base64.StdEncoding.EncodeToString(laketest.Encode(t, transaction.UnsafeMeta)),
			Ledger: meta.LedgerSequence(), Protocol: meta.ProtocolVersion(),
		}
		events, err := transaction.GetTransactionEvents()
		require.NoError(t, err)
		for _, operationEvents := range events.OperationEvents {
			for _, event := range operationEvents {
				// An asset contract's mint from before protocol 23 is served without its administrator.
				if body := event.Body.V0; len(body.Topics) == 4 && body.Topics[0].String() == "mint" && body.Topics[3].Str != nil {
					body.Topics = slices.Delete(body.Topics, 1, 2)
				}
				expected.Events = append(expected.Events, base64.StdEncoding.EncodeToString(laketest.Encode(t, event)))
			}
		}
		transactions = append(transactions, expected)
	}
	return transactions
}

func TestRealMetaOfProtocols20To30ComesBack(t *testing.T) {
	t.Parallel()
	linked, last := linkRealLedgers(t)
	node := startNode(t, nodeOptions{source: linked, watermark: last})
	client := node.newRPCClient()
	var sample []expectedTransaction // the first transactions, and the first calls with events, of each ledger
	var stream []byte
	for index := range linked.Ledgers[:last] {
		ledger := &linked.Ledgers[index]
		coreMeta, err := ledgermeta.ConvertToCoreForm(ledger.Meta)
		require.NoError(t, err)
		page, err := client.GetLedgers(t.Context(), rpc.GetLedgersRequest{StartLedger: uint32(ledger.Sequence), Pagination: &rpc.LedgerPaginationOptions{Limit: 1}})
		if require.NoError(t, err); page.Ledgers[0].LedgerMetadata != base64.StdEncoding.EncodeToString(coreMeta) {
			t.Fatalf("getLedgers: the meta of ledger %d differs", ledger.Sequence)
		}
		eventfulCount := 0
		for order, expected := range listExpectedTransactions(t, linked.passphrase, coreMeta) {
			if len(expected.Events) > 0 {
				eventfulCount++
			}
			if order < 2 || len(expected.Events) > 0 && eventfulCount <= 3 {
				sample = append(sample, expected)
			}
		}
		stream = archive.AppendRecord(stream, coreMeta)
	}
	if response := node.sendRequest(http.MethodGet, fmt.Sprintf("/v1/meta?from=1&to=%d", last), ""); !bytes.Equal(response.body, stream) {
		t.Errorf("/v1/meta: expected %d bytes, actual status %d with %d", len(stream), response.statusCode, len(response.body))
	}
	for _, expected := range sample {
		actual, err := client.GetTransaction(t.Context(), rpc.GetTransactionRequest{Hash: expected.Hash})
		if require.NoError(t, err); actual.Ledger != expected.Ledger {
			t.Fatalf("getTransaction %s: expected ledger %d, actual %d", expected.Hash, expected.Ledger, actual.Ledger)
		}
		requireEqual(t, expected.Meta, actual.ResultMetaXDR)
		if len(expected.Events) > 0 {
			requireEqual(t, [][]string{expected.Events}, actual.Events.ContractEventsXDR)
		}
	}

	if _, err := os.Stat("testdata/javascript/node_modules"); err != nil {
		testutil.SkipWithoutTool(t, "the JavaScript SDK is not in testdata/javascript/node_modules")
	}
	input, err := json.Marshal(sample)
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), testutil.FindTool(t, "node"), "testdata/javascript/check_meta.js", node.url+"/rpc")
	command.Stdin = bytes.NewReader(input)
	output, err := command.CombinedOutput()
	if t.Logf("%d transactions: %s", len(sample), output); err != nil {
		t.Fatalf("check_meta.js: %v", err)
	}
}
