package decoded

import (
	"fmt"
	"unicode/utf8"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/ledgerview"
	"ledgersync/internal/stellar/movement"
)

// DescribeEntry returns the fields of the LedgerEntry of an offer, a data entry or a claimable balance.
func DescribeEntry(encoded []byte) (Fields, error) {
	var entry xdr.LedgerEntry
	if err := entry.UnmarshalBinary(encoded); err != nil {
		return nil, fmt.Errorf("decode ledger entry: %w", err)
	}
	f := Fields{"last_modified_ledger": entry.LastModifiedLedgerSeq, "entry_xdr": encoded}
	if sponsor := entry.SponsoringID(); sponsor != nil {
		f["sponsor"] = formatAccountID(*sponsor)
	}
	switch entry.Data.Type {
	case xdr.LedgerEntryTypeOffer:
		offer := entry.Data.Offer
		f["id"], f["seller"], f["amount"] = fmt.Sprint(int64(offer.OfferId)), formatAccountID(offer.SellerId), formatAmount(offer.Amount)
		f["selling"], f["buying"] = ledgerview.NewAsset(offer.Selling).String(), ledgerview.NewAsset(offer.Buying).String()
		f["is_passive"] = xdr.OfferEntryFlags(offer.Flags)&xdr.OfferEntryFlagsPassiveFlag != 0
		f.setPrice("price", offer.Price)
	case xdr.LedgerEntryTypeData:
		data := entry.Data.Data
		f["name"], f["value"] = data.DataName, append([]byte{}, data.DataValue...)
		if !utf8.ValidString(string(data.DataName)) {
			f["name_bytes"] = []byte(data.DataName)
		}
		if utf8.Valid(data.DataValue) {
			f["value_text"] = string(data.DataValue)
		}
	case xdr.LedgerEntryTypeClaimableBalance:
		balance := entry.Data.ClaimableBalance
		f["id"], f["address"] = formatBalanceID(balance.BalanceId), movement.NewClaimableBalanceAddress(*balance.BalanceId.V0).String()
		f["asset"], f["amount"] = ledgerview.NewAsset(balance.Asset).String(), formatAmount(balance.Amount)
		f["claimants"], f["is_clawback_enabled"] = describeEach(balance.Claimants, describeClaimant), balance.Flags().IsClawbackEnabled()
	default:
		return nil, fmt.Errorf("the ledger entry has the type %s, expected an offer, a data entry or a claimable balance", entry.Data.Type)
	}
	return f, nil
}

func describeClaimant(claimant *xdr.Claimant) Fields {
	return Fields{"destination": formatAccountID(claimant.V0.Destination), "predicate": describePredicate(&claimant.V0.Predicate)}
}
