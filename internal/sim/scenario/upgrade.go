package scenario

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"

	"ledgersync/internal/stellar/chain"
)

const (
	// MaxProtocol is the newest protocol of a generated chain.
	MaxProtocol = 30
	// MaxClassicProtocol is the last protocol without contracts, and the default.
	MaxClassicProtocol = 19
)

// firstUpgradeLedger is the first ledger that can hold an upgrade.
const firstUpgradeLedger = 2

// Upgrade is a fraction of the chain and the protocol that starts there.
type Upgrade [2]float64

// PublicUpgrades has the public network's protocols at roughly their share of its first 48M ledgers.
var PublicUpgrades = []Upgrade{
	{0, 1}, {0.1, 2}, {0.17, 3}, {0.19, 4}, {0.22, 5}, {0.23, 6}, {0.235, 7}, {0.245, 8}, {0.32, 9},
	{0.43, 10}, {0.506, 11}, {0.55, 12}, {0.63, 13}, {0.682, 15}, {0.73, 16}, {0.75, 17}, {0.794, 18}, {0.86, 19},
}

// UnmarshalJSON implements json.Unmarshaler. It rejects any length but two.
func (u *Upgrade) UnmarshalJSON(data []byte) error {
	if json.Unmarshal(data, (*LoadPoint)(u)) != nil {
		return fmt.Errorf("chain.upgrades has the point %.60q, expected [fraction of chain, protocol]", data)
	}
	return nil
}

// GetProtocolAfter returns the ledgerVersion in the header of a ledger. The transactions of the next ledger
// execute under it. Before the first upgrade it is 0, as at genesis.
func (c *Chain) GetProtocolAfter(sequence chain.Sequence) uint32 {
	// With offers, stellar-core refuses an upgrade past the protocol that introduces liabilities.
	const liabilitiesProtocol = 10
	protocol := c.stepThroughClassic(sequence)
	needsLiabilities := c.Mix == MixPublic && sequence >= firstUpgradeLedger && protocol < liabilitiesProtocol
	if needsLiabilities && c.stepThroughClassic(sequence+1) > liabilitiesProtocol {
		return liabilitiesProtocol
	}
	return protocol
}

// stepThroughClassic is findUpgrade with MaxClassicProtocol in the ledger before the first one of a later protocol.
func (c *Chain) stepThroughClassic(sequence chain.Sequence) uint32 {
	protocol := c.findUpgrade(sequence)
	isNeeded := sequence == firstUpgradeLedger || sequence > firstUpgradeLedger && protocol < MaxClassicProtocol
	if isNeeded && c.findUpgrade(sequence+1) > MaxClassicProtocol {
		return MaxClassicProtocol
	}
	return protocol
}

// FindContractUpgrade returns the first ledger whose header has protocol 20 or later, or one above MaxLedgers if there is none.
func (c *Chain) FindContractUpgrade() chain.Sequence {
	index := slices.IndexFunc(c.Upgrades, func(upgrade Upgrade) bool { return upgrade[1] > MaxClassicProtocol })
	if index < 0 {
		return math.MaxUint32
	}
	return max(c.GetLedgerAt(c.Upgrades[index][0]), firstUpgradeLedger+1)
}

// NeedsMeta reports whether c reaches a protocol that the node cannot execute.
func (c *Chain) NeedsMeta() bool { return c.FindContractUpgrade() <= c.Ledgers }

func (c *Chain) findUpgrade(sequence chain.Sequence) uint32 {
	if sequence < firstUpgradeLedger {
		return 0
	}
	if len(c.Upgrades) == 0 {
		return MaxClassicProtocol
	}
	for _, upgrade := range slices.Backward(c.Upgrades) {
		if c.GetLedgerAt(upgrade[0]) <= sequence {
			return uint32(upgrade[1])
		}
	}
	return 0
}

// clearDefaults gives equal chains equal parameters.
func (c *Chain) clearDefaults() {
	if c.Mix == MixPayments {
		c.Mix = ""
	}
	if len(c.Upgrades) == 0 || slices.Equal(c.Upgrades, []Upgrade{{0, MaxClassicProtocol}}) {
		c.Upgrades = nil
	}
}

func (c *Chain) validateUpgrades(v *validator) {
	checkRange(v, "chain.contract_fraction", c.ContractFraction, 0, 1)
	if c.ContractFraction > 0 && (c.Mix != MixPublic || !c.NeedsMeta()) {
		v.fail("chain.contract_fraction=%v expects chain.mix=%q and an upgrade to protocol 20 or later", c.ContractFraction, MixPublic)
	}
	for index, upgrade := range c.Upgrades {
		checkRange(v, fmt.Sprintf("chain.upgrades[%d][0]", index), upgrade[0], 0, 1)
		checkRange(v, fmt.Sprintf("chain.upgrades[%d][1]", index), upgrade[1], 1, MaxProtocol)
		if upgrade[1] != math.Trunc(upgrade[1]) {
			v.fail("chain.upgrades[%d][1]=%v is invalid, expected a whole protocol number", index, upgrade[1])
		}
		if index > 0 && (upgrade[0] < c.Upgrades[index-1][0] || upgrade[1] <= c.Upgrades[index-1][1]) {
			v.fail("chain.upgrades[%d]=%v follows %v, expected ascending fractions and protocols", index, upgrade, c.Upgrades[index-1])
		}
	}
}
