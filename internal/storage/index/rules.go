package index

// HasStableRules reports whether every KeyRulesVersion indexes k alike. An outdated
// run answers for such a key until it is rebuilt; for any other key it covers nothing.
func (k Key) HasStableRules() bool {
	kind := keyKind(k.Prefix >> kindShift)
	return kind == kindTransaction || kind == kindBucket || kind == kindEntry || kind == kindTrustLine
}

func (r *runReader) isOutdated() bool { return r.rulesVersion != KeyRulesVersion }
