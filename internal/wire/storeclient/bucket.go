package storeclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"strconv"

	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
)

// A store supplies a bucket from its cache, from a peer's cache, from any store's segment,
// by merging other buckets or from the mirrors, in this order.
const (
	// BucketsPath takes a GET of BucketsPath+"/HASH", for the whole bucket, and a POST of a bucketlist query.
	// The reply to that is a MinLZ stream of the hash, the bucket's size as a little-endian 64-bit number, and the answer.
	BucketsPath = "/store/buckets"
	// RaceSuffix, after the hash in a POST, loads the bucket for as long as the request lasts.
	RaceSuffix = "/race"
	// CheckSuffix, after the hash in a POST, starts a check of the segment that has the bucket.
	CheckSuffix = "/check"
	// ScopeParameter, in a GET, is a BucketScope.
	ScopeParameter = "scope"
	// PeerParameter is the address of a store that may have the bucket in its cache.
	PeerParameter = "peer"
	// AvoidedParameter is BucketRoute.AvoidedAddress.
	AvoidedParameter = "avoided"
	// CommitParameter is BucketRoute.CommitCheckpoint.
	CommitParameter = "commit"
	// UnprovenParameter is present for BucketRoute.IsUnproven.
	UnprovenParameter = "unproven"
	// RaceParameter is present for BucketRoute.AllowsRace.
	RaceParameter = "race"
	// BackgroundParameter is present for BucketRoute.IsBackground.
	BackgroundParameter = "background"
	// ScannedParameter is present for BucketRoute.IsScanned.
	ScannedParameter = "scanned"
	// CheckpointParameter, in a GET, names the checkpoint of a segment of that store which has the bucket.
	CheckpointParameter = "checkpoint"

	// MaxQueryBytes bounds the body of a POST.
	MaxQueryBytes = 256 << 20
)

// BucketScope is how far a store looks for a bucket.
type BucketScope string

// Scopes of a GET.
const (
	// ScopeCache gives only a bucket that is complete in the store's cache, so that no two stores wait for each other.
	ScopeCache BucketScope = "cache"
	// ScopeNode excludes the mirrors, for a bucket that no other worker needs.
	ScopeNode BucketScope = "node"
	// ScopeMirrors adds the bucket to the cache if no segment has it.
	ScopeMirrors BucketScope = "mirrors"
	// ScopeStatus gives a BucketStatus instead of the bucket.
	ScopeStatus BucketScope = "status"
	// ScopeProgress gives the number of bytes that the store has loaded of it.
	ScopeProgress BucketScope = "progress"
	// ScopeLoadRate gives the bytes a second at which the store expects to load it.
	ScopeLoadRate BucketScope = "rate"
)

// BucketStatus is how soon a store can supply a bucket without the mirrors.
type BucketStatus string

// The values of BucketStatus.
const (
	// BucketUnknown stands for a failed request.
	BucketUnknown BucketStatus = ""
	BucketAbsent  BucketStatus = "absent"
	BucketLoading BucketStatus = "loading"
	// BucketComplete means that the store's cache or any store's segment has the bucket.
	BucketComplete BucketStatus = "complete"
)

// ProbeBucket returns the status of a bucket at the store at address.
func (c *Client) ProbeBucket(ctx context.Context, address string, hash chain.Hash) BucketStatus {
	text, err := c.fetchText(ctx, address, fmt.Sprintf("%s/%s?%s=%s", BucketsPath, hash, ScopeParameter, ScopeStatus))
	if err != nil {
		return BucketUnknown
	}
	return BucketStatus(text)
}

// FetchBucketProgress returns how many bytes of a bucket the store at address has loaded.
func (c *Client) FetchBucketProgress(ctx context.Context, address string, hash chain.Hash) (int64, error) {
	return c.fetchBucketNumber(ctx, address, hash, ScopeProgress)
}

// FetchLoadRate returns the bytes a second at which the store at address expects to load a bucket, or 0 if it has loaded none.
func (c *Client) FetchLoadRate(ctx context.Context, address string, hash chain.Hash) (int64, error) {
	return c.fetchBucketNumber(ctx, address, hash, ScopeLoadRate)
}

func (c *Client) fetchBucketNumber(ctx context.Context, address string, hash chain.Hash, scope BucketScope) (int64, error) {
	text, err := c.fetchText(ctx, address, fmt.Sprintf("%s/%s?%s=%s", BucketsPath, hash, ScopeParameter, scope))
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(string(text), 10, 64)
}

// RaceBucket returns nil once the store of route has loaded a bucket. That load ends with ctx, unless others need it.
func (c *Client) RaceBucket(ctx context.Context, route BucketRoute, hash chain.Hash) error {
	_, err := c.post(ctx, route, fmt.Sprintf("%s/%s%s", BucketsPath, hash, RaceSuffix), nil)
	return err
}

// BucketRoute is the store to ask for a bucket, and another that may have it.
type BucketRoute struct {
	Address, PeerAddress string
	// AvoidedAddress, unless it is empty, is a store that has failed the sender or is late. The load does not depend on it.
	AvoidedAddress string
	// CommitCheckpoint, unless it is 0, is the first checkpoint that lists the bucket. From it the store finds the bucket's inputs.
	CommitCheckpoint chain.Sequence
	// IsUnproven means that the hash may name no bucket, so that no mirror is blamed for lacking it.
	IsUnproven bool
	// AllowsRace means that the sender asks PeerAddress next, so that a query may fail once the peer has loaded the bucket first.
	AllowsRace bool
	// IsBackground means that the sender can work without the bucket, so that its load yields to others.
	IsBackground bool
	// IsScanned means that only the sender's eviction scan needs the bucket, so that its load yields to those that all later states need.
	IsScanned bool
}

func (r BucketRoute) encodeParameters() string {
	parameters := url.Values{PeerParameter: {r.PeerAddress}, CommitParameter: {fmt.Sprint(uint32(r.CommitCheckpoint))}}
	if r.AvoidedAddress != "" {
		parameters.Set(AvoidedParameter, r.AvoidedAddress)
	}
	if r.IsUnproven {
		parameters.Set(UnprovenParameter, "true")
	}
	if r.AllowsRace {
		parameters.Set(RaceParameter, "true")
	}
	if r.IsBackground {
		parameters.Set(BackgroundParameter, "true")
	}
	if r.IsScanned {
		parameters.Set(ScannedParameter, "true")
	}
	return parameters.Encode()
}

// FetchBucket calls consume with a bucket for segment.DecodeFile, from the first of routes that answers.
//
// consume must verify the hash. If it fails, it is called again with the copy
// of the next store, so it must start from nothing each time.
func (c *Client) FetchBucket(ctx context.Context, routes []BucketRoute, hash chain.Hash, scope BucketScope, consume func(compressed io.Reader) error) error {
	err := fmt.Errorf("fetch bucket %s: no store is connected: %w", hash, ErrNotFound)
	for _, route := range routes {
		path := fmt.Sprintf("%s/%s?%s=%s&%s", BucketsPath, hash, ScopeParameter, scope, route.encodeParameters())
		if err = c.fetchBucket(ctx, route.Address, path, hash, consume); err == nil || ctx.Err() != nil {
			break
		}
		if errors.Is(err, ErrNotFound) || errors.Is(err, ErrMirrorsUnavailable) {
			break // The caller asks the mirrors itself.
		}
	}
	return err
}

// FetchSegmentBucket is FetchBucket from the segment of checkpoint on the store at address. A broken transfer is resumed.
func (c *Client) FetchSegmentBucket(ctx context.Context, address string, hash chain.Hash, checkpoint chain.Sequence, consume func(compressed io.Reader) error) error {
	path := fmt.Sprintf("%s/%s?%s=%d", BucketsPath, hash, CheckpointParameter, checkpoint)
	return c.fetchBucket(ctx, address, path, hash, consume)
}

// fetchBucket tells the store if it has sent another bucket than that with hash. It checks only page checksums when it serves one.
func (c *Client) fetchBucket(ctx context.Context, address, path string, hash chain.Hash, consume func(compressed io.Reader) error) error {
	err := c.fetch(ctx, address, path, func(transfer *download) error { return consume(transfer) })
	if archive.IsWrongBucket(err) {
		checkPath := fmt.Sprintf("%s/%s%s", BucketsPath, hash, CheckSuffix)
		_, _ = c.post(ctx, BucketRoute{Address: address}, checkPath, nil) // Otherwise the next reader reports it.
	}
	return err
}

// post returns the whole reply to an idempotent POST.
func (c *Client) post(ctx context.Context, route BucketRoute, path string, body []byte) ([]byte, error) {
	return c.postWithParameters(ctx, route.Address, path, route.encodeParameters(), body)
}

func (c *Client) postWithParameters(ctx context.Context, address, path, parameters string, body []byte) ([]byte, error) {
	target := "https://" + address + path + "?" + parameters
	transfer := &download{ctx: ctx, client: c, url: target, isPost: true, requestBody: body}
	defer transfer.close()
	var reply bytes.Buffer
	err := transfer.open()
	if err == nil {
		reply.Grow(int(max(transfer.sizeBytes, 0)) + bytes.MinRead)
		_, err = reply.ReadFrom(transfer)
	}
	if err != nil {
		return nil, fmt.Errorf("post to %s on store %s: %w", path, address, err)
	}
	return reply.Bytes(), nil
}
