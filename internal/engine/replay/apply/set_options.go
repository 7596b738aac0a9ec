package apply

import (
	"math"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
	"ledgersync/internal/engine/replay/state"
)

// immutableFlags cannot be set or cleared once AUTH_IMMUTABLE is set.
const immutableFlags = xdr.AccountFlagsAuthRequiredFlag | xdr.AccountFlagsAuthRevocableFlag |
	xdr.AccountFlagsAuthImmutableFlag | xdr.AccountFlagsAuthClawbackEnabledFlag

// changesAuthorization reports whether options needs the high threshold.
func changesAuthorization(options *envelope.Options) bool {
	return options.SignerKey != nil || options.Thresholds != [4]envelope.OptionalUint32{}
}

func (a *Applier) applySetOptions(op *envelope.Operation, source state.Account) operationResult {
	options := op.Options
	if code := a.validateOptions(op); code != xdr.SetOptionsResultCodeSetOptionsSuccess {
		return newResult(code)
	}
	a.openSource(source)
	if options.InflationDestination != nil {
		if !a.state.LoadAccount(options.InflationDestination).Exists() {
			return newResult(xdr.SetOptionsResultCodeSetOptionsInvalidInflation)
		}
		source.SetInflationDestination(options.InflationDestination)
	}
	if options.ClearFlags.IsSet || options.SetFlags.IsSet {
		cleared, set := xdr.AccountFlags(options.ClearFlags.Value), xdr.AccountFlags(options.SetFlags.Value)
		if (cleared|set)&immutableFlags != 0 && source.Flags().IsAuthImmutable() {
			return newResult(xdr.SetOptionsResultCodeSetOptionsCantChange)
		}
		flags := source.Flags()&^cleared | set
		if a.rules.hasClawback && flags.IsAuthClawbackEnabled() && !flags.IsAuthRevocable() {
			return newResult(xdr.SetOptionsResultCodeSetOptionsAuthRevocableRequired)
		}
		source.SetFlags(flags)
	}
	if options.HomeDomain != nil {
		source.SetHomeDomain(options.HomeDomain)
	}
	for index, threshold := range options.Thresholds {
		if threshold.IsSet {
			source.SetThreshold(xdr.ThresholdIndexes(index), uint8(threshold.Value))
		}
	}
	if options.SignerKey != nil {
		return a.changeSigner(source, options.SignerKey, options.SignerWeight)
	}
	return operationResult{}
}

func (a *Applier) validateOptions(op *envelope.Operation) xdr.SetOptionsResultCode {
	options := op.Options
	cleared, set, thresholds := options.ClearFlags.Value, options.SetFlags.Value, &options.Thresholds
	switch {
	case (cleared|set)&^a.rules.accountFlagsMask != 0:
		return xdr.SetOptionsResultCodeSetOptionsUnknownFlag
	case cleared&set != 0:
		return xdr.SetOptionsResultCodeSetOptionsBadFlags
	case max(thresholds[0].Value, thresholds[1].Value, thresholds[2].Value, thresholds[3].Value) > math.MaxUint8:
		return xdr.SetOptionsResultCodeSetOptionsThresholdOutOfRange
	case options.SignerKey != nil && (options.SignerWeight > a.rules.maxSignerWeight || !a.isSignerKeyValid(options.SignerKey, op.Source)):
		return xdr.SetOptionsResultCodeSetOptionsBadSigner
	case !isPrintableASCII(options.HomeDomain):
		return xdr.SetOptionsResultCodeSetOptionsInvalidHomeDomain
	}
	return xdr.SetOptionsResultCodeSetOptionsSuccess
}

func (a *Applier) isSignerKeyValid(key envelope.SignerKey, account *envelope.AccountID) bool {
	switch key.Type() {
	case xdr.SignerKeyTypeSignerKeyTypeEd25519:
		return *key.Key() != *account
	case xdr.SignerKeyTypeSignerKeyTypeEd25519SignedPayload:
		return a.rules.hasV2Preconditions && !key.HasEmptyPayload()
	}
	return a.rules.hasHashSigners
}

func (a *Applier) changeSigner(account state.Account, key envelope.SignerKey, weight uint32) operationResult {
	index, exists := account.FindSigner(key)
	switch {
	case exists && weight == 0:
		a.removeSigner(account, index)
	case exists:
		account.SetSigner(key, weight)
	case weight == 0:
	case account.SignerCount() == state.MaxSigners:
		return newResult(xdr.SetOptionsResultCodeSetOptionsTooManySigners)
	default:
		// The signer is inserted before the reserve is checked, so a stale source keeps it after a failure.
		savepoint := a.state.CreateSavepoint()
		account.SetSigner(key, weight)
		sponsor, outcome := a.addSubentry(account, 1, a.getAvailableBalance(account) >= int64(a.ledger.BaseReserve))
		if outcome != reserveGranted {
			a.rollBack(savepoint)
			return getReserveResult(outcome, xdr.SetOptionsResultCodeSetOptionsLowReserve)
		}
		if sponsor != nil {
			account.SetSignerSponsor(index, sponsor)
		}
	}
	return operationResult{}
}

func (a *Applier) removeSigner(account state.Account, index int) {
	a.removeSubentry(account, account.SignerSponsor(index), 1)
	account.RemoveSigner(index)
}
