package session

import (
	"reflect"
	"slices"

	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/wire/protocol"
)

// Distribution is what every worker and store is sent. Its values are replaced when they change, never modified.
type Distribution struct {
	// Settings is nil until the identity is committed, and StoreList also until the leader works.
	Settings  *protocol.Settings
	StoreList []protocol.StoreInfo
}

// Update replaces the values that differ, and reports whether there were any.
func (d *Distribution) Update(settings *protocol.Settings, storeList []protocol.StoreInfo) (hasChanged bool) {
	if !reflect.DeepEqual(settings, d.Settings) {
		d.Settings = settings
		hasChanged = true
	}
	if !reflect.DeepEqual(storeList, d.StoreList) {
		d.StoreList = storeList
		hasChanged = true
	}
	return hasChanged
}

// HasOtherMirror reports whether some mirror is no clone source.
func (d *Distribution) HasOtherMirror() bool {
	return d.Settings != nil && slices.ContainsFunc(d.Settings.Mirrors,
		func(config protocol.MirrorConfig) bool { return !config.IsCloneSource })
}

// HasOnlyBackups reports whether every mirror is a backup, which has no archive files but the headers.
func (d *Distribution) HasOnlyBackups() bool {
	return d.Settings != nil && clonesource.AreAllBackups(d.Settings.Mirrors)
}
