package index

import (
	"bytes"
	"errors"
)

// errNewerRules reports an intact run of a later release, whose keys this one may not be able to decode.
var errNewerRules = errors.New("index run has newer key rules")

// footprintFlags are those that a call gives to the owner of a writable entry which does not exist. Rules 3 lack such calls.
// They lack no payment, since a payment changes its entries.
const footprintFlags = flagContract | Flags(RoleTransaction|RoleOperation)*(1|1<<successShift)

// GetMinRulesVersion returns the oldest KeyRulesVersion that indexes k as the present one does. Until
// it is rebuilt, a run of that version or a later one answers for k. An older run covers nothing for k.
func (k Key) GetMinRulesVersion() uint32 {
	switch kind := k.getKind(); {
	case k.getFlags()&footprintFlags != 0:
		return 4
	case kind == kindBucket && k.Suffix[0] != 0, kind == kindAccount && k.getFlags() != flagHistory:
		return 3
	case kind == kindEvent && k.Suffix == muxedTopicsSuffix:
		return 3
	case kind == kindTransaction, kind == kindBucket, kind == kindEntry, kind == kindTrustLine:
		return 1
	default:
		return 2
	}
}

func (r *runReader) isOutdated() bool { return r.rulesVersion != KeyRulesVersion }

// IsCurrentRun reports whether runBytes is a run under the present key rules.
func IsCurrentRun(runBytes []byte) bool {
	reader, _, err := openRun(bytes.NewReader(runBytes), int64(len(runBytes)))
	return err == nil && !reader.isOutdated()
}
