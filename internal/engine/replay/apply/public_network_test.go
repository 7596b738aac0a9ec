package apply

import (
	"testing"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
	"ledgersync/internal/stellar/bucketlist"
)

func TestPublicNetworkOfferIsCorruptedAndRepaired(t *testing.T) {
	for _, isPublicNetwork := range []bool{true, false} {
		list := bucketlist.New(nil)
		defer list.Close()
		a, ledger := NewApplier(true), Ledger{Sequence: corruptedOfferLedger, Version: 15, BaseReserve: 1, IsPublicNetwork: isPublicNetwork}
		a.BeginLedger(nil, ledger)
		a.state = state.New(list, 1<<20)
		seller, native := a.state.LoadAccount(corruptedOfferSeller), envelope.Asset{0, 0, 0, 0}
		credit := envelope.Asset(appendAccountID([]byte{3: 1, 4: 'A', 7: 0}, corruptedOfferSeller))
		seller.Create(1000, 0)
		offer := a.state.LoadOffer(corruptedOfferSeller, corruptedOfferID)
		offer.Create(state.OfferTerms{Selling: credit, Buying: native, Amount: 100, Price: envelope.Price{Numerator: 1, Denominator: 1}}, state.NoExtension)
		a.addOfferLiabilities(offer, a.loadAccountHolding(seller, credit), newNativeHolding(seller), 1)

		a.convertWithBook(&takerOrder{taker: new(envelope.AccountID), sent: native, received: credit, limit: trade{10, 10}, mode: modeStrictReceive})
		if sponsor := offer.Extension().Sponsor(); (sponsor != nil && *sponsor == *corruptedOfferSponsor) != isPublicNetwork || offer.Terms().Amount != 90 {
			t.Errorf("public network %t: offer has sponsor %x and amount %d", isPublicNetwork, sponsor, offer.Terms().Amount)
		}
		a.state.Commit()
		next := ledger
		next.Version = 16
		changes, isApplied, err := a.Upgrade(a.state, ledger, next)
		if !isApplied || err != nil || (len(changes) > 4) != isPublicNetwork || len(offer.Extension()) != len(state.NoExtension) {
			t.Errorf("public network %t: upgrade gave changes %x, extension %x, error %v", isPublicNetwork, changes, offer.Extension(), err)
		}
	}
}
