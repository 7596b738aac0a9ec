package apply

// SetLimits lowers the limits on subentries and crossed offers until the protocol changes, as stellar-core's tests do.
func (a *Applier) SetLimits(maxSubentries int64, maxCrossedOffers int) {
	if a.rules.maxCrossedOffers <= 1000 {
		a.rules.maxSubentries, a.rules.maxCrossedOffers = maxSubentries, maxCrossedOffers
	}
}
