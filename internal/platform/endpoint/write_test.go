package endpoint

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"time"
)

// dialServer returns a connection to a new server of handler. Its deadline only bounds a test that has already failed.
func dialServer(t *testing.T, writeTimeout time.Duration, handler http.HandlerFunc) net.Conn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	limited := newLimitedListener(t.Context(), listener)
	limited.writeTimeout = writeTimeout
	go func() { _ = serveLimited(t.Context(), limited, nil, handler) }()
	client, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = client.Close() })
	_ = client.SetDeadline(time.Now().Add(time.Minute))
	return client
}

func TestClientThatReadsNoReplyIsDisconnected(t *testing.T) {
	for _, requestLine := range []string{"GET /", "OPTIONS *"} { // net/http answers the second without the handler
		client := dialServer(t, 50*time.Millisecond, func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(make([]byte, 64<<10)) })
		var err error
		for requests := strings.Repeat(requestLine+" HTTP/1.1\r\nHost: node\r\n\r\n", 100); err == nil; {
			_, err = io.WriteString(client, requests)
		}
		if !errors.Is(err, syscall.ECONNRESET) && !errors.Is(err, syscall.EPIPE) {
			t.Fatalf("%s: expected the server to close the connection, actual %v", requestLine, err)
		}
	}
}

func TestOnlyABrokenHTTP10ReplyEndsWithAReset(t *testing.T) {
	for path, expected := range map[string]error{"/whole": nil, "/broken": syscall.ECONNRESET} {
		client := dialServer(t, defaultWriteTimeout, func(writer http.ResponseWriter, request *http.Request) {
			if _, _ = writer.Write(make([]byte, 1<<20)); request.URL.Path == "/broken" {
				panic(http.ErrAbortHandler)
			}
		})
		if _, err := io.WriteString(client, "GET "+path+" HTTP/1.0\r\n\r\n"); err != nil {
			t.Fatal(err)
		}
		if _, err := io.ReadAll(client); !errors.Is(err, expected) {
			t.Errorf("GET %s: expected error %v, actual %v", path, expected, err)
		}
	}
}

func TestTLSDoesNotNegotiateHTTP2(t *testing.T) {
	template := httptest.NewTLSServer(nil) // supplies a certificate and its root
	defer template.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	getCertificate := func() *tls.Certificate { return &template.TLS.Certificates[0] }
	go func() { _ = Serve(t.Context(), listener, getCertificate, http.NotFoundHandler()) }()
	config := template.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	config.NextProtos = []string{"h2", "http/1.1"}
	client, err := tls.Dial("tcp", listener.Addr().String(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	if actual := client.ConnectionState().NegotiatedProtocol; actual != "http/1.1" {
		t.Fatalf("expected protocol http/1.1, actual %q", actual)
	}
}
