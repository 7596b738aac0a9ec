package transport

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"ledgersync/internal/testutil/bubble"
)

func deriveFromSecrets(secrets ...[]byte) *Credentials {
	return mustSucceed(DeriveCredentials(slices.Concat(secrets...)))
}

// runHandshake returns an error of either side.
func runHandshake(clientConfig, serverConfig *tls.Config) error {
	clientEnd, serverEnd := net.Pipe()
	clientError := make(chan error)
	go func() {
		client := tls.Client(clientEnd, clientConfig)
		err := client.Handshake()
		if err == nil {
			_, _ = client.Read(make([]byte, 1)) // receives an alert
		}
		clientError <- err
	}()
	server := tls.Server(serverEnd, serverConfig)
	err := server.Handshake()
	_ = serverEnd.Close()
	if clientErr := <-clientError; err == nil {
		err = clientErr
	}
	return err
}

// callServer returns the status of a request of path from client to a server that opens only /open to workers, or 0.
func callServer(t *bubble.T, server *Credentials, client *http.Client, path string) int {
	listener := t.Listen()
	handler := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})
	go func() { _ = Serve(t.Context(), listener, server, handler, "GET /open") }()
	defer client.CloseIdleConnections()
	response, err := client.Get("https://" + listener.Addr().String() + path)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestProcessesConnectIfTheyShareASecret(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		secrets := map[rune][]byte{'a': GenerateSecret(), 'b': GenerateSecret(), 'c': GenerateSecret()}
		files := map[string]*Credentials{}
		for _, names := range []string{"a", "b", "ab", "ba", "bc", "ca"} {
			var content []byte
			for _, name := range names {
				content = append(content, secrets[name]...)
			}
			files[names] = deriveFromSecrets(content).WithDialer(t.Dial)
		}
		for serverNames, server := range files {
			for clientNames, member := range files {
				worker := deriveFromSecrets(member.FormatWorkerSecret()).WithDialer(t.Dial)
				expected := [4]int{}
				if strings.ContainsAny(serverNames, clientNames) {
					expected = [4]int{http.StatusOK, http.StatusOK, http.StatusForbidden, http.StatusForbidden}
				}
				actual := [4]int{
					callServer(t, server, NewCallClient(member), "/closed"), callServer(t, server, NewBulkClient(worker), "/open"),
					callServer(t, server, NewBulkClient(worker), "/open/../closed"), callServer(t, server, NewCallClient(worker), "/closed"),
				}
				if actual != expected {
					t.Errorf("server with %s, client with %s: expected %v, actual %v", serverNames, clientNames, expected, actual)
				}
			}
		}
	})
}

func TestWorkerCannotPoseAsAMember(t *testing.T) {
	bubble.Run(t, func(t *bubble.T) {
		member := deriveFromSecrets(GenerateSecret()).WithDialer(t.Dial)
		genuine := member.identities[0]
		memberDER := genuine.memberCertificate.Certificate[0] // Every handshake shows it.
		renamed := mustSucceed(createCertificate(genuine.workerKey, ServerName))
		appended, copied := *renamed, *genuine.memberCertificate
		appended.Certificate, copied.PrivateKey = [][]byte{renamed.Certificate[0], memberDER}, genuine.workerKey
		forgeries := map[string]*tls.Certificate{"the members' name": renamed, "a longer chain": &appended, "another key": &copied}
		for name, certificate := range forgeries {
			forged := &Credentials{identities: []identity{{genuine.keySet, certificate, genuine.workerCertificate}}, dial: t.Dial}
			if code := callServer(t, member, NewBulkClient(forged), "/closed"); code != 0 && code != http.StatusForbidden {
				t.Errorf("client with %s: expected a refusal, actual status %d", name, code)
			}
			if code := callServer(t, forged, NewBulkClient(member), "/open"); code != 0 {
				t.Errorf("server with %s: expected a failed handshake, actual status %d", name, code)
			}
		}
		if err := Serve(t.Context(), t.Listen(), member.RestrictToWorker(), http.NotFoundHandler()); err == nil {
			t.Error("Serve with a worker's secret: expected an error")
		}
	})
}

func TestSecretFileVariants(t *testing.T) {
	member := deriveFromSecrets(GenerateSecret(), GenerateSecret())
	worker, other := string(member.FormatWorkerSecret()), string(GenerateSecret())
	parsed := deriveFromSecrets([]byte("\ufeff " + strings.ReplaceAll(strings.ToUpper(worker), "\n", " \r\n\r\n")))
	if !parsed.IsWorker() || !slices.Equal(parsed.ListSecretIDs(), member.ListSecretIDs()) {
		t.Errorf("expected a worker with the IDs %v, actual %v", member.ListSecretIDs(), parsed.ListSecretIDs())
	}
	for content, expected := range map[string]string{
		"": "64 hex digits", other[1:]: "64 hex digits", worker[:100]: "64 hex digits", workerPrefix + other: "64 hex digits",
		other + other + other: "it has 3 words", other + strings.Fields(worker)[0]: "expected one kind",
	} {
		if _, err := DeriveCredentials([]byte(content)); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%q: expected an error with %q, actual %v", content, expected, err)
		}
	}
	if bytes.Contains(member.FormatWorkerSecret(), fmt.Appendf(nil, "%x", member.identities[0].memberKey.Seed())) {
		t.Error("the worker's secret contains the members' key")
	}
}

func BenchmarkHandshake(b *testing.B) {
	oldSecret, newSecret := GenerateSecret(), GenerateSecret()
	single, both := deriveFromSecrets(oldSecret), deriveFromSecrets(oldSecret, newSecret)
	for name, pair := range map[string][2]*Credentials{
		"member": {single, single}, "worker": {single.RestrictToWorker(), single}, "worker in a rotation": {both.RestrictToWorker(), both},
	} {
		b.Run(name, func(b *testing.B) {
			clientConfig, serverConfig := pair[0].NewTLSConfig(), pair[1].newServerConfig()
			for b.Loop() {
				if err := runHandshake(clientConfig, serverConfig); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
