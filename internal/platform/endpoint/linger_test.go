package endpoint

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
)

// dialRefusingServer connects to a server that replies 405 without reading the body.
func dialRefusingServer(t *testing.T) net.Conn {
	listener, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		_ = Serve(t.Context(), listener, nil, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(http.StatusMethodNotAllowed)
		}))
	}()
	connection, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close() })
	return connection
}

func TestRefusalReachesAClientThatIsStillWriting(t *testing.T) {
	padding := strings.Repeat("a", 16<<20) // exceeds the socket buffers
	body := fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(padding), padding)
	for name, test := range map[string]struct {
		remainder    string
		expectedCode int
	}{
		"unread body":                 {body, http.StatusMethodNotAllowed},
		"unread body of last request": {"Connection: close\r\n" + body, http.StatusMethodNotAllowed},
		"oversized header":            {"X-Padding: " + padding + "\r\n\r\n", http.StatusRequestHeaderFieldsTooLarge},
		"malformed header":            {"no colon\r\n" + body, http.StatusBadRequest},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			connection := dialRefusingServer(t)
			if _, err := io.WriteString(connection, "POST / HTTP/1.1\r\nHost: node\r\n"+test.remainder); err != nil {
				t.Fatal(err)
			}
			response, err := http.ReadResponse(bufio.NewReader(connection), nil)
			if err != nil {
				t.Fatal(err)
			}
			defer response.Body.Close()
			if response.StatusCode != test.expectedCode {
				t.Errorf("status code: expected %d, actual %d", test.expectedCode, response.StatusCode)
			}
		})
	}
}

func TestDiscardedInputIsBounded(t *testing.T) {
	connection := dialRefusingServer(t)
	_, err := io.WriteString(connection, "POST / HTTP/1.1\r\nHost: node\r\nContent-Length: 1000000000000\r\n\r\n")
	block := make([]byte, 1<<20)
	for sentBytes := 0; err == nil; sentBytes += len(block) {
		if sentBytes > 4*maxLingerBytes {
			t.Fatalf("expected a closed connection, actual %d bytes accepted", sentBytes)
		}
		_, err = connection.Write(block)
	}
}
