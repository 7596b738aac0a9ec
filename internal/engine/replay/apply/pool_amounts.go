package apply

import "ledgersync/internal/engine/replay/state"

// ComputePoolDeposit returns what a deposit of at most maxAmounts adds to the
// reserves of pool, and the shares that it buys. isValid is false if no deposit can succeed with these amounts.
func ComputePoolDeposit(maxAmounts [2]int64, pool *state.PoolAmounts) (deposit [2]int64, shares int64, isValid bool) {
	isValid = !catchInternalError(func() { deposit, shares = new(Applier).computeDeposit(maxAmounts, pool) })
	return deposit, shares, isValid
}

// ComputePoolWithdrawal returns the parts of the reserves of pool that shares stand for. isValid is false if pool cannot have issued shares.
func ComputePoolWithdrawal(shares int64, pool *state.PoolAmounts) (withdrawal [2]int64, isValid bool) {
	isValid = shares == 0 || !catchInternalError(func() {
		withdrawal = [2]int64{computeWithdrawal(shares, pool, 0), computeWithdrawal(shares, pool, 1)}
	})
	return withdrawal, isValid
}
