package query

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"net/http"

	"github.com/stellar/go-stellar-sdk/amount"
	"github.com/stellar/go-stellar-sdk/strkey"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
)

// contractBalanceReply is what a contract holds of an asset. Unlike an account's,
// that balance expires and is evicted, but it stays the contract's until it is restored.
type contractBalanceReply struct {
	ID              string         `json:"id"`
	Asset           string         `json:"asset"`
	Ledger          chain.Sequence `json:"ledger"`
	Balance         string         `json:"balance"`
	State           string         `json:"state"` // live, expired or evicted
	LiveUntilLedger chain.Sequence `json:"live_until_ledger,omitempty"`
	Entry           []byte         `json:"entry_xdr"`
}

// encodeContractBalanceKey returns the LedgerKey under which an asset contract keeps holder's balance.
func encodeContractBalanceKey(assetContract, holder xdr.ContractId) ([]byte, error) {
	newAddress := func(id xdr.ContractId) xdr.ScAddress {
		return xdr.ScAddress{Type: xdr.ScAddressTypeScAddressTypeContract, ContractId: &id}
	}
	return xdr.LedgerKey{Type: xdr.LedgerEntryTypeContractData, ContractData: &xdr.LedgerKeyContractData{
		Contract: newAddress(assetContract), Durability: xdr.ContractDataDurabilityPersistent,
		Key: xdr.ScVal{Type: xdr.ScValTypeScvVec, Vec: new(&xdr.ScVec{
			{Type: xdr.ScValTypeScvSymbol, Sym: new(xdr.ScSymbol("Balance"))}, {Type: xdr.ScValTypeScvAddress, Address: new(newAddress(holder))},
		})},
	}}.MarshalBinary()
}

func (h *Handler) getContractBalance(ctx context.Context, request *http.Request) (any, error) {
	reply := &contractBalanceReply{ID: request.PathValue("id")}
	holder, err := strkey.Decode(strkey.VersionByteContract, reply.ID)
	if err != nil || len(holder) != 32 {
		return nil, newArgumentError("contract ID is %.80q, expected 56 characters that start with C and end with a valid checksum", reply.ID)
	}
	asset, err := ledgerview.ParseAsset(request.PathValue("asset"))
	if err != nil {
		return nil, newArgumentError("%v", err)
	}
	if reply.Ledger, err = h.resolveStateLedger(ctx, request.Form); err != nil {
		return nil, err
	}
	networkID, err := h.getNetworkID()
	if err != nil {
		return nil, err
	}
	ledgerKey, err := encodeContractBalanceKey(xdr.ContractId(asset.ComputeContractID(networkID)), xdr.ContractId(holder))
	if err == nil {
		reply.Asset, err = asset.String(), h.findArchivableEntry(ctx, ledgerKey, reply)
	}
	if err != nil {
		return nil, err
	} else if reply.Entry == nil {
		return nil, newNotFoundError("contract %s has no balance of %s at ledger %d", reply.ID, reply.Asset, reply.Ledger)
	}
	var entry xdr.LedgerEntry
	if err := entry.UnmarshalBinary(reply.Entry); err != nil {
		return nil, err
	}
	if fields, _ := entry.Data.ContractData.Val.GetMap(); fields != nil {
		for _, field := range *fields {
			if name, _ := field.Key.GetSym(); name == "amount" && field.Val.I128 != nil {
				reply.Balance = amount.String128(*field.Val.I128)
				return reply, nil
			}
		}
	}
	return nil, fmt.Errorf("the balance entry of contract %s has no amount", reply.ID)
}

// findArchivableEntry sets the entry and the state of reply. An evicted entry has its last live value.
func (h *Handler) findArchivableEntry(ctx context.Context, ledgerKey []byte, reply *contractBalanceReply) error {
	version, err := h.findVersion(ctx, ledgerKey, reply.Ledger)
	if err != nil || version.Ledger == 0 {
		return err
	}
	if reply.Entry = version.Entry; version.Entry == nil {
		isEvicted, err := h.isEvictedBy(ctx, version.Ledger, ledgerKey)
		if reply.State = "evicted"; isEvicted && err == nil {
			reply.Entry, err = h.findEntry(ctx, ledgerKey, version.Ledger-1)
		}
		return err
	}
	reply.LiveUntilLedger, err = h.findLiveUntilLedger(ctx, ledgerKey, reply.Ledger)
	if reply.State = "live"; reply.LiveUntilLedger < reply.Ledger {
		reply.State = "expired"
	}
	return err
}

func (h *Handler) isEvictedBy(ctx context.Context, sequence chain.Sequence, ledgerKey []byte) (isEvicted bool, err error) {
	ledger, err := h.readLedger(ctx, sequence)
	if err == nil {
		err = ledgerview.VisitLedgerMeta(ledger.Meta, ledgerview.MetaVisitor{VisitChange: func(change *ledgerview.Change) {
			isEvicted = isEvicted || (change.Stage == ledgerview.StageEviction && bytes.Equal(change.Key, ledgerKey))
		}})
	}
	return isEvicted, err
}

// findLiveUntilLedger returns the TTL of contract data or code after ledger asOf, or 0 if it has none.
func (h *Handler) findLiveUntilLedger(ctx context.Context, ledgerKey []byte, asOf chain.Sequence) (chain.Sequence, error) {
	digest := sha256.Sum256(ledgerKey)
	entry, err := h.findEntry(ctx, append(binary.BigEndian.AppendUint32(nil, uint32(xdr.LedgerEntryTypeTtl)), digest[:]...), asOf)
	if entry == nil {
		return 0, err
	}
	return chain.Sequence(xdr.LedgerEntryView(entry).MustData().MustTtl().MustLiveUntilLedgerSeq().MustValue()), nil
}
