package decoded

import (
	"encoding/base64"
	"fmt"
	"math/big"
	"time"

	"github.com/stellar/go-stellar-sdk/amount"
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// The operations of a failed transaction may hold any value that the XDR allows, so nothing here assumes a valid one.

func formatAmount(stroops xdr.Int64) string { return movement.FormatAmount(int64(stroops)) }

func formatAccountID(account xdr.AccountId) string {
	return movement.NewAccountAddress(*account.Ed25519).String()
}

func formatBalanceID(id xdr.ClaimableBalanceId) string {
	return fmt.Sprintf("%08x%x", int32(id.Type), id.V0[:])
}

// FormatSigner returns the strkey, or the XDR in base64 for a signed payload that has none.
func FormatSigner(key xdr.SignerKey) string {
	if address, err := key.GetAddress(); err == nil {
		return address
	}
	encoded, _ := key.MarshalBinary() // it was decoded from XDR
	return base64.StdEncoding.EncodeToString(encoded)
}

func (f Fields) setAccount(name string, account movement.Address) {
	address, muxedAddress, muxedID := formatAccount(account)
	if f[name] = address; account.IsMuxed {
		f[name+"_muxed"], f[name+"_muxed_id"] = muxedAddress, muxedID
	}
}

// GetAssetType returns Horizon's asset_type.
func GetAssetType(asset ledgerview.Asset) string {
	return [...]string{"native", "credit_alphanum4", "credit_alphanum12", "liquidity_pool_shares"}[asset.GetType()]
}

func (f Fields) setAsset(prefix string, asset ledgerview.Asset) Fields {
	if f[prefix+"asset_type"] = GetAssetType(asset); asset.IsIssued() {
		f[prefix+"asset_code"], f[prefix+"asset_issuer"] = asset.GetCode(), movement.NewAccountAddress(asset.GetKey()).String()
	} else if asset != ledgerview.NativeAsset {
		f["liquidity_pool_id"] = chain.Hash(asset.GetKey())
	}
	return f
}

// setPrice leaves out the decimal of a fraction with the denominator 0.
func (f Fields) setPrice(name string, price xdr.Price) {
	if f[name+"_r"] = (Fields{"n": price.N, "d": price.D}); price.D != 0 {
		f[name] = formatPrice(price)
	}
}

// formatPrice rounds a fraction to 7 digits, and a half away from zero. big.Rat, which does the same, takes microseconds.
func formatPrice(price xdr.Price) string {
	numerator, denominator := int64(price.N), int64(price.D)
	if numerator < 0 || denominator < 0 {
		return big.NewRat(numerator, denominator).FloatString(7)
	}
	return movement.FormatAmount((2*amount.One*numerator + denominator) / (2 * denominator))
}

var (
	accountFlagNames   = []string{"auth_required", "auth_revocable", "auth_immutable", "auth_clawback_enabled"}
	trustLineFlagNames = []string{"authorized", "authorized_to_maintain_liabilities", "clawback_enabled"}
)

// setFlags lists the value of each set bit, and the names of the known ones.
func (f Fields) setFlags(name string, flags *xdr.Uint32, flagNames []string) {
	if flags == nil || *flags == 0 {
		return
	}
	values, names := []uint32{}, []string{}
	for bit := range 32 {
		if *flags&(1<<bit) == 0 {
			continue
		}
		if values = append(values, 1<<bit); bit < len(flagNames) {
			names = append(names, flagNames[bit])
		}
	}
	f[name], f[name+"_s"] = values, names
}

func describePredicate(predicate *xdr.ClaimPredicate) Fields {
	describeAll := func(predicates []xdr.ClaimPredicate) []Fields {
		described := []Fields{}
		for index := range predicates {
			described = append(described, describePredicate(&predicates[index]))
		}
		return described
	}
	switch {
	case predicate == nil:
		return nil
	case predicate.AndPredicates != nil:
		return Fields{"and": describeAll(*predicate.AndPredicates)}
	case predicate.OrPredicates != nil:
		return Fields{"or": describeAll(*predicate.OrPredicates)}
	case predicate.NotPredicate != nil:
		return Fields{"not": describePredicate(*predicate.NotPredicate)}
	case predicate.AbsBefore != nil:
		return Fields{"abs_before": time.Unix(int64(*predicate.AbsBefore), 0).UTC().Format(time.RFC3339), "abs_before_epoch": fmt.Sprint(int64(*predicate.AbsBefore))}
	case predicate.RelBefore != nil:
		return Fields{"rel_before": fmt.Sprint(int64(*predicate.RelBefore))}
	default:
		return Fields{"unconditional": true}
	}
}
