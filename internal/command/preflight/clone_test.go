package preflight

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"ledgersync/internal/source/clonesource"
	"ledgersync/internal/wire/protocol"
)

func TestBackupBelowTheFirstCheckpointIsUsable(t *testing.T) {
	directory := t.TempDir()
	manifest, err := json.Marshal(&clonesource.Manifest{Identity: protocol.Identity{SegmentSize: 256}, End: clonesource.Point{Ledger: 40}})
	if err := errors.Join(err, os.WriteFile(filepath.Join(directory, clonesource.ManifestKey), manifest, 0o600)); err != nil {
		t.Fatal(err)
	}
	url := "file://" + directory
	options := Options{Mirrors: []protocol.MirrorConfig{{URL: url, IsCloneSource: true}}, CloneSources: []string{url}, Warn: func(string) {}}
	if err := Run(t.Context(), options); err != nil {
		t.Fatal(err)
	}
}

func TestNodeAtWatermarkZeroIsUsable(t *testing.T) {
	routes := http.NewServeMux()
	routes.HandleFunc(clonesource.ManifestPath, func(writer http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(writer).Encode(&clonesource.Manifest{Identity: protocol.Identity{SegmentSize: 256}})
	})
	server := httptest.NewServer(routes)
	defer server.Close()
	options := Options{Mirrors: []protocol.MirrorConfig{{URL: server.URL + "/archive", IsCloneSource: true}}, CloneSources: []string{server.URL}, Warn: func(string) {}}
	if err := Run(t.Context(), options); err != nil {
		t.Fatal(err)
	}
}

func TestNodeWithoutArchiveIsRefusedUnlessItsManifestFailsTransiently(t *testing.T) {
	for statusCode, isRefused := range map[int]bool{http.StatusServiceUnavailable: false, http.StatusNotFound: true, http.StatusUnauthorized: true, http.StatusForbidden: true, http.StatusOK: true} {
		routes := http.NewServeMux()
		routes.HandleFunc(clonesource.ManifestPath, func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(statusCode) })
		server := httptest.NewServer(routes)
		t.Cleanup(server.Close)
		options := Options{Mirrors: []protocol.MirrorConfig{{URL: server.URL + "/archive", IsCloneSource: true}}, CloneSources: []string{server.URL}, Warn: func(string) {}}
		if result := options.probeSource(t.Context(), options.Mirrors[0]); result.isPermanent != isRefused {
			t.Errorf("manifest with status %d: expected isPermanent %t, actual %+v", statusCode, isRefused, result)
		}
	}
}
