package apply

import (
	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

// applyManageBuyOffer stores a sell offer with the inverse price.
func (a *Applier) applyManageBuyOffer(op *envelope.Operation, source state.Account) operationResult {
	return a.manageOffer(&offerRequest{Operation: op, price: op.Price.Invert(), isBuy: true}, source)
}
