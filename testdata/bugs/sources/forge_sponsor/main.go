// Forge_sponsor rewrites a data lake in place. In each ledger of protocols 8 to 13, one transaction with an AllowTrust creates an
// entry with a sponsor, and the next operation writes the true value. It prints the forgeries as JSON.
//
//	forge_sponsor LAKE_DIRECTORY
package main

import (
	"encoding/hex"
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"
	"github.com/stellar/go-stellar-sdk/network"
	"github.com/stellar/go-stellar-sdk/xdr"
)

type operation struct {
	hash          xdr.Hash
	source        xdr.AccountId
	hasAllowTrust bool // of its transaction
	changes       *xdr.LedgerEntryChanges
}

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

func listOperations(meta *xdr.LedgerCloseMeta, passphrase string) (operations []operation) {
	byHash := map[xdr.Hash]xdr.TransactionEnvelope{}
	for _, envelope := range meta.TransactionEnvelopes() {
		byHash[requireValue(network.HashTransactionInEnvelope(envelope, passphrase))] = envelope
	}
	for index := range meta.CountTransactions() {
		hash, applied := meta.TransactionHash(index), meta.TxApplyProcessing(index)
		hasAllowTrust := slices.ContainsFunc(byHash[hash].Operations(), func(current xdr.Operation) bool { return current.Body.AllowTrustOp != nil })
		for index := range applied.V2.Operations {
			operations = append(operations, operation{hash, byHash[hash].SourceAccount().ToAccountId(), hasAllowTrust, &applied.V2.Operations[index].Changes})
		}
	}
	return operations
}

// forgeSponsor returns nil if the ledger has no suitable operation. The false sponsor is the source of another transaction.
func forgeSponsor(operations []operation) map[string]any {
	for index := 0; index+1 < len(operations); index++ {
		current, next := operations[index], operations[index+1].changes
		other := slices.IndexFunc(operations, func(other operation) bool { return !other.source.Equals(current.source) })
		created := slices.IndexFunc(*current.changes, func(change xdr.LedgerEntryChange) bool { return change.Created != nil })
		if !current.hasAllowTrust || created < 0 || other < 0 {
			continue
		}
		actual := (*current.changes)[created].Created
		forged, key := *actual, requireValue(actual.LedgerKey())
		forged.Ext = xdr.LedgerEntryExt{V: 1, V1: &xdr.LedgerEntryExtensionV1{SponsoringId: &operations[other].source}}
		(*current.changes)[created].Created = &forged
		if state := slices.IndexFunc(*next, func(change xdr.LedgerEntryChange) bool {
			return change.State != nil && key.Equals(requireValue(change.LedgerKey()))
		}); state >= 0 {
			(*next)[state].State = &forged
		} else {
			*next = append(*next, xdr.LedgerEntryChange{Type: xdr.LedgerEntryChangeTypeLedgerEntryState, State: &forged},
				xdr.LedgerEntryChange{Type: xdr.LedgerEntryChangeTypeLedgerEntryUpdated, Updated: actual})
		}
		return map[string]any{"transaction": hex.EncodeToString(current.hash[:]), "sponsor": operations[other].source.Address()}
	}
	return nil
}

func main() {
	var config struct{ NetworkPassphrase string }
	requireValue(0, json.Unmarshal(requireValue(os.ReadFile(os.Args[1]+"/.config.json")), &config))
	decoder, encoder, reports := requireValue(zstd.NewReader(nil)), requireValue(zstd.NewWriter(nil)), []map[string]any{}
	requireValue(0, filepath.WalkDir(os.Args[1], func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".xdr.zst") {
			return err
		}
		var batch xdr.LedgerCloseMetaBatch
		requireValue(0, batch.UnmarshalBinary(requireValue(decoder.DecodeAll(requireValue(os.ReadFile(path)), nil))))
		for index := range batch.LedgerCloseMetas {
			meta := &batch.LedgerCloseMetas[index]
			if version := meta.ProtocolVersion(); version < 8 || version > 13 || len(meta.UpgradesProcessing()) > 0 {
				continue
			}
			if report := forgeSponsor(listOperations(meta, config.NetworkPassphrase)); report != nil {
				report["ledger"], report["protocol"] = meta.LedgerSequence(), meta.ProtocolVersion()
				reports = append(reports, report)
			}
		}
		return os.WriteFile(path, encoder.EncodeAll(requireValue(batch.MarshalBinary()), nil), 0o644)
	}))
	requireValue(0, json.NewEncoder(os.Stdout).Encode(reports))
}
