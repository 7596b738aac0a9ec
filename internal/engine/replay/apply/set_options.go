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
	source.Touch()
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
		if flags.IsAuthClawbackEnabled() && !flags.IsAuthRevocable() {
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
	case options.SignerKey != nil && (options.SignerWeight > math.MaxUint8 || !a.isSignerKeyValid(options.SignerKey, op.Source)):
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
	return true
}

func (a *Applier) changeSigner(account state.Account, key envelope.SignerKey, weight uint32) operationResult {
	if weight == 0 {
		account.RemoveSigner(key)
		return operationResult{}
	}
	if !account.HasSigner(key) {
		if account.SignerCount() == state.MaxSigners {
			return newResult(xdr.SetOptionsResultCodeSetOptionsTooManySigners)
		}
		if result := a.checkNewSubentry(account, newResult(xdr.SetOptionsResultCodeSetOptionsLowReserve)); !result.isSuccess() {
			return result
		}
	}
	account.SetSigner(key, weight)
	return operationResult{}
}
