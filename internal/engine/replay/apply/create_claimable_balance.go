package apply

import (
	"crypto/sha256"
	"slices"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

func (a *Applier) applyCreateClaimableBalance(op *envelope.Operation, source state.Account) operationResult {
	if !op.Asset.IsValid() || op.Amount <= 0 || !areClaimantsValid(op.Claimants) {
		return newResult(xdr.CreateClaimableBalanceResultCodeCreateClaimableBalanceMalformed)
	}
	source.Touch()
	funds := a.loadAccountHolding(source, op.Asset)
	switch {
	case !funds.exists():
		return newResult(xdr.CreateClaimableBalanceResultCodeCreateClaimableBalanceNoTrust)
	case !funds.isAuthorized():
		return newResult(xdr.CreateClaimableBalanceResultCodeCreateClaimableBalanceNotAuthorized)
	case !a.addBalance(funds, -op.Amount):
		return newResult(xdr.CreateClaimableBalanceResultCodeCreateClaimableBalanceUnderfunded)
	}
	sponsor := a.findFutureSponsor(op.Source)
	if sponsor == nil {
		sponsor = op.Source
	}
	if outcome := a.addSponsoring(sponsor, int64(op.Claimants.Count())); outcome != reserveGranted {
		return getReserveResult(outcome, xdr.CreateClaimableBalanceResultCodeCreateClaimableBalanceLowReserve)
	}
	isClawbackEnabled := funds.kind == holdingIssuer && source.Flags().IsAuthClawbackEnabled() ||
		funds.kind == holdingLine && funds.line().Flags().IsClawbackEnabledFlag()
	id := computeBalanceID(a.tx, a.operationIndex, xdr.EnvelopeTypeEnvelopeTypeOpId, nil, nil)
	balance := a.state.LoadClaimableBalance(&id)
	require(!balance.Exists(), "the balance ID is new")
	balance.Create(op.Claimants, op.Asset, op.Amount, isClawbackEnabled)
	for _, predicate := range balance.Claimants().All() {
		predicate.ResolveTimes(a.ledger.CloseTime)
	}
	balance.SetSponsor(sponsor)
	a.payload = appendAccountID(a.payload, &id)
	return operationResult{}
}

func areClaimantsValid(claimants envelope.Claimants) bool {
	destinations := make([]envelope.AccountID, 0, envelope.MaxClaimants)
	for destination, predicate := range claimants.All() {
		if slices.Contains(destinations, *destination) || !predicate.IsValid() {
			return false
		}
		destinations = append(destinations, *destination)
	}
	return len(destinations) > 0
}

// computeBalanceID hashes the HashIDPreimage of an operation. poolID and asset are empty except for a revocation.
func computeBalanceID(tx *envelope.Transaction, operationIndex int, kind xdr.EnvelopeType, poolID []byte, asset envelope.Asset) [32]byte {
	preimage := appendAccountID(appendInt32(make([]byte, 0, 160), kind), tx.Source)
	preimage = appendInt32(appendInt64(preimage, tx.Sequence), operationIndex)
	return sha256.Sum256(append(append(preimage, poolID...), asset...))
}

// deleteClaimableBalance removes balance for source, which counts as changed, and releases its reserves.
func (a *Applier) deleteClaimableBalance(source state.Account, balance state.ClaimableBalance) {
	source.Touch()
	sponsor := balance.Extension().Sponsor()
	require(sponsor != nil, "a claimable balance has a sponsor")
	a.removeSponsoring(sponsor, balance.ReserveCount())
	balance.Remove()
}
