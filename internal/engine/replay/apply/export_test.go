package apply

import "cmp"

// SetLimits lowers the limits on subentries and crossed offers, where the protocol
// has them, as stellar-core's tests do. A value of 0 selects the protocol's limit.
func (a *Applier) SetLimits(maxSubentries int64, maxCrossedOffers int) {
	if a.rules = getRules(a.rules.version); a.rules.version >= 11 {
		a.rules.maxSubentries, a.rules.maxCrossedOffers = cmp.Or(maxSubentries, a.rules.maxSubentries), cmp.Or(maxCrossedOffers, a.rules.maxCrossedOffers)
	}
}
