package main

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	rpc "github.com/stellar/go-stellar-sdk/protocols/rpc"
	"github.com/stellar/go-stellar-sdk/xdr"
	"github.com/stretchr/testify/require"

	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/lake/laketest"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

var largeMetaBytes = flag.Int("large-meta-bytes", archive.LargeLedgerBytes+4, "size of the meta in TestLargeMetaFromEverySource")

// startMetaEndpoint serves records, the meta of the ledgers from 2, as Stellar RPC does.
func (n *recordedNetwork) startMetaEndpoint(t *testing.T, records [][]byte) string {
	latest, elements := len(records)+1, make([]string, len(records))
	for index, record := range records {
		elements[index] = fmt.Sprintf(`{"hash":"%s","sequence":%d,"metadataXdr":"%s"}`,
			n.Ledgers[index].Hash, index+2, base64.StdEncoding.EncodeToString(record))
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var call struct {
			Method string
			Params rpc.GetLedgersRequest
		}
		_ = json.NewDecoder(request.Body).Decode(&call)
		reply := map[string]any{"result": map[string]any{
			"passphrase": n.Passphrase, "id": n.Ledgers[latest-2].Hash, "sequence": latest, "latestLedger": latest,
		}}
		if first := int(call.Params.StartLedger); call.Method == rpc.GetLedgersMethodName {
			var ledgers []string
			for ledger := first; ledger >= 2 && ledger <= latest && len(ledgers) < int(call.Params.Pagination.Limit); ledger++ {
				ledgers = append(ledgers, elements[ledger-2])
			}
			fmt.Fprintf(writer, `{"result":{"oldestLedger":2,"latestLedger":%d,"ledgers":[`, latest)
			for index, element := range ledgers {
				_, _ = io.WriteString(writer, strings.Repeat(",", min(index, 1)))
				_, _ = io.WriteString(writer, element)
			}
			_, _ = io.WriteString(writer, "]}}")
			return
		}
		_ = json.NewEncoder(writer).Encode(reply)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// runWithEverySource calls check with the arguments that make each kind of source supply records.
func (n *recordedNetwork) runWithEverySource(t *testing.T, records [][]byte, check func(t *testing.T, arguments ...string)) {
	endpoint := n.startMetaEndpoint(t, records)
	for name, arguments := range map[string][]string{
		"lake":    {"--meta-source", laketest.WriteLake(t, n.Passphrase, 64, records)},
		"rpc":     {"--meta-source", endpoint},
		"network": {"--network", endpoint},
	} {
		t.Run(name, func(t *testing.T) {
			anchor := formatAnchor(chain.Sequence(len(records)+1), n.Ledgers[len(records)-1].Hash)
			check(t, append(arguments, "--trusted-hash", anchor, "--segment-ledgers", "64")...)
		})
	}
}

// addDiagnosticEvent returns meta, which has transactions, with an event that brings it to sizeBytes.
func addDiagnosticEvent(t *testing.T, meta []byte, sizeBytes int) []byte {
	var decoded xdr.LedgerCloseMeta
	require.NoError(t, decoded.UnmarshalBinary(meta))
	transaction, data := decoded.V2.TxProcessing[0].TxApplyProcessing.V4, xdr.ScBytes{}
	body := xdr.ContractEventBody{V0: &xdr.ContractEventV0{Data: xdr.ScVal{Type: xdr.ScValTypeScvBytes, Bytes: &data}}}
	transaction.DiagnosticEvents = append(transaction.DiagnosticEvents, xdr.DiagnosticEvent{Event: xdr.ContractEvent{Body: body}})
	data = make([]byte, sizeBytes-len(laketest.Encode(t, decoded)))
	return laketest.Encode(t, decoded)
}

func requireRefusalWithoutBlame(t *testing.T, process *commandProcess, ledger chain.Sequence, expected string) {
	output := process.requireExit(t, exitFailure, fmt.Sprintf("halted at ledger %d", ledger-1), expected, "upgrade ledgersync")
	if strings.Contains(output, "good copy") || strings.Contains(output, "reject") {
		t.Errorf("expected no blame of a source, actual output:\n%s", output)
	}
}

func TestLargeMetaFromEverySource(t *testing.T) {
	t.Parallel()
	n := buildRecordedNetwork(t, "standalone-protocol-23")
	records := slices.Clone(n.RecordedMeta)
	index := slices.IndexFunc(n.Ledgers, func(ledger chain.Ledger) bool { return ledger.Results != nil && ledger.Header[35] >= 23 })
	index += 1 + slices.IndexFunc(n.Ledgers[index+1:], func(ledger chain.Ledger) bool { return ledger.Results != nil })
	records[index] = addDiagnosticEvent(t, records[index], *largeMetaBytes)
	expected := downloadStatus(t, n.startSync(t, "--meta-source", n.lakeDirectory).waitForEndpoint(t, recordedLastLedger)).ContentDigest
	n.runWithEverySource(t, records, func(t *testing.T, arguments ...string) {
		if *largeMetaBytes > archive.MaxLedgerBytes {
			process := startSyncFromMirror(t, n.archiveDirectory, append(arguments, "--exit-when-synced")...)
			requireRefusalWithoutBlame(t, process, n.Ledgers[index].Sequence, "exceeds 512 MiB")
			return
		}
		url := startSyncFromMirror(t, n.archiveDirectory, arguments...).waitForEndpoint(t, recordedLastLedger)
		if actual := downloadStatus(t, url).ContentDigest; actual != expected {
			t.Errorf("content digest: expected %s, actual %s", expected, actual)
		}
	})
}

func TestNewerMetaFromEverySourceAsksForAnUpgrade(t *testing.T) {
	t.Parallel()
	const firstNewer = 220
	n := buildRecordedNetwork(t, "standalone-protocol-23")
	checkpoint := n.Extend(t, recordedLastLedger+chain.CheckpointLedgers)[3]
	records := slices.Clone(n.RecordedMeta)
	for index := firstNewer - 2; index < len(records); index++ {
		header, err := archive.ParseHeader(n.Ledgers[index].Header)
		require.NoError(t, err)
		prefix := append(binary.BigEndian.AppendUint32(nil, 99), n.Ledgers[index-1].Hash[:]...)
		n.Ledgers[index], err = archive.NewLedger(archive.EncodeHeaderRecord(append(prefix, header.XDR[len(prefix):]...)))
		require.NoError(t, err)
		checkpoint.Ledgers[(index+2)%chain.CheckpointLedgers] = n.Ledgers[index]
		records[index] = append([]byte{0, 0, 0, 3}, bytes.Repeat([]byte("new form"), 100)...)
	}
	_, err := generator.WriteCheckpoint(n.archiveDirectory, checkpoint)
	require.NoError(t, err)
	require.NoError(t, generator.WriteRootState(n.archiveDirectory, checkpoint.Snapshot.State))
	n.runWithEverySource(t, records, func(t *testing.T, arguments ...string) {
		process := startSyncFromMirror(t, n.archiveDirectory, append(arguments, "--exit-when-synced")...)
		requireRefusalWithoutBlame(t, process, firstNewer, fmt.Sprintf("read ledger %d", firstNewer))
	})
}
