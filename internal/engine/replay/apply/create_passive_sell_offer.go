package apply

import (
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

// applyCreatePassiveSellOffer creates an offer that does not cross offers at exactly its price.
func (a *Applier) applyCreatePassiveSellOffer(op *envelope.Operation, source state.Account) operationResult {
	return a.manageOffer(&offerRequest{Operation: op, price: op.Price, flags: xdr.OfferEntryFlagsPassiveFlag}, source)
}
