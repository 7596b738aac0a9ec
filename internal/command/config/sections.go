package config

import (
	"log/slog"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/pflag"
)

// SyncSection is the section of the command that runs all roles.
const SyncSection = "sync"

// roleSections is the order in which sync consults the sections of its roles.
var roleSections = []string{"store", "coordinator", "worker"}

// internalPortKeys configure ports that sync binds to loopback under a secret of its own.
var internalPortKeys = []string{"secret_file", "internal_listen", "admin_listen"}

// ForwardedFlags holds, by role, the settings that sync has no flag for and passes on to its children.
var ForwardedFlags = map[string][]string{"store": {"cache-mb", "bucket-cache-mb", "scrub-mb-s"}, "worker": {"bucket-cache-mb"}}

// listTables returns the settings of document that apply to section, in descending priority.
func listTables(document map[string]any, section string) []map[string]any {
	selectKeys := func(name string, applies func(key string) bool) map[string]any {
		table, _ := document[name].(map[string]any)
		table = maps.Clone(table)
		maps.DeleteFunc(table, func(key string, _ any) bool { return !applies(key) })
		return table
	}
	tables := []map[string]any{selectKeys(section, func(string) bool { return true })}
	if section == SyncSection {
		for _, role := range roleSections {
			tables = append(tables, selectKeys(role, func(key string) bool { return key != "data" }))
		}
	}
	tables = append(tables, document)
	// A protection applies to whichever command serves queries.
	return append(tables, selectKeys(SyncSection, func(key string) bool {
		return slices.Contains(protectionFlags, strings.ReplaceAll(key, "_", "-"))
	}))
}

// warnOfUnusedKeys logs the security settings of tables that sync has no flag for.
func warnOfUnusedKeys(flags *pflag.FlagSet, tables []map[string]any) {
	unused := slices.DeleteFunc(slices.Clone(internalPortKeys), func(key string) bool {
		return findFlag(flags, key) != nil || !slices.ContainsFunc(tables, func(table map[string]any) bool { return table[key] != nil })
	})
	if len(unused) > 0 {
		slog.Warn("sync does not use these keys: its internal ports are on loopback, and its secret is in the data directory", "keys", strings.Join(unused, ","))
	}
}

// warnOfOverriddenKeys logs the other keys of the roles' sections that sync neither has a flag for nor passes on.
func warnOfOverriddenKeys(flags *pflag.FlagSet, document map[string]any) {
	var overridden []string
	for _, role := range roleSections {
		table, _ := document[role].(map[string]any)
		for _, key := range slices.Sorted(maps.Keys(table)) {
			isForwarded := slices.Contains(ForwardedFlags[role], strings.ReplaceAll(key, "_", "-"))
			if key != "data" && findFlag(flags, key) == nil && !isForwarded && !slices.Contains(internalPortKeys, key) {
				overridden = append(overridden, role+"."+key)
			}
		}
	}
	if len(overridden) > 0 {
		slog.Warn("sync does not use these keys: it chooses their values for each child", "keys", strings.Join(overridden, ","))
	}
}
