package effects

import (
	"fmt"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/stellar/ledgerview"
)

// newLines proves the authorization with which a trust line is created. That follows from its issuer's flags, which are not in
// the meta. Only the event of a SetTrustLineFlags that keeps it shows it, so only such an operation pays for a read of the state.
type newLines struct {
	// flagChanges has the changes of the flags of accounts so far, in apply order.
	flagChanges []flagChange
	// unprovenIndexes has the length of flagChanges at the creation of each line that no operation has set since, by LedgerKey.
	unprovenIndexes map[string]int
}

type flagChange struct {
	account                [32]byte
	clearedFlags, setFlags xdr.Uint32
}

func getFlags(flags *xdr.Uint32) xdr.Uint32 {
	if flags == nil {
		return 0
	}
	return *flags
}

// followNewLines follows the other checks of a classic operation.
func (o *operation) followNewLines() error {
	lines := &o.newLines
	switch body := o.body; {
	case body.CreateAccountOp != nil:
		lines.flagChanges = append(lines.flagChanges, flagChange{*body.CreateAccountOp.Destination.Ed25519, ^xdr.Uint32(0), 0})
	case body.SetOptionsOp != nil:
		options := body.SetOptionsOp
		lines.flagChanges = append(lines.flagChanges, flagChange{o.getSource(), getFlags(options.ClearFlags), getFlags(options.SetFlags)})
	case body.ChangeTrustOp != nil && body.ChangeTrustOp.Line.LiquidityPool == nil && o.findChange(o.targetKey).IsCreation:
		if change := o.findChange(o.targetKey); decodeAuthorization(change.After)&^authorizedFlag != 0 {
			return newAuthorizationError(change)
		}
		lines.unprovenIndexes[string(o.targetKey)] = len(lines.flagChanges)
	case o.isRevocation():
		index, isUnproven := lines.unprovenIndexes[string(o.targetKey)]
		delete(lines.unprovenIndexes, string(o.targetKey))
		if setting := body.SetTrustLineFlagsOp; isUnproven && setting != nil && (setting.SetFlags|setting.ClearFlags)&authorizedFlag == 0 {
			return o.checkInitialAuthorization(lines.flagChanges[:index])
		}
	}
	return nil
}

// checkInitialAuthorization takes the flagChanges that precede the creation of the target. The operation's source is its issuer.
func (o *operation) checkInitialAuthorization(flagChanges []flagChange) error {
	if o.state == nil {
		return nil
	}
	issuer := o.getSource()
	entry, isFound, err := o.state.Get(nil, ledgerview.EncodeBalanceKey(issuer, ledgerview.NativeAsset))
	if err != nil {
		return fmt.Errorf("read the flags of the issuer %x: %w", issuer, err)
	}
	var flags xdr.Uint32
	if isFound {
		flags = xdr.Uint32(xdr.LedgerEntryView(entry).MustData().MustAccount().MustFlags().MustValue())
	}
	for _, current := range flagChanges {
		if current.account == issuer {
			flags = flags&^current.clearedFlags | current.setFlags
		}
	}
	change := o.findChange(o.targetKey)
	if isAuthorized := decodeAuthorization(change.Before)&authorizedFlag != 0; isAuthorized == xdr.AccountFlags(flags).IsAuthRequired() {
		return newAuthorizationError(change)
	}
	return nil
}
