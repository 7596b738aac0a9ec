package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"ledgersync/internal/platform/httpclient"
)

// Get implements Store.
func (s *S3) Get(ctx context.Context, key string, offset int64) (io.ReadCloser, int64, error) {
	reader, err := s.openObject(ctx, key, offset)
	if err != nil {
		return nil, 0, err
	}
	return reader, reader.sizeBytes, nil
}

func (s *S3) openObject(ctx context.Context, key string, offset int64) (*objectReader, error) {
	reader := &objectReader{ctx: ctx, store: s, key: key, offset: offset}
	return reader, reader.openBody()
}

// objectReader returns the bytes of one version of an object, and io.EOF only after its last. It continues after a lost connection.
type objectReader struct {
	ctx               context.Context
	store             *S3
	key               string
	offset, sizeBytes int64
	// firstReply identifies the version.
	firstReply *s3.GetObjectOutput
	// body is nil after its connection is lost. It starts at bodyOffset.
	body       io.ReadCloser
	bodyOffset int64
}

func (r *objectReader) openBody() error {
	clients, err := r.store.getClients(r.ctx)
	if err != nil {
		return err
	}
	input := &s3.GetObjectInput{Bucket: &r.store.bucket, Key: aws.String(r.store.prefix + r.key)}
	if r.firstReply != nil {
		input.IfMatch = r.firstReply.ETag
	}
	if r.offset > 0 {
		input.Range = aws.String(fmt.Sprintf("bytes=%d-", r.offset))
	}
	reply, err := clients.api.GetObject(r.ctx, input)
	if err != nil {
		return r.store.describeError("read", r.key, err)
	}
	if err := r.acceptReply(reply); err != nil {
		reply.Body.Close()
		return r.store.describeError("read", r.key, err)
	}
	r.body, r.bodyOffset = reply.Body, r.offset
	return nil
}

// acceptReply returns an error unless the body of reply starts at r.offset of the version of the first reply.
func (r *objectReader) acceptReply(reply *s3.GetObjectOutput) error {
	offset, sizeBytes, err := parseReplyRange(reply)
	switch {
	case err != nil:
		return err
	case offset != r.offset:
		return fmt.Errorf("the reply starts at offset %d, expected %d", offset, r.offset)
	case r.firstReply == nil:
		r.firstReply, r.sizeBytes = reply, sizeBytes
	case sizeBytes != r.sizeBytes || aws.ToString(reply.ETag) != aws.ToString(r.firstReply.ETag):
		return ErrConflict
	}
	return nil
}

// parseReplyRange returns the offset of the body of reply, and the size of the whole object.
func parseReplyRange(reply *s3.GetObjectOutput) (offset, sizeBytes int64, _ error) {
	if reply.ContentRange != nil {
		if _, err := fmt.Sscanf(*reply.ContentRange, "bytes %d-%d/%d", &offset, new(int64), &sizeBytes); err != nil {
			return 0, 0, fmt.Errorf("the reply has the invalid Content-Range %.80q", *reply.ContentRange)
		}
		return offset, sizeBytes, nil
	}
	if reply.ContentLength == nil {
		return 0, 0, errors.New("the reply has no Content-Length")
	}
	return 0, *reply.ContentLength, nil
}

func (r *objectReader) Read(buffer []byte) (count int, _ error) {
	if r.offset >= r.sizeBytes {
		return 0, io.EOF
	}
	err := httpclient.Retry(r.ctx, r.store.RetryTimeout, func() (attempt httpclient.Attempt) {
		count, attempt = r.readBody(buffer)
		return attempt
	})
	return count, err
}

// readBody is one attempt of Read. It fails only if it has read nothing.
func (r *objectReader) readBody(buffer []byte) (int, httpclient.Attempt) {
	if r.body == nil {
		if err := r.openBody(); err != nil { // The request has had its own retries.
			return 0, httpclient.Attempt{Err: err}
		}
	}
	count, err := r.body.Read(buffer)
	if r.offset += int64(count); err == nil || count > 0 { // After an error, the next call of body.Read fails too.
		return count, httpclient.Attempt{}
	}
	r.Close()
	failure := r.store.describeError("read", r.key, fmt.Errorf("the reply ends at offset %d of %d: %w", r.offset, r.sizeBytes, err))
	if r.offset > r.bodyOffset { // Without an ETag, the rest could be that of another version.
		return 0, httpclient.Attempt{Err: failure, IsTransient: r.firstReply.ETag != nil}
	}
	return 0, httpclient.Attempt{Err: failure, IsTransient: !isFinalStall(err, r.store.RetryTimeout, r.store.StallTimeout)}
}

func (r *objectReader) Close() error {
	if r.body != nil {
		_ = r.body.Close() // It was only read.
		r.body = nil
	}
	return nil
}

// SendRequest sends a GET of an object with header, for a caller with its own ranges, timeouts and retries
// of transient errors. The caller closes the body of the reply. An error reply is a *ReplyError.
func (s *S3) SendRequest(ctx context.Context, key string, header http.Header) (*http.Response, error) {
	clients, err := s.getClients(ctx)
	if err != nil {
		return nil, err
	}
	ctx = context.WithValue(withoutRetries(ctx), extraHeaderKey{}, header)
	output, err := clients.api.GetObject(ctx, &s3.GetObjectInput{Bucket: &s.bucket, Key: aws.String(s.prefix + key)})
	if err != nil {
		return nil, s.describeReply(err)
	}
	reply := awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response).Response
	reply.Body = output.Body
	return reply, nil
}
