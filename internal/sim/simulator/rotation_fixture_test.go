package simulator

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"ledgersync/internal/command/cluster"
	"ledgersync/internal/command/config"
	"ledgersync/internal/platform/wait"
	"ledgersync/internal/sim/generator"
	"ledgersync/internal/sim/runner"
	"ledgersync/internal/sim/scenario"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/wire/protocol"
	"ledgersync/internal/wire/transport"
)

const (
	oldToken, newToken = "token-for-the-rotation-test-old-0123456789", "token-for-the-rotation-test-new-0123456789"
	// accessLink leads to the files of the query port. It is replaced, as in a volume of Kubernetes.
	accessLink      = "access"
	loadClientCount = 4
)

// rotation is a node under queries that are never retried. Any failure ends the process.
type rotation struct {
	*backend
	ctx     context.Context
	log     *recordedLog
	node    *node
	secrets [][]byte
	query   config.Query
	roots   *x509.CertPool
	// mirrorLedger is the last ledger whose transactions the mirror serves. Later requests wait.
	mirrorLedger      atomic.Uint32
	ledgersPerRestart uint32

	// clientMutexes are each held during a request, so that changeLoad waits for those as a load balancer does.
	clientMutexes     [loadClientCount]wait.Mutex
	token             string
	excluded          *host
	allowsUnavailable bool

	successCount, unavailableCount atomic.Int64
}

// recordedLog keeps the log, and passes it to the standard error.
type recordedLog struct {
	mutex sync.Mutex
	text  []byte
}

func (l *recordedLog) Write(line []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.text = append(l.text, line...)
	return os.Stderr.Write(line)
}

// countLines returns the number of the lines of h that have text.
func (l *recordedLog) countLines(h *host, text string) (count int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for line := range bytes.Lines(l.text) {
		if bytes.Contains(line, []byte(`"`+h.name+": ")) && bytes.Contains(line, []byte(text)) {
			count++
		}
	}
	return count
}

func exitOnError(err error) {
	if err != nil {
		exitChild(err)
	}
}

func newRotation(ctx context.Context, b *backend, log *recordedLog) *rotation {
	return &rotation{backend: b, ctx: ctx, log: log, secrets: [][]byte{clusterSecret}, roots: x509.NewCertPool(), token: oldToken}
}

func (r *rotation) waitUntil(description string, condition func() bool) {
	for deadline := time.Now().Add(syncTimeout); !condition(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			exitChild(fmt.Errorf("timeout after %v while waiting for %s", syncTimeout, description))
		}
	}
}

func formatTokens(tokens ...string) (content string) {
	for _, token := range tokens {
		content += fmt.Sprintf("[[token]]\nname = \"client\"\nsecret = %q\nscopes = [\"query\"]\n", token)
	}
	return content
}

// createCertificate returns a self-signed certificate for the stores with its key, which the clients then trust.
func (r *rotation) createCertificate(expiryYear int) (certificatePEM, keyPEM string) {
	publicKey, key, err := ed25519.GenerateKey(rand.Reader)
	exitOnError(err)
	template := &x509.Certificate{NotAfter: time.Date(expiryYear, 1, 1, 0, 0, 0, 0, time.UTC), DNSNames: []string{"*.node-1"}}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
	exitOnError(err)
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	exitOnError(err)
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER})
	r.roots.AppendCertsFromPEM(certificate)
	return string(certificate), string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}))
}

// replaceAccessFiles gives the query ports TLS and tokens, if its first call precedes startNode.
func (r *rotation) replaceAccessFiles(tokens, certificate, key string) {
	directory, err := os.MkdirTemp(".", accessLink)
	exitOnError(err)
	exitOnError(os.WriteFile(directory+"/tokens", []byte(tokens), 0o600))
	exitOnError(os.WriteFile(directory+"/certificate", []byte(certificate), 0o600))
	exitOnError(os.WriteFile(directory+"/key", []byte(key), 0o600))
	exitOnError(os.Symlink(directory, accessLink+".new"))
	exitOnError(os.Rename(accessLink+".new", accessLink))
	// The clients read r.query from startNode on.
	if r.node == nil {
		r.query = config.Query{
			TokenFile: accessLink + "/tokens", TLSCertificateFile: accessLink + "/certificate", TLSKeyFile: accessLink + "/key",
		}
	}
}

// editSecret changes what each process reads at its next start.
func (r *rotation) editSecret(edit config.SecretEdit) {
	var err error
	r.secrets, err = edit(r.secrets)
	exitOnError(err)
	credentials, err := transport.DeriveCredentials(bytes.Join(r.secrets, []byte("\n")))
	exitOnError(err)
	for _, h := range r.node.hosts {
		h.credentials = credentials
	}
}

func (r *rotation) startPacedMirror() (url string) {
	listener, err := r.Listen("mirror")
	exitOnError(err)
	files := http.FileServer(http.Dir(generator.GetArchiveDirectory(sharedLink)))
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		for strings.HasPrefix(request.URL.Path, "/transactions/") &&
			request.URL.Path[1:] > archive.GetCheckpointPath(archive.CategoryTransactions, chain.Sequence(r.mirrorLedger.Load())) {
			if !wait.Sleep(request.Context(), 20*time.Millisecond) {
				return
			}
		}
		files.ServeHTTP(writer, request)
	})}
	go server.Serve(listener) //nolint:errcheck // It ends with the process.
	return "http://" + listener.Addr().String()
}

// startNode syncs up to lastLedger, and starts the load on those ledgers. Unless restarts advance the sync, it syncs the whole chain.
func (r *rotation) startNode(coordinatorCount, storeCount int, lastLedger uint32) {
	anchors, err := archive.LoadAnchors(generator.GetTrustedHashesPath(sharedLink), nil)
	exitOnError(err)
	if r.mirrorLedger.Store(lastLedger); r.ledgersPerRestart == 0 {
		r.mirrorLedger.Store(rotationLastLedger)
	}
	created, err := r.NewCluster(r.ctx, runner.ClusterSpec{Directory: getAbsolutePath("node"), Spec: cluster.Spec{
		Coordinators: coordinatorCount, Anchors: anchors, Query: r.query,
		Node: config.Node{Stores: storeCount, Workers: 2, SegmentLedgers: 64, Mirrors: []string{r.startPacedMirror()}},
	}})
	exitOnError(err)
	r.node = created.(*node)
	go func() { exitChild(fmt.Errorf("unplanned exit: %+v", <-r.node.GetExits())) }()
	r.node.Start()
	r.waitForMirrorLedger()
	for index := range loadClientCount {
		go r.sendLoad(index, int(lastLedger))
	}
	r.waitForRequests()
}

func (r *rotation) selectHosts(role string) []*host {
	return slices.DeleteFunc(slices.Clone(r.node.hosts), func(h *host) bool { return h.process.Role != role })
}

func (r *rotation) groupHosts() (coordinators, stores, workers []*host) {
	return r.selectHosts(cluster.RoleCoordinator), r.selectHosts(cluster.RoleStore), r.selectHosts(cluster.RoleWorker)
}

func (r *rotation) newClient(keepsConnections bool) *http.Client {
	return &http.Client{Transport: &http.Transport{
		DialContext: r.client.Dial, TLSClientConfig: &tls.Config{RootCAs: r.roots}, DisableKeepAlives: !keepsConnections,
	}}
}

// sendRequest returns a response whose body is read and closed.
func (r *rotation) sendRequest(client *http.Client, store *host, path, token string) (_ *http.Response, body []byte, _ error) {
	scheme := "http://"
	if r.query.TLSCertificateFile != "" {
		scheme = "https://"
	}
	request, err := http.NewRequestWithContext(r.ctx, http.MethodGet, scheme+store.process.QueryAddress+path, nil)
	exitOnError(err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := client.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	return response, body, err
}

// sendLoad reads ledgers up to lastLedger and the watermark, which needs a quorum. Half of the clients open a connection for each request.
func (r *rotation) sendLoad(index, lastLedger int) {
	client := r.newClient(index%2 == 1)
	for count := index; wait.Sleep(r.ctx, 2*time.Millisecond); count++ {
		r.clientMutexes[index].Lock()
		stores := slices.DeleteFunc(r.selectHosts(cluster.RoleStore), func(h *host) bool { return h == r.excluded })
		store, path := stores[count/2%len(stores)], []string{"/v1/watermark", fmt.Sprint("/v1/ledgers/", count*67%lastLedger+1)}[count%2]
		switch response, body, err := r.sendRequest(client, store, path, r.token); { //nolint:bodyclose // sendRequest closes it.
		case err != nil:
			exitChild(err)
		case response.StatusCode == http.StatusOK:
			r.successCount.Add(1)
		case response.StatusCode == http.StatusServiceUnavailable && r.allowsUnavailable:
			r.unavailableCount.Add(1)
		default:
			exitChild(fmt.Errorf("%s of %s: expected status 200, actual %d, %s", path, store.name, response.StatusCode, body))
		}
		r.clientMutexes[index].Unlock()
	}
}

// changeLoad calls change while no request is in progress.
func (r *rotation) changeLoad(change func()) {
	for index := range r.clientMutexes {
		r.clientMutexes[index].Lock()
		defer r.clientMutexes[index].Unlock()
	}
	change()
}

// waitForRequests returns once the present state has been under load.
func (r *rotation) waitForRequests() {
	minCount := r.successCount.Load() + 40
	r.waitUntil("more answers", func() bool { return r.successCount.Load() >= minCount })
}

// waitForStoreLines waits until each store has logged text count times.
func (r *rotation) waitForStoreLines(count int, text string) {
	for _, store := range r.selectHosts(cluster.RoleStore) {
		r.waitUntil(text, func() bool { return r.log.countLines(store, text) >= count })
	}
	r.waitForRequests()
}

func (r *rotation) waitForStatusCode(token string, expected int) {
	for _, store := range r.selectHosts(cluster.RoleStore) {
		r.waitUntil(fmt.Sprint("status ", expected), func() bool {
			response, _, err := r.sendRequest(r.newClient(false), store, "/v1/ledgers/2", token) //nolint:bodyclose // sendRequest closes it.
			return err == nil && response.StatusCode == expected
		})
	}
}

func (r *rotation) requireCertificateYear(expected int) {
	for _, store := range r.selectHosts(cluster.RoleStore) {
		response, _, err := r.sendRequest(r.newClient(false), store, "/healthz", "") //nolint:bodyclose // sendRequest closes it.
		exitOnError(err)
		if actual := response.TLS.PeerCertificates[0].NotAfter.Year(); actual != expected {
			exitChild(fmt.Errorf("expiry year of the certificate of %s: expected %d, actual %d", store.name, expected, actual))
		}
	}
}

// waitForMirrorLedger returns once every store is connected and has its query port open, and the node has what the mirror serves.
func (r *rotation) waitForMirrorLedger() {
	for _, store := range r.selectHosts(cluster.RoleStore) {
		r.waitUntil(fmt.Sprint("ledger ", r.mirrorLedger.Load()), func() bool {
			var status protocol.Status
			_, body, _ := r.sendRequest(r.newClient(false), store, "/v1/status", r.token) //nolint:bodyclose // sendRequest closes it.
			return json.Unmarshal(body, &status) == nil && status.Watermark >= chain.Sequence(r.mirrorLedger.Load()) &&
				status.Progress.SegmentsUnderReplicated == 0 &&
				!slices.ContainsFunc(status.Stores, func(store protocol.StoreStatus) bool { return !store.Connected })
		})
	}
}

// restartProcess follows the steps of docs/security.md. Only a kill may cause status 503.
func (r *rotation) restartProcess(h *host, isKilled bool) {
	r.changeLoad(func() { r.excluded, r.allowsUnavailable = h, isKilled })
	r.mirrorLedger.Add(r.ledgersPerRestart)
	if running := h.getIncarnation(); !isKilled {
		running.cancel() // as SIGTERM does
		<-running.returned
	}
	h.Kill(scenario.ActionKill)
	r.waitForRequests()
	const joined = `: quorum"`
	joinCount := r.log.countLines(h, joined)
	if h.Start(); h.process.Role != cluster.RoleWorker {
		r.waitUntil("the quorum of "+h.name, func() bool { return r.log.countLines(h, joined) > joinCount })
	}
	r.waitForMirrorLedger()
	r.changeLoad(func() { r.excluded, r.allowsUnavailable = nil, false })
	r.waitForRequests()
}
