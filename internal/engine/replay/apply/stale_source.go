package apply

import "ledgersync/internal/engine/replay/state"

// staleSource is the copy of its source account that a transaction keeps before
// protocol 8. The copy follows the entry only from openSource to the end of that
// operation, so changes made to the account in any other role are later overwritten.
type staleSource struct {
	account    state.Account
	value      []byte // xdr(LedgerEntry); outdated while isAttached
	isAttached bool
}

// copySource takes the copy at the start of a transaction's operations.
func (a *Applier) copySource(source state.Account) {
	if a.rules.hasStaleSource {
		a.staleSource = staleSource{account: source, value: source.AppendValue(a.staleSource.value[:0])}
	} else {
		a.staleSource.isAttached = false
	}
}

func (a *Applier) isSourceStale(source state.Account) bool {
	return a.rules.hasStaleSource && source == a.staleSource.account && !a.staleSource.isAttached
}

// openSource loads an operation's source for writing. Before protocol 8 this
// restores the transaction's copy, and recreates the account if it was merged.
func (a *Applier) openSource(source state.Account) {
	if a.isSourceStale(source) {
		source.Replace(a.staleSource.value)
		a.staleSource.isAttached = true
	}
	source.Touch()
}

// detachSource updates the copy from the entry, and stops following it.
func (a *Applier) detachSource() {
	if stale := &a.staleSource; stale.isAttached {
		stale.value, stale.isAttached = stale.account.AppendValue(stale.value[:0]), false
	}
}

// rollBack discards changes within an operation. The copy of the source keeps them.
func (a *Applier) rollBack(savepoint state.Savepoint) {
	a.detachSource()
	a.state.RollBack(savepoint)
}
