package replay

import (
	"encoding/binary"
	"fmt"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine"
)

const (
	// upgradeBytes is the size of every supported xdr(LedgerUpgrade): a type and a uint32.
	upgradeBytes = 8
	maxUpgrades  = 6

	versionWithLiabilities = 10
	versionWithHeaderFlags = 18
)

// applyUpgrade applies an xdr(LedgerUpgrade). It implements the upgrades that change no ledger entry.
func (h *header) applyUpgrade(upgrade []byte) error {
	if len(upgrade) != upgradeBytes {
		return newUnsupportedUpgradeError(upgrade)
	}
	kind, value := xdr.LedgerUpgradeType(binary.BigEndian.Uint32(upgrade)), binary.BigEndian.Uint32(upgrade[4:])
	mayHaveOffers := h.idPool > 0
	switch {
	case kind == xdr.LedgerUpgradeTypeLedgerUpgradeVersion && value > h.version:
		if err := checkProtocol(value); err != nil {
			return err
		}
		if mayHaveOffers && h.version < versionWithLiabilities && value >= versionWithLiabilities {
			return &engine.UnsupportedError{Feature: "the creation of liabilities for offers"}
		}
		h.version = value
	case kind == xdr.LedgerUpgradeTypeLedgerUpgradeBaseFee && value != 0:
		h.baseFee = value
	case kind == xdr.LedgerUpgradeTypeLedgerUpgradeMaxTxSetSize:
		h.maxTxSetSize = value
	case kind == xdr.LedgerUpgradeTypeLedgerUpgradeBaseReserve && value != 0:
		if mayHaveOffers && h.version >= versionWithLiabilities && value > h.baseReserve {
			return &engine.UnsupportedError{Feature: "a base reserve increase that may remove offers"}
		}
		h.baseReserve = value
	case kind == xdr.LedgerUpgradeTypeLedgerUpgradeFlags && h.version >= versionWithHeaderFlags && value&^xdr.MaskLedgerHeaderFlags == 0:
		h.extension = append(binary.BigEndian.AppendUint32([]byte{0, 0, 0, 1}, value), emptyExtension...)
	default:
		return newUnsupportedUpgradeError(upgrade)
	}
	return nil
}

func newUnsupportedUpgradeError(upgrade []byte) error {
	return &engine.UnsupportedError{Feature: fmt.Sprintf("ledger upgrade %.32x", upgrade)}
}
