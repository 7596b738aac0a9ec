package apply

import (
	"github.com/stellar/go-stellar-sdk/strkey"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

// A defect of the public network's validators gave one offer a sponsor that no
// operation had set. The upgrade from protocol 15 to 16 removed it again.
const (
	corruptedOfferID     = 289733046
	corruptedOfferLedger = 34793621
)

var (
	corruptedOfferSeller  = decodeAccountID("GBGP52VDS2U3F4VZHEMD4MDDM7YIODXLYVGOZLYSTAD6PZK45JXILTAX")
	corruptedOfferSponsor = decodeAccountID("GAS3CQSW3HE27IF5KDWKCM7K6FG6AHRHWOUVBUWIRV4ZGTJMPBXNGATF")
)

func decodeAccountID(address string) *envelope.AccountID {
	return (*envelope.AccountID)(strkey.MustDecode(strkey.VersionByteAccountID, address))
}

// patchPublicNetworkOffer reproduces the defect on an offer that is about to be crossed.
func (a *Applier) patchPublicNetworkOffer(offer state.Offer) {
	if a.ledger.Sequence == corruptedOfferLedger && a.ledger.IsPublicNetwork && offer.ID() == corruptedOfferID {
		offer.SetSponsor(corruptedOfferSponsor)
	}
}

// repairPublicNetworkOffer reproduces the repair, in the upgrade from previousVersion to a.ledger.Version.
func (a *Applier) repairPublicNetworkOffer(previousVersion uint32) {
	if !a.ledger.IsPublicNetwork || previousVersion != 15 || a.ledger.Version != 16 {
		return
	}
	offer := a.state.LoadOffer(corruptedOfferSeller, corruptedOfferID)
	if !offer.Exists() {
		return
	}
	offer.Touch()
	sponsor := offer.Extension().Sponsor()
	if !a.mustLoadAccount(corruptedOfferSeller).HasExtensionV2() && sponsor != nil && *sponsor == *corruptedOfferSponsor {
		offer.SetExtension(state.NoExtension)
	}
}
