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
)

// Get implements Store.
func (s *S3) Get(ctx context.Context, key string, offset int64) (io.ReadCloser, int64, error) {
	reader := &objectReader{ctx: ctx, store: s, key: key, offset: offset}
	if err := reader.openBody(); err != nil {
		return nil, 0, err
	}
	return reader, reader.sizeBytes, nil
}

// objectReader continues a download whose connection is lost, if that connection has delivered data.
type objectReader struct {
	io.ReadCloser
	ctx               context.Context
	store             *S3
	key               string
	entityTag         *string
	offset, sizeBytes int64
	hasAdvanced       bool
}

func (r *objectReader) openBody() error {
	clients, err := r.store.getClients(r.ctx)
	if err != nil {
		return err
	}
	input := &s3.GetObjectInput{Bucket: &r.store.bucket, Key: aws.String(r.store.prefix + r.key), IfMatch: r.entityTag}
	if r.offset > 0 {
		input.Range = aws.String(fmt.Sprintf("bytes=%d-", r.offset))
	}
	output, err := clients.api.GetObject(r.ctx, input)
	if err != nil {
		return r.store.describeError("read", r.key, err)
	}
	r.ReadCloser, r.entityTag, r.sizeBytes, r.hasAdvanced = output.Body, output.ETag, r.offset+aws.ToInt64(output.ContentLength), false
	return nil
}

func (r *objectReader) Read(buffer []byte) (int, error) {
	count, err := r.ReadCloser.Read(buffer)
	r.offset, r.hasAdvanced = r.offset+int64(count), r.hasAdvanced || count > 0
	if err == nil || errors.Is(err, io.EOF) || !r.hasAdvanced || r.entityTag == nil || r.offset >= r.sizeBytes {
		return count, err
	}
	r.Close()
	r.hasAdvanced = false
	if err := r.openBody(); err != nil || count > 0 {
		return count, err
	}
	return r.Read(buffer)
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
