package apply

import (
	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

func (a *Applier) applyManageSellOffer(op *envelope.Operation, source state.Account) operationResult {
	return a.manageOffer(&offerRequest{Operation: op, price: op.Price}, source)
}
