package nodeclient_test

import (
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/wire/nodeclient"
)

func TestPinnedCertificateFollowsItsFile(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	path := filepath.Join(t.TempDir(), "certificate.pem")
	served, other := server.Certificate().Raw, []byte("another certificate")
	for _, test := range []struct {
		initial, rotated []byte
		isAccepted       bool
	}{{other, served, true}, {served, other, true}, {other, other, false}} {
		client, err := nodeclient.New(server.URL, "")
		require.NoError(t, err)
		client.RetryTimeout = 0
		require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: test.initial}), 0o600))
		require.NoError(t, client.PinCertificate(path))
		require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: test.rotated}), 0o600))
		err = client.Get(t.Context(), "/healthz", func(io.Reader) error { return nil })
		client.Close()
		require.Equal(t, test.isAccepted, err == nil, "error %v", err)
	}
}
