package apply

import (
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

func (a *Applier) applyEndSponsoring(op *envelope.Operation, _ state.Account) operationResult {
	if a.findFutureSponsor(op.Source) == nil {
		return newResult(xdr.EndSponsoringFutureReservesResultCodeEndSponsoringFutureReservesNotSponsored)
	}
	a.sponsorships = slices.DeleteFunc(a.sponsorships, func(open sponsorship) bool { return *open.sponsored == *op.Source })
	return operationResult{}
}
