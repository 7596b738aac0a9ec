package query

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/stellar/go-stellar-sdk/xdr"
	"golang.org/x/sync/errgroup"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
	"ledgersync/internal/storage/index"
)

// This file serves what contracts hold of assets. Unlike an account's, such a balance expires and is evicted,
// but it stays the contract's until it is restored.

// maxContractBalances is the most balances of a contract in a reply without pages. An account has at most as many trust lines.
const maxContractBalances = 1000

// heldBalance is a contract's balance of one asset.
type heldBalance struct {
	asset ledgerview.Asset
	movement.ContractBalance
}

func describeContractBalance(asset ledgerview.Asset, held movement.ContractBalance) balance {
	described := newBalance(asset, held.Stroops)
	described.IsAuthorized = &held.IsAuthorized
	return described
}

func describeHeldBalances(held []heldBalance) []balance {
	balances := make([]balance, len(held))
	for i := range held {
		balances[i] = describeContractBalance(held[i].asset, held[i].ContractBalance)
	}
	return balances
}

// selectHeldBalances returns those entries of an index.NewContractBalanceList that an asset's contract has written.
func (h *Handler) selectHeldBalances(ctx context.Context, versions []entryVersion, asOf chain.Sequence) (held []heldBalance, _ error) {
	for _, version := range versions {
		contractID, _ := ledgerview.GetDataContract(version.Key)
		asset, err := h.findContractAsset(ctx, contractID, asOf)
		if err != nil {
			return nil, err
		} else if asset == "" {
			continue
		}
		parsed, err := movement.ParseContractBalance(version.Entry)
		if err != nil {
			return nil, err
		}
		held = append(held, heldBalance{asset, parsed})
	}
	return held, nil
}

// findHeldBalances returns all balances of a contract after ledger asOf, in the order of an account's.
// It reads parallelCount ledgers at once.
func (h *Handler) findHeldBalances(ctx context.Context, contractID chain.Hash, asOf chain.Sequence, parallelCount int) (
	[]heldBalance, error,
) {
	list := index.NewContractBalanceList(contractID)
	var held []heldBalance
	for after, isFirst := uint64(0), true; isFirst || after != 0; isFirst = false {
		if err := reserveMemory(ctx, 0); err != nil {
			return nil, err
		}
		versions, next, err := h.backend.ReadMembers(ctx, list, after, asOf, maxContractBalances+1, parallelCount)
		if err != nil {
			return nil, err
		}
		selected, err := h.selectHeldBalances(ctx, versions, asOf) // Any contract can add other entries, so only these count.
		if err != nil {
			return nil, err
		}
		if held, after = append(held, selected...), next; len(held) > maxContractBalances {
			return nil, newTooLargeError("contract %s has more than %d balances; select an asset, or read the pages of /v1/contracts/%[1]s/balances",
				movement.NewContractAddress(contractID), maxContractBalances)
		}
	}
	slices.SortFunc(held, func(a, b heldBalance) int { return strings.Compare(string(a.asset), string(b.asset)) })
	return held, nil
}

// findHeldBalance returns the entry with a contract's balance of asset after ledger asOf.
func (h *Handler) findHeldBalance(ctx context.Context, contractID chain.Hash, asset ledgerview.Asset, asOf chain.Sequence) (
	entryVersion, movement.ContractBalance, error,
) {
	networkID, err := h.getNetworkID()
	if err != nil {
		return entryVersion{}, movement.ContractBalance{}, err
	}
	version, err := h.findArchivableVersion(ctx, ledgerview.EncodeContractBalanceKey(asset.ComputeContractID(networkID), contractID), asOf)
	if err != nil {
		return entryVersion{}, movement.ContractBalance{}, err
	}
	held, err := movement.ParseContractBalance(version.Entry)
	return version, held, err
}

// findContracts returns the balances of contracts without their IDs. A contract can be paid before it is deployed, and exists from then on.
func (h *Handler) findContracts(ctx context.Context, contracts []chain.Hash, asOf chain.Sequence) (map[chain.Hash]accountBalances, error) {
	var mutex sync.Mutex
	found, balanceCount := make(map[chain.Hash]accountBalances, len(contracts)), 0
	group, ctx := errgroup.WithContext(ctx)
	parallelCount := limitParallelReads(ctx, maxBulkReads)
	group.SetLimit(parallelCount)
	slices.SortFunc(contracts, func(a, b chain.Hash) int { return bytes.Compare(a[:], b[:]) })
	for _, contractID := range slices.Compact(contracts) {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			held, err := h.findHeldBalances(ctx, contractID, asOf, max(parallelCount/len(contracts), 1))
			exists := len(held) > 0
			if err == nil && !exists {
				exists, err = h.hasContractExisted(ctx, contractID, asOf)
			}
			mutex.Lock()
			defer mutex.Unlock()
			found[contractID] = accountBalances{Exists: exists, Balances: describeHeldBalances(held)}
			if balanceCount += len(held); balanceCount > maxEntriesPerRequest {
				return newEntryCountError()
			}
			return err
		})
	}
	return found, group.Wait()
}

// hasContractExisted reports whether a contract was deployed, or paid an asset or a token, by ledger asOf.
func (h *Handler) hasContractExisted(ctx context.Context, contractID chain.Hash, asOf chain.Sequence) (bool, error) {
	hasExisted, err := h.hasEntryExisted(ctx, ledgerview.EncodeInstanceKey(contractID), asOf)
	for _, list := range []index.List{index.NewContractBalanceList(contractID), index.NewHeldTokenList(contractID)} {
		if err == nil && !hasExisted {
			hasExisted, err = h.hasMembers(ctx, list, asOf)
		}
	}
	return hasExisted, err
}

func newAbsentContractError(contract movement.Address, asOf chain.Sequence) error {
	return newNotFoundError("contract %s does not exist at ledger %d", contract, asOf)
}

type contractBalancesReply struct {
	ID       string         `json:"id"`
	Ledger   chain.Sequence `json:"ledger"`
	Balances []balance      `json:"balances"`
}

// getContractAccount is getAccount for a contract.
func (h *Handler) getContractAccount(ctx context.Context, contract movement.Address, asOf chain.Sequence) (any, error) {
	found, err := h.findContracts(ctx, []chain.Hash{contract.Key}, asOf)
	if err != nil {
		return nil, err
	} else if !found[contract.Key].Exists {
		return nil, newAbsentContractError(contract, asOf)
	}
	return &contractBalancesReply{contract.String(), asOf, found[contract.Key].Balances}, nil
}

func (h *Handler) getContractBalances(ctx context.Context, request *http.Request) (any, error) {
	contract, err := movement.ParseContractAddress(request.PathValue("id"))
	if err != nil {
		return nil, newArgumentError("%v", err)
	}
	page, err := h.parseStatePage(ctx, request.Form, maxEntryCount)
	if err != nil {
		return nil, err
	}
	describe := func(ctx context.Context, versions []entryVersion) ([]heldBalance, error) {
		return h.selectHeldBalances(ctx, versions, page.ledger)
	}
	held, nextCursor, err := readMemberPage(ctx, h, page, index.NewContractBalanceList(contract.Key), describe)
	if err != nil {
		return nil, err
	}
	if len(held) == 0 {
		if exists, err := h.hasContractExisted(ctx, contract.Key, page.ledger); err != nil {
			return nil, err
		} else if !exists {
			return nil, newAbsentContractError(contract, page.ledger)
		}
	}
	return struct {
		contractBalancesReply
		NextCursor *string `json:"next_cursor"`
	}{contractBalancesReply{contract.String(), page.ledger, describeHeldBalances(held)}, nextCursor}, nil
}

// contractBalanceReply is what a contract holds of one asset.
type contractBalanceReply struct {
	ID              string         `json:"id"`
	Asset           string         `json:"asset"`
	Ledger          chain.Sequence `json:"ledger"`
	Balance         string         `json:"balance"`
	State           string         `json:"state"` // live, expired or evicted
	LiveUntilLedger chain.Sequence `json:"live_until_ledger,omitempty"`
	Entry           []byte         `json:"entry_xdr"`
}

func (h *Handler) getContractBalance(ctx context.Context, request *http.Request) (any, error) {
	contract, err := movement.ParseContractAddress(request.PathValue("id"))
	if err != nil {
		return nil, newArgumentError("%v", err)
	}
	selected, err := parseAssetOrToken(request.PathValue("asset"))
	if err != nil {
		return nil, err
	}
	reply := &contractBalanceReply{ID: contract.String(), State: "evicted"}
	if reply.Ledger, err = h.resolveStateLedger(ctx, request.Form); err != nil {
		return nil, err
	}
	if err := h.resolveAssetContract(ctx, &selected, reply.Ledger); err != nil {
		return nil, err
	} else if selected.isToken() {
		return nil, newArgumentError("%s is a token, whose balances are not read from the state; request /v1/accounts/%s/tokens?token=%[1]s",
			selected, contract)
	}
	version, held, err := h.findHeldBalance(ctx, contract.Key, selected.asset, reply.Ledger)
	if err != nil {
		return nil, err
	} else if version.Entry == nil {
		return nil, newNotFoundError("contract %s has no balance of %s at ledger %d", reply.ID, selected, reply.Ledger)
	}
	reply.Asset, reply.Entry, reply.Balance = selected.String(), version.Entry, movement.FormatLargeAmount(held.Stroops)
	if version.IsEvicted {
		return reply, nil
	}
	reply.LiveUntilLedger, err = h.findLiveUntilLedger(ctx, version.Key, reply.Ledger)
	if reply.State = "live"; reply.LiveUntilLedger < reply.Ledger {
		reply.State = "expired"
	}
	return reply, err
}

// findArchivableVersion is findVersion for contract data and code. An evicted entry has its last live value.
func (h *Handler) findArchivableVersion(ctx context.Context, ledgerKey []byte, asOf chain.Sequence) (entryVersion, error) {
	version, err := h.findVersion(ctx, ledgerKey, asOf)
	if err != nil || version.Ledger == 0 || version.Entry != nil {
		return version, err
	}
	if version.IsEvicted, err = h.isEvictedBy(ctx, version.Ledger, ledgerKey); version.IsEvicted && err == nil {
		version.Entry, err = h.findEntry(ctx, ledgerKey, version.Ledger-1)
	}
	return version, err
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
