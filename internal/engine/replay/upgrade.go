package replay

import (
	"encoding/binary"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/apply"
)

const (
	// upgradeBytes is the size of every xdr(LedgerUpgrade) up to protocol 19: a type and a uint32.
	upgradeBytes = 8
	maxUpgrades  = 6
)

// applyUpgrades applies the upgrades of next's consensus value, and returns the
// xdr(UpgradeEntryMeta<>). An upgrade that is invalid or fails is skipped.
func (c *closer) applyUpgrades(next *header) (meta []byte, err error) {
	meta = binary.BigEndian.AppendUint32(c.upgradeMeta[:0], 0)
	for _, upgrade := range next.value.listUpgrades() {
		upgraded := *next
		if !upgraded.applyUpgrade(upgrade) {
			continue
		}
		if err := checkProtocol(upgraded.version); err != nil {
			return nil, err
		}
		changes, isApplied, err := c.applier.Upgrade(c.state, c.describeLedger(next), c.describeLedger(&upgraded))
		if err != nil {
			return nil, err
		}
		if isApplied {
			*next, meta = upgraded, append(append(meta, upgrade...), changes...)
			binary.BigEndian.PutUint32(meta, binary.BigEndian.Uint32(meta)+1)
		}
	}
	c.upgradeMeta = meta
	return meta, nil
}

// applyUpgrade changes the header field that an xdr(LedgerUpgrade) names, if the upgrade is valid.
func (h *header) applyUpgrade(upgrade []byte) (isValid bool) {
	if len(upgrade) != upgradeBytes {
		return false
	}
	switch kind, value := xdr.LedgerUpgradeType(binary.BigEndian.Uint32(upgrade)), binary.BigEndian.Uint32(upgrade[4:]); {
	case kind == xdr.LedgerUpgradeTypeLedgerUpgradeVersion && value > h.version:
		h.version = value
	case kind == xdr.LedgerUpgradeTypeLedgerUpgradeBaseFee && value != 0:
		h.baseFee = value
	case kind == xdr.LedgerUpgradeTypeLedgerUpgradeMaxTxSetSize:
		h.maxTxSetSize = value
	case kind == xdr.LedgerUpgradeTypeLedgerUpgradeBaseReserve && value != 0:
		h.baseReserve = value
	case kind == xdr.LedgerUpgradeTypeLedgerUpgradeFlags && apply.AreHeaderFlagsSupported(h.version) && value&^xdr.MaskLedgerHeaderFlags == 0:
		h.extension = append(binary.BigEndian.AppendUint32([]byte{0, 0, 0, 1}, value), emptyExtension...)
	default:
		return false
	}
	return true
}

func (h *header) getFlags() xdr.LedgerHeaderFlags {
	if len(h.extension) == len(emptyExtension) {
		return 0
	}
	return xdr.LedgerHeaderFlags(binary.BigEndian.Uint32(h.extension[4:]))
}
