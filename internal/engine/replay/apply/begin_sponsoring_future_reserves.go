package apply

import (
	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

func (a *Applier) applyBeginSponsoring(op *envelope.Operation, _ state.Account) operationResult {
	switch {
	case *op.Destination == *op.Source:
		return newResult(xdr.BeginSponsoringFutureReservesResultCodeBeginSponsoringFutureReservesMalformed)
	case a.findFutureSponsor(op.Destination) != nil:
		return newResult(xdr.BeginSponsoringFutureReservesResultCodeBeginSponsoringFutureReservesAlreadySponsored)
	case a.findFutureSponsor(op.Source) != nil, a.isSponsoringFutureReserves(op.Destination):
		return newResult(xdr.BeginSponsoringFutureReservesResultCodeBeginSponsoringFutureReservesRecursive)
	}
	a.sponsorships = append(a.sponsorships, sponsorship{sponsor: op.Source, sponsored: op.Destination})
	return operationResult{}
}
