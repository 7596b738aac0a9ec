package mirror_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ledgersync/internal/source/mirror"
	"ledgersync/internal/stellar/archive"
	"ledgersync/internal/stellar/chain"
	"ledgersync/internal/testutil/bubble"
	"ledgersync/internal/wire/protocol"
)

func startServer(t testing.TB, handler http.HandlerFunc) string {
	return bubble.StartServer(t, handler).URL
}

func newConfig(urls ...string) mirror.Config {
	var config mirror.Config
	for _, url := range urls {
		config.Mirrors = append(config.Mirrors, protocol.MirrorConfig{URL: url})
	}
	return config
}

func newPool(t testing.TB, config mirror.Config) *mirror.Pool {
	t.Helper()
	pool, err := mirror.NewPool(config)
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	return pool
}

func requireNoGoodCopy(t testing.TB, err error, expected ...protocol.AnswerKind) protocol.FileFailure {
	t.Helper()
	failure, ok := errors.AsType[*mirror.NoGoodCopyError](err)
	if !ok || len(failure.Failure.Answers) != len(expected) {
		t.Fatalf("expected no good copy with answers %v, actual %v", expected, err)
	}
	for index, answer := range failure.Failure.Answers {
		if answer.Kind != expected[index] || answer.Reason == "" {
			t.Errorf("answer %d: expected %s with a reason, actual %+v", index, expected[index], answer)
		}
	}
	return failure.Failure
}

// testBucket is an incompressible bucket.
type testBucket struct {
	hash    chain.Hash
	content []byte
	file    []byte
}

func newTestBucket(t testing.TB, sizeBytes int) *testBucket {
	record := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(record)
	content := archive.AppendRecord(nil, record)
	return &testBucket{sha256.Sum256(content), content, compressBytes(t, content)}
}

func compressBytes(t testing.TB, content []byte) []byte {
	var file bytes.Buffer
	require.NoError(t, archive.WriteBucketFile(&file, bytes.NewReader(content)))
	return file.Bytes()
}

func (b *testBucket) serve(writer http.ResponseWriter, request *http.Request) {
	http.ServeContent(writer, request, "", time.Time{}, bytes.NewReader(b.file))
}

// fetch gets the bucket and checks its content.
func (b *testBucket) fetch(t testing.TB, pool *mirror.Pool) error {
	var actual []byte
	err := pool.GetBucket(t.Context(), b.hash, func(content io.Reader) (err error) {
		actual, err = io.ReadAll(content)
		return err
	})
	if err == nil && !bytes.Equal(actual, b.content) {
		t.Errorf("bucket content: expected %d bytes, actual %d different ones", len(b.content), len(actual))
	}
	return err
}
