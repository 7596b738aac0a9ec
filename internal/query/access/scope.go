// Package access decides who may use the query port, and records its requests. docs/security.md is its reference.
package access

import (
	"fmt"
	"slices"
	"strings"
)

// Scopes is a set of permissions. A route admits a token that has any of the route's scopes.
type Scopes uint8

// The scopes, in the order of scopeNames.
const (
	ScopeMonitor Scopes = 1 << iota
	ScopeQuery
	ScopeAudit
	ScopeClone
	ScopeBackup

	AllScopes = ScopeMonitor | ScopeQuery | ScopeAudit | ScopeClone | ScopeBackup
)

var scopeNames = []string{"monitor", "query", "audit", "clone", "backup"}

func (s Scopes) String() string {
	var names []string
	for index, name := range scopeNames {
		if s&(1<<index) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, ", ")
}

func parseScopes(names []string) (scopes Scopes, err error) {
	for position, name := range names {
		index := slices.Index(scopeNames, strings.ToLower(strings.TrimSpace(name)))
		if index < 0 { // The value could be a misplaced secret.
			return 0, fmt.Errorf("element %d of scopes is unknown, expected one of %s", position+1, AllScopes)
		}
		scopes |= 1 << index
	}
	if scopes == 0 {
		return 0, fmt.Errorf("scopes is absent or empty, expected some of %s", AllScopes)
	}
	return scopes, nil
}
