package index

import (
	"bytes"
	"errors"
)

// errNewerRules reports an intact run of a later release, whose keys this one may not be able to decode.
var errNewerRules = errors.New("index run has newer key rules")

// HasStableRules reports whether every KeyRulesVersion indexes k alike. An outdated
// run answers for such a key until it is rebuilt; for any other key it covers nothing.
func (k Key) HasStableRules() bool {
	kind := keyKind(k.Prefix >> kindShift)
	return kind == kindTransaction || kind == kindBucket || kind == kindEntry || kind == kindTrustLine
}

func (r *runReader) isOutdated() bool { return r.rulesVersion != KeyRulesVersion }

// IsCurrentRun reports whether runBytes is a run under the present key rules.
func IsCurrentRun(runBytes []byte) bool {
	reader, _, err := openRun(bytes.NewReader(runBytes), int64(len(runBytes)))
	return err == nil && !reader.isOutdated()
}
