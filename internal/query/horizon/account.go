package horizon

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"slices"
	"time"

	sdk "github.com/stellar/go-stellar-sdk/protocols/horizon"
	"github.com/stellar/go-stellar-sdk/support/render/hal"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/query/decoded"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

func formatOptionalAccount(sponsor *xdr.AccountId) string {
	if sponsor == nil {
		return ""
	}
	return sponsor.Address()
}

// DescribeAccount returns the resource of an account from the XDR of its LedgerEntry, and of its trust lines and data entries.
// modifiedAt is the close time of the ledger that last modified the account, or nil for genesis.
func DescribeAccount(base BaseURL, encoded []byte, subentries [][]byte, modifiedAt *time.Time) (*sdk.Account, error) {
	var entry xdr.LedgerEntry
	if err := entry.UnmarshalBinary(encoded); err != nil {
		return nil, fmt.Errorf("decode account entry: %w", err)
	}
	account := entry.Data.Account
	address, flags := account.AccountId.Address(), xdr.AccountFlags(account.Flags)
	resource := &sdk.Account{
		ID: address, AccountID: address, PT: address, Sequence: int64(account.SeqNum), SubentryCount: int32(account.NumSubEntries),
		InflationDestination: formatOptionalAccount(account.InflationDest), HomeDomain: string(account.HomeDomain),
		LastModifiedLedger: uint32(entry.LastModifiedLedgerSeq), LastModifiedTime: modifiedAt,
		Thresholds: sdk.AccountThresholds{
			LowThreshold: account.ThresholdLow(), MedThreshold: account.ThresholdMedium(), HighThreshold: account.ThresholdHigh(),
		},
		Flags: sdk.AccountFlags{
			AuthRequired: flags.IsAuthRequired(), AuthRevocable: flags.IsAuthRevocable(),
			AuthImmutable: flags.IsAuthImmutable(), AuthClawbackEnabled: flags.IsAuthClawbackEnabled(),
		},
		Signers: describeSigners(account), Data: map[string]string{}, Sponsor: formatOptionalAccount(entry.SponsoringID()),
		NumSponsoring: uint32(account.NumSponsoring()), NumSponsored: uint32(account.NumSponsored()),
	}
	if account.SeqLedger() != 0 && account.SeqTime() != 0 {
		resource.SequenceLedger = uint32(account.SeqLedger())
		resource.SequenceTime = fmt.Sprint(uint64(account.SeqTime()))
	}
	for _, encoded := range subentries {
		var subentry xdr.LedgerEntry
		if err := subentry.UnmarshalBinary(encoded); err != nil {
			return nil, fmt.Errorf("decode entry of account %s: %w", address, err)
		}
		if data := subentry.Data.Data; data != nil {
			resource.Data[string(data.DataName)] = base64.StdEncoding.EncodeToString(data.DataValue)
		} else {
			resource.Balances = append(resource.Balances, describeTrustLine(&subentry))
		}
	}
	slices.SortFunc(resource.Balances, func(a, b sdk.Balance) int {
		return cmp.Or(cmp.Compare(a.Code, b.Code), cmp.Compare(a.Issuer, b.Issuer), cmp.Compare(a.LiquidityPoolId, b.LiquidityPoolId))
	})
	resource.Balances = append(resource.Balances, describeBalance(ledgerview.NativeAsset, account.Balance, account.Liabilities()))
	links, self := &resource.Links, string(base)+"/accounts/"+address
	links.Self = hal.NewLink(self)
	links.Transactions = newPagedLink(self + "/transactions")
	links.Operations = newPagedLink(self + "/operations")
	links.Payments = newPagedLink(self + "/payments")
	links.Effects = newPagedLink(self + "/effects")
	links.Offers = newPagedLink(self + "/offers")
	links.Trades = newPagedLink(self + "/trades")
	links.Data = hal.NewLink(self + "/data/{key}")
	return resource, nil
}

func describeBalance(asset ledgerview.Asset, stroops xdr.Int64, liabilities xdr.Liabilities) sdk.Balance {
	balance := sdk.Balance{Balance: movement.FormatAmount(int64(stroops))}
	balance.Type = decoded.GetAssetType(asset)
	if asset.GetType() == xdr.AssetTypeAssetTypePoolShare {
		balance.LiquidityPoolId = chain.Hash(asset.GetKey()).String()
		return balance
	}
	balance.BuyingLiabilities = movement.FormatAmount(int64(liabilities.Buying))
	balance.SellingLiabilities = movement.FormatAmount(int64(liabilities.Selling))
	if asset.IsIssued() {
		balance.Code = asset.GetCode()
		balance.Issuer = movement.NewAccountAddress(asset.GetKey()).String()
	}
	return balance
}

func describeTrustLine(entry *xdr.LedgerEntry) sdk.Balance {
	line, flags := entry.Data.TrustLine, xdr.TrustLineFlags(entry.Data.TrustLine.Flags)
	asset, _ := line.Asset.MarshalBinary() // it was decoded from XDR
	balance := describeBalance(ledgerview.Asset(asset), line.Balance, line.Liabilities())
	balance.Limit = movement.FormatAmount(int64(line.Limit))
	balance.LastModifiedLedger = uint32(entry.LastModifiedLedgerSeq)
	balance.IsAuthorized = new(flags.IsAuthorized())
	balance.IsAuthorizedToMaintainLiabilities = new(flags.IsAuthorized() || flags.IsAuthorizedToMaintainLiabilitiesFlag())
	if flags.IsClawbackEnabledFlag() {
		balance.IsClawbackEnabled = new(true)
	}
	if balance.LiquidityPoolId == "" { // Horizon omits the sponsor of a pool's trust line.
		balance.Sponsor = formatOptionalAccount(entry.SponsoringID())
	}
	return balance
}

// describeSigners sorts the signers by their addresses. A master key without weight is last.
func describeSigners(account *xdr.AccountEntry) []sdk.Signer {
	newSigner := func(address string, weight int32) sdk.Signer {
		keyType, _ := sdk.KeyTypeFromAddress(address) // empty for a signed payload that has no address
		return sdk.Signer{Key: address, Weight: weight, Type: keyType}
	}
	var signers []sdk.Signer
	for _, stored := range account.Signers {
		signer := newSigner(decoded.FormatSigner(stored.Key), int32(stored.Weight))
		signer.Sponsor = formatOptionalAccount(movement.FindSignerSponsor(account, stored.Key))
		signers = append(signers, signer)
	}
	signers = append(signers, newSigner(account.AccountId.Address(), int32(account.MasterKeyWeight())))
	sorted := signers
	if account.MasterKeyWeight() == 0 {
		sorted = signers[:len(signers)-1]
	}
	slices.SortFunc(sorted, func(a, b sdk.Signer) int { return cmp.Compare(a.Key, b.Key) })
	return signers
}

// EncodeDataKey returns the LedgerKey of an account's data entry.
func EncodeDataKey(account [32]byte, name string) ([]byte, error) {
	return xdr.LedgerKey{Type: xdr.LedgerEntryTypeData, Data: &xdr.LedgerKeyData{
		AccountId: xdr.AccountId{Ed25519: new(xdr.Uint256(account))}, DataName: xdr.String64(name),
	}}.MarshalBinary()
}

// DescribeData returns the resource and the value of a data entry, from the XDR of its LedgerEntry.
func DescribeData(encoded []byte) (resource sdk.AccountData, value []byte, err error) {
	var entry xdr.LedgerEntry
	if err := entry.UnmarshalBinary(encoded); err != nil {
		return resource, nil, fmt.Errorf("decode data entry: %w", err)
	}
	value = entry.Data.Data.DataValue
	return sdk.AccountData{Value: base64.StdEncoding.EncodeToString(value), Sponsor: formatOptionalAccount(entry.SponsoringID())}, value, nil
}
