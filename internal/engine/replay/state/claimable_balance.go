package state

import (
	"encoding/binary"

	"github.com/stellar/go-stellar-sdk/xdr"

	"ledgersync/internal/engine/replay/envelope"
)

// ClaimableBalance accesses a claimable balance entry.
type ClaimableBalance struct{ Entry }

// LoadClaimableBalance returns the accessor of a claimable balance, which may not exist.
func (s *State) LoadClaimableBalance(id *[32]byte) ClaimableBalance {
	return ClaimableBalance{s.Load(s.startKey(xdr.LedgerEntryTypeClaimableBalance, id))}
}

// Create creates the claimable balance without a sponsor.
func (b ClaimableBalance) Create(claimants envelope.Claimants, asset envelope.Asset, amount int64, isClawbackEnabled bool) {
	b.resetValue(0)
	extension := []byte{0, 0, 0, 0}
	if isClawbackEnabled {
		extension = []byte{3: 1, 11: byte(xdr.ClaimableBalanceFlagsClaimableBalanceClawbackEnabledFlag)}
	}
	b.entry.value = binary.BigEndian.AppendUint64(append(append(b.entry.value, claimants...), asset...), uint64(amount))
	b.entry.value = append(append(b.entry.value, extension...), NoExtension...)
}

// Claimants returns the claimants.
func (b ClaimableBalance) Claimants() envelope.Claimants { return b.entry.value[b.getBodyOffset():] }

// Contents returns the asset, the amount and the clawback flag.
func (b ClaimableBalance) Contents() (asset envelope.Asset, amount int64, isClawbackEnabled bool) {
	offset := b.getBodyOffset() + b.Claimants().SizeBytes()
	asset = envelope.SliceAsset(b.entry.value[offset:])
	offset += len(asset)
	isClawbackEnabled = b.getUint32(offset+8) != 0 && xdr.ClaimableBalanceFlags(b.getUint32(offset+16)).IsClawbackEnabled()
	return asset, b.getInt64(offset), isClawbackEnabled
}
