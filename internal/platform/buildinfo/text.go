package buildinfo

import (
	"fmt"
	"strings"
)

// String returns the version, and the abbreviated commit unless the version holds it.
func (i Info) String() string {
	if commit := fmt.Sprintf("%.12s", i.Commit); !strings.Contains(i.Version, commit) {
		return i.Version + " " + commit
	}
	return i.Version
}
