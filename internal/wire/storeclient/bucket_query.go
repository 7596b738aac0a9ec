package storeclient

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net/url"
	"sync"

	"github.com/minio/minlz"

	"ledgersync/internal/stellar/chain"
)

const (
	// MergedQueryPath takes a POST of a query for whole entry types. Each PartParameter is the hash of a bucket, newest
	// first, and the PeerParameter with the same index is a store that has it. The reply is as from the first of them.
	MergedQueryPath = "/store/merged-query"
	PartParameter   = "part"

	answerHeaderBytes = len(chain.Hash{}) + 8
)

// AppendAnswerHeader appends what precedes the answer to a query.
func AppendAnswerHeader(destination []byte, hash chain.Hash, bucketBytes int64) []byte {
	return binary.LittleEndian.AppendUint64(append(destination, hash[:]...), uint64(bucketBytes))
}

// BucketAnswer is the reply to a query.
type BucketAnswer struct {
	Records []byte
	// BucketBytes is the size of the whole bucket, and ReplyBytes that of the compressed reply.
	BucketBytes, ReplyBytes int64
}

// QueryBucket returns the answer of a bucket to query, once the store has loaded it. An empty query only loads it.
// ErrNotFound, ErrDiskFull and ErrMirrorsUnavailable apply only to this store.
// No error stands for an empty answer.
func (c *Client) QueryBucket(ctx context.Context, route BucketRoute, hash chain.Hash, query []byte) (BucketAnswer, error) {
	compressed, err := c.post(ctx, route, fmt.Sprintf("%s/%s", BucketsPath, hash), query)
	if err != nil {
		return BucketAnswer{}, err
	}
	return decodeAnswer(compressed, route.Address, hash)
}

// LoadedBucket is a bucket and a store that has it.
type LoadedBucket struct {
	Hash    chain.Hash
	Address string
}

// OpenAnswer returns the Records of QueryBucket, which stay compressed until they are read.
func (c *Client) OpenAnswer(ctx context.Context, bucket LoadedBucket, query []byte) (io.Reader, error) {
	compressed, err := c.post(ctx, BucketRoute{Address: bucket.Address}, fmt.Sprintf("%s/%s", BucketsPath, bucket.Hash), query)
	if err != nil {
		return nil, err
	}
	decoder := minlz.NewReader(bytes.NewReader(compressed))
	_, err = readAnswerHeader(decoder, bucket.Address, bucket.Hash)
	return decoder, err
}

// QueryMerged returns the live records of the merge of the answers of parts, which are all buckets
// of a state from the first of them to the oldest. The store of the first merges them once for all callers.
func (c *Client) QueryMerged(ctx context.Context, parts []LoadedBucket, query []byte) (BucketAnswer, error) {
	parameters := url.Values{}
	for _, part := range parts {
		parameters.Add(PartParameter, part.Hash.String())
		parameters.Add(PeerParameter, part.Address)
	}
	compressed, err := c.postWithParameters(ctx, parts[0].Address, MergedQueryPath, parameters.Encode(), query)
	if err != nil {
		return BucketAnswer{}, err
	}
	return decodeAnswer(compressed, parts[0].Address, parts[0].Hash)
}

var answerDecoderPool = sync.Pool{New: func() any { return minlz.NewReader(nil) }}

// decodeAnswer decodes the reply of the store at address for the bucket with hash.
func decodeAnswer(compressed []byte, address string, hash chain.Hash) (BucketAnswer, error) {
	decoder := answerDecoderPool.Get().(*minlz.Reader)
	defer answerDecoderPool.Put(decoder)
	defer decoder.Reset(nil)
	decoder.Reset(bytes.NewReader(compressed))
	answer, err := readAnswerHeader(decoder, address, hash)
	if err != nil {
		return BucketAnswer{}, err
	}
	const typicalRatio = 3
	buffer := bytes.NewBuffer(make([]byte, 0, typicalRatio*len(compressed)+bytes.MinRead))
	if _, err := buffer.ReadFrom(decoder); err != nil {
		return BucketAnswer{}, fmt.Errorf("decompress the reply of store %s: %w", address, err)
	}
	answer.Records, answer.ReplyBytes = buffer.Bytes(), int64(len(compressed))
	return answer, nil
}

func readAnswerHeader(reply io.Reader, address string, hash chain.Hash) (BucketAnswer, error) {
	var header [answerHeaderBytes]byte
	if _, err := io.ReadFull(reply, header[:]); err != nil {
		return BucketAnswer{}, fmt.Errorf("read the header of the reply of store %s: %w", address, err)
	}
	if chain.Hash(header[:]) != hash {
		return BucketAnswer{}, fmt.Errorf("the reply of store %s is not from bucket %s", address, hash)
	}
	return BucketAnswer{BucketBytes: int64(binary.LittleEndian.Uint64(header[len(hash):]))}, nil
}
