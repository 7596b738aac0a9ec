package config

import (
	"path/filepath"
	"testing"
)

func TestAStoreAppliesTheProtectionsOfTheSyncSection(t *testing.T) {
	table := listTables(map[string]any{SyncSection: map[string]any{"token_file": "token", "tls_key": "key", "listen": ":1"}}, "store")[2]
	if len(table) != 2 || table["listen"] != nil {
		t.Errorf("expected only token_file and tls_key, actual %v", table)
	}
	path := writeFile(t, "[store]\ntoken_file = 'token'")
	if loaded, err := load(t, path); err != nil || loaded.TokenFile != filepath.Join(filepath.Dir(path), "token") {
		t.Errorf("expected the token file beside %s, actual %+v, %v", path, loaded, err)
	}
}

func TestSyncAppliesTheSectionsOfItsRolesExceptData(t *testing.T) {
	tables := listTables(map[string]any{"store": map[string]any{"data": "store", "tls_certificate": "certificate"}}, SyncSection)
	if table := tables[1]; len(table) != 1 || table["tls_certificate"] == nil {
		t.Errorf("expected only tls_certificate, actual %v", table)
	}
}
