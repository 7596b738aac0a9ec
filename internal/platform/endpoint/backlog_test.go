package endpoint

import (
	"bytes"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"
)

func TestHandlerWritesWithoutWaitingForAPausedClient(t *testing.T) {
	expected := make([]byte, 32<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
	template := httptest.NewTLSServer(nil) // supplies a certificate and its root
	defer template.Close()
	getCertificate := func() *tls.Certificate { return &template.TLS.Certificates[0] }
	for scheme, certificate := range map[string]CertificateFunc{"http://": nil, "https://": getCertificate} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		isBehind := make(chan struct{}, 1)
		handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			backlog := GetBacklog(request.Context())
			_ = http.NewResponseController(writer).Flush()
			for block := range slices.Chunk(expected, writeBlockBytes) {
				if backlog.WriteWithin(time.Millisecond, func() { _, _ = writer.Write(block) }) {
					continue
				}
				select {
				case isBehind <- struct{}{}:
					_ = backlog.Drain()
				default: // Later writes extend the backlog, and the end of the reply sends it.
				}
			}
		})
		go func() { _ = Serve(t.Context(), listener, certificate, handler) }()
		response, err := template.Client().Get(scheme + listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		<-isBehind
		actual, err := io.ReadAll(response.Body)
		if _ = response.Body.Close(); err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("%s: expected the %d bytes, actual %d and error %v", scheme, len(expected), len(actual), err)
		}
	}
}
