package clonesource

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"strings"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/storage/segment"
	"ledgersync/internal/wire/nodeclient"
)

// Paths of a node's query port.
const (
	PathPrefix   = "/v1/clone/"
	ManifestPath = PathPrefix + "manifest"
	DigestsPath  = PathPrefix + "digests"  // ?from=N&to=N
	SegmentsPath = PathPrefix + "segments" // ?from=N&to=N
	ObjectsPath  = PathPrefix + "objects"  // ?id=ID&offset=N
	BackupPath   = PathPrefix + "backup"   // POST ?from=N&to=N&location=URL
	// LocalParameter makes a store answer 404 for a file that it would fetch from another store.
	LocalParameter = "local"

	// MaxDigestLedgers limits the range of one request of DigestsPath.
	MaxDigestLedgers = 4096 * chain.CheckpointLedgers
)

const (
	// stallTimeout fails a request to a node that sends less than minBlockBytes.
	stallTimeout  = httpclient.StallTimeout
	minBlockBytes = 4 << 10
	maxJSONBytes  = 64 << 20
)

// Node is one query endpoint of another node.
type Node struct {
	Client *nodeclient.Client
	// IsLocalOnly limits the files to those on the store that answers.
	IsLocalOnly bool
	address     url.URL // with the token as its password
}

func openNode(location string) (Source, error) {
	address, err := url.Parse(strings.TrimRight(strings.TrimSpace(location), "/"))
	if err != nil || strings.Contains(address.EscapedPath(), "@") {
		return nil, errors.New("the URL is invalid; percent-encode special characters in a token")
	}
	node := &Node{address: *address}
	token, _ := address.User.Password()
	address.User = nil
	if node.Client, err = nodeclient.New(address.String(), token); err != nil {
		return nil, errors.New("the URL is invalid, expected http://HOST:PORT or https://HOST:PORT without a query")
	}
	node.Client.StallTimeout, node.Client.AcceptsUnprovenMerges = stallTimeout, true
	return node, nil
}

func (n *Node) String() string { return httpclient.GetDisplayURL(&n.address) }

// GetArchiveURL implements Source.
func (n *Node) GetArchiveURL() string { return n.address.String() + "/archive" }

// GetStoreURL returns the URL, with the scheme and token of n, of an element of Manifest.Stores.
func (n *Node) GetStoreURL(hostPort string) string {
	return (&url.URL{Scheme: n.address.Scheme, User: n.address.User, Host: hostPort}).String()
}

func (n *Node) open(ctx context.Context, path string) (io.ReadCloser, int64, error) {
	if n.IsLocalOnly {
		path += "&" + LocalParameter + "=true"
	}
	client := *n.Client
	client.StallTimeout, client.StallBytes = stallTimeout, minBlockBytes
	body, sizeBytes, err := client.Open(ctx, http.MethodGet, path)
	if failure, ok := errors.AsType[*nodeclient.StatusError](err); ok && (failure.StatusCode == http.StatusNotFound || failure.StatusCode == http.StatusConflict) {
		err = fmt.Errorf("%w (%w)", fs.ErrNotExist, err)
	}
	return body, sizeBytes, err
}

func (n *Node) getJSON(ctx context.Context, path string, reply any) error {
	body, _, err := n.Client.Open(ctx, http.MethodGet, path)
	if failure, ok := errors.AsType[*nodeclient.StatusError](err); ok && failure.IsTokenRefused() {
		return newWrongDataError("it refuses the token: %w", err)
	} else if ok && failure.StatusCode == http.StatusNotFound {
		return newWrongDataError("it is not the query endpoint of a node of this version: %w", err)
	} else if err != nil {
		return err
	}
	defer body.Close()
	return json.NewDecoder(io.LimitReader(body, maxJSONBytes)).Decode(reply)
}

// GetManifest implements Source.
func (n *Node) GetManifest(ctx context.Context) (*Manifest, error) {
	manifest := new(Manifest)
	if err := n.getJSON(ctx, ManifestPath, manifest); err != nil {
		return nil, err
	}
	return manifest, manifest.validate()
}

// DigestsReply is the reply of DigestsPath.
type DigestsReply struct {
	RunningDigests []chain.Hash `json:"running_digests"`
}

// FormatRangeQuery returns path with ledgers as its query.
func FormatRangeQuery(path string, ledgers chain.Range) string {
	return fmt.Sprintf("%s?from=%d&to=%d", path, ledgers.First, ledgers.Last)
}

// ListRunningDigests implements Source.
func (n *Node) ListRunningDigests(ctx context.Context, ledgers chain.Range) ([]chain.Hash, error) {
	return readDigestPages(ctx, ledgers, MaxDigestLedgers, n.readDigestPage)
}

func (n *Node) readDigestPage(ctx context.Context, ledgers chain.Range) ([]chain.Hash, error) {
	var reply DigestsReply
	if err := n.getJSON(ctx, FormatRangeQuery(DigestsPath, ledgers), &reply); err != nil {
		return nil, err
	}
	if expected := len(ListDigestLedgers(ledgers)); len(reply.RunningDigests) != expected {
		return nil, newWrongDataError("it lists %d digests for ledgers %s, expected %d", len(reply.RunningDigests), ledgers, expected)
	}
	return reply.RunningDigests, nil
}

// OpenSegment implements Files.
func (n *Node) OpenSegment(ctx context.Context, ledgers chain.Range) (io.ReadCloser, int64, error) {
	return n.open(ctx, FormatRangeQuery(SegmentsPath, ledgers))
}

// OpenObject implements Files.
func (n *Node) OpenObject(ctx context.Context, id segment.ObjectID, offset int64) (io.ReadCloser, int64, error) {
	body, sizeBytes, err := n.open(ctx, fmt.Sprintf("%s?id=%s&offset=%d", ObjectsPath, id, offset))
	return body, offset + sizeBytes, err
}

// openFromAnyStore is open without IsLocalOnly.
func (n *Node) openFromAnyStore(ctx context.Context, path string) (io.ReadCloser, error) {
	relayed := *n
	relayed.IsLocalOnly = false
	body, _, err := relayed.open(ctx, path)
	return body, err
}

// ReadFile implements Origin.
func (n *Node) ReadFile(ctx context.Context, file archive.File) ([]byte, error) {
	body, err := n.openFromAnyStore(ctx, "/archive/"+file.Path())
	if err != nil {
		return nil, err
	}
	defer body.Close()
	if file.Category == archive.CategoryBucket {
		return decodeBucket(body)
	}
	return archive.ReadStateFile(body)
}
