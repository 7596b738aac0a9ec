package generator

import (
	"math/rand/v2"

	"ledgersync/internal/stellar/chain"
)

// retainedBalance covers the reserve of every subentry that an account may
// have, and the fee of the transaction being planned.
const retainedBalance = (2+assetCount+dataNameCount+maxSignerCount)*baseReserve + stroopsPerLumen

// drawAttemptCount limits the search for an eligible account.
const drawAttemptCount = 8

// account is the planner's model of an account.
type account struct {
	sequenceNumber int64
	balance        int64 // a lower bound, because bids are deducted in full
	credits        [assetCount]int64
	usedIn         chain.Sequence // the last ledger that depends on the account
	lockedIn       chain.Sequence // the last ledger in which it takes no further part
	exists         bool
	signerCount    uint8
	trustMask      uint8 // bit i: a trust line of asset i
	holderMask     uint8 // bit i: listed in population.holders[i]
	dataMask       uint8
}

func (a *account) getSpendableBalance() int64 { return a.balance - retainedBalance }

// deposit is an incoming amount. With a credit asset it implies a trust line.
type deposit struct {
	account uint32
	asset   int8 // nativeAsset or an asset index
	amount  int64
}

const nativeAsset = -1

// population models all accounts so that a planned outcome holds in any apply
// order, which depends on hashes that are unknown while planning. Two rules
// achieve this. Withdrawals count at once, but deposits and new trust lines
// only after the ledger. A change that could invalidate another account's
// transaction locks an account that the ledger has not used yet.
type population struct {
	random   *rand.Rand
	zipf     *zipfTable
	ledger   chain.Sequence
	accounts []account            // in order of creation, which is the order of popularity
	holders  [assetCount][]uint32 // accounts that ever trusted the asset
	merged   []uint32
	deposits []deposit
}

// advanceLedger applies the deposits of the current ledger and starts the next.
func (p *population) advanceLedger() {
	for _, deposit := range p.deposits {
		account := &p.accounts[deposit.account]
		if deposit.asset == nativeAsset {
			account.balance += deposit.amount
			continue
		}
		bit := uint8(1) << deposit.asset
		account.credits[deposit.asset] += deposit.amount
		account.trustMask |= bit
		if account.holderMask&bit == 0 {
			account.holderMask |= bit
			p.holders[deposit.asset] = append(p.holders[deposit.asset], deposit.account)
		}
	}
	p.deposits = p.deposits[:0]
	p.ledger++
}

func (p *population) addDeposit(account uint32, asset int8, amount int64) {
	p.deposits = append(p.deposits, deposit{account, asset, amount})
}

// useAccount reports whether the ledger may depend on an account, and if so
// protects the account from being locked.
func (p *population) useAccount(index uint32) bool {
	if int(index) >= len(p.accounts) {
		return false
	}
	account := &p.accounts[index]
	if !account.exists || account.lockedIn == p.ledger {
		return false
	}
	account.usedIn = p.ledger
	return true
}

// usePayer is useAccount for an account that pays a fee and amount.
func (p *population) usePayer(index uint32, amount int64) bool {
	return p.useAccount(index) && p.accounts[index].getSpendableBalance() >= amount
}

// drawPayer returns a popular account that can spend amount, or else the root account.
func (p *population) drawPayer(amount int64) uint32 {
	for range drawAttemptCount {
		if index := p.zipf.drawRank(p.random, len(p.accounts)); p.usePayer(index, amount) {
			return index
		}
	}
	return rootAccount
}

// drawDestination returns a popular account, other than source if it finds one.
func (p *population) drawDestination(source uint32) uint32 {
	for range drawAttemptCount {
		if index := p.zipf.drawRank(p.random, len(p.accounts)); index != source && p.useAccount(index) {
			return index
		}
	}
	return rootAccount
}

// drawHolder returns an account that trusts asset and can pay a fee.
func (p *population) drawHolder(asset uint8) (index uint32, found bool) {
	holders := p.holders[asset]
	for attempt := 0; attempt < drawAttemptCount && len(holders) > 0; attempt++ {
		index = holders[p.zipf.drawRank(p.random, len(holders))]
		if p.accounts[index].trustMask&(1<<asset) != 0 && p.usePayer(index, 0) {
			return index, true
		}
	}
	return 0, false
}

// drawAnyAccount returns a popular or a uniformly drawn index, with equal probability.
func (p *population) drawAnyAccount() uint32 {
	if p.random.IntN(2) == 0 {
		return p.random.Uint32N(uint32(len(p.accounts)))
	}
	return p.zipf.drawRank(p.random, len(p.accounts))
}

// lockAccount reserves an account for one transaction in this ledger. It never locks an issuer.
func (p *population) lockAccount() (index uint32, found bool) {
	for range drawAttemptCount {
		index = p.drawAnyAccount()
		if account := &p.accounts[index]; index >= assetCount && account.usedIn != p.ledger && p.usePayer(index, 0) {
			account.lockedIn = p.ledger
			return index, true
		}
	}
	return 0, false
}

func (p *population) getParty(index uint32) party {
	return party{account: index, signerCount: p.accounts[index].signerCount}
}
