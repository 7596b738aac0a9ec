package query

import (
	"context"
	"strings"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
	"ledgersync/internal/storage/index"
)

// This file tells the contract of an asset from a SEP-41 token.

const cachedContractCount = 1 << 14

// assetOrToken is the value of a parameter asset. At most one field is set.
type assetOrToken struct {
	asset ledgerview.Asset
	// token may be the contract of an asset until resolveAssetContract.
	token movement.Address
}

func (a assetOrToken) isToken() bool { return a.token.IsContract() }

func (a assetOrToken) String() string {
	if a.isToken() {
		return a.token.String()
	}
	return a.asset.String()
}

func parseAssetOrToken(text string) (assetOrToken, error) {
	if token, err := movement.ParseContractAddress(text); err == nil {
		return assetOrToken{token: token}, nil
	}
	asset, err := ledgerview.ParseAsset(text)
	if err != nil && !strings.Contains(text, ":") {
		return assetOrToken{}, newArgumentError("%v, or the C... address of a contract", err)
	} else if err != nil {
		return assetOrToken{}, newArgumentError("%v", err)
	}
	return assetOrToken{asset: asset}, nil
}

// resolveAssetContract replaces the contract of an asset by that asset. It fails for a contract that does not exist after ledger asOf.
func (h *Handler) resolveAssetContract(ctx context.Context, selected *assetOrToken, asOf chain.Sequence) error {
	if !selected.isToken() {
		return nil
	}
	contract := selected.token
	// The index lists holders only for a contract that is not an asset's.
	if hasHolders, err := h.hasMembers(ctx, index.NewTokenHolderList(contract.Key), asOf); err != nil || hasHolders {
		return err
	}
	// The cache also knows later contracts, and the answer must not depend on it.
	if isDeployed, err := h.hasEntryExisted(ctx, ledgerview.EncodeInstanceKey(contract.Key), asOf); err != nil {
		return err
	} else if !isDeployed {
		return newAbsentContractError(contract, asOf)
	}
	asset, err := h.findContractAsset(ctx, contract.Key, asOf)
	if asset != "" {
		*selected = assetOrToken{asset: asset}
	}
	return err
}

// findContractAsset returns the asset of a contract that exists after ledger asOf, or an empty one if it is not an asset's.
func (h *Handler) findContractAsset(ctx context.Context, contractID chain.Hash, asOf chain.Sequence) (ledgerview.Asset, error) {
	cache := h.getCaches().contractAssets
	if asset, isCached := cache.Get(contractID); isCached {
		return asset, nil
	}
	networkID, err := h.getNetworkID()
	if err != nil {
		return "", err
	}
	version, err := h.findArchivableVersion(ctx, ledgerview.EncodeInstanceKey(contractID), asOf)
	if err != nil || version.Entry == nil {
		return "", err
	}
	var entry xdr.LedgerEntry
	if err := entry.UnmarshalBinary(version.Entry); err != nil {
		return "", err
	}
	asset := getNamedAsset(entry.Data.MustContractData().Val.Instance)
	if asset != "" && asset.ComputeContractID(networkID) != contractID { // Any contract can take the name of an asset.
		asset = ""
	}
	cache.Add(contractID, asset)
	return asset, nil
}

// getNamedAsset returns the asset whose SEP-11 name is that in the metadata of instance, or an empty one.
func getNamedAsset(instance *xdr.ScContractInstance) ledgerview.Asset {
	if instance == nil {
		return ""
	}
	metadata := movement.GetField(xdr.ScVal{Type: xdr.ScValTypeScvMap, Map: &instance.Storage}, "METADATA")
	name, _ := movement.GetField(metadata, "name").GetStr()
	asset, _ := ledgerview.ParseAsset(string(name))
	return asset
}
