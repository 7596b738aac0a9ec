package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/feature/s3/transfermanager"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"

	"ledgersync/internal/platform/httpclient"
)

const (
	// partBytes allows objects of 156 GiB in the 10,000 parts of a multipart upload.
	partBytes       = 16 << 20
	partConcurrency = 2
	// stallTimeout fails a request that receives nothing.
	stallTimeout = time.Minute
)

var bucketName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// S3 is a Store under a prefix of a bucket.
type S3 struct {
	name, bucket, prefix string
	parameters           url.Values

	mutex   sync.Mutex
	clients *s3Clients // nil before the first request
}

// OpenS3 returns the store at s3://BUCKET/PREFIX, optionally with the query
// parameters endpoint, region and profile. Everything else, credentials
// included, comes from the AWS SDK's environment variables, files and roles.
// Without any credentials, requests are anonymous. It does no I/O.
func OpenS3(location string) (*S3, error) {
	parsed, err := url.Parse(strings.TrimSpace(location))
	if err == nil && parsed.User != nil || err != nil && strings.Contains(location, "@") {
		return nil, errors.New("an S3 URL takes no credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or use a profile or a role")
	}
	if err != nil || parsed.Scheme != "s3" || !bucketName.MatchString(parsed.Host) || parsed.Fragment != "" {
		return nil, errors.New("the S3 URL is invalid, expected s3://BUCKET/PREFIX, with ?endpoint=URL for another server than AWS")
	}
	parameters, err := url.ParseQuery(parsed.RawQuery)
	if err != nil {
		return nil, errors.New("the query of the S3 URL is invalid")
	}
	for key := range parameters {
		if key != "endpoint" && key != "region" && key != "profile" {
			return nil, fmt.Errorf("the S3 URL has the parameter %.40q, expected endpoint, region or profile", key)
		}
	}
	if parameters.Has("endpoint") {
		endpoint, err := url.Parse(parameters.Get("endpoint"))
		if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || endpoint.User != nil || endpoint.RawQuery != "" {
			return nil, errors.New("the endpoint of the S3 URL is invalid, expected http://HOST:PORT or https://HOST without credentials")
		}
	}
	store := &S3{bucket: parsed.Host, prefix: strings.Trim(path.Clean("/"+parsed.Path), "/"), parameters: parameters}
	name := url.URL{Scheme: "s3", Host: store.bucket, Path: store.prefix, RawQuery: strings.NewReplacer("%3A", ":", "%2F", "/").Replace(parameters.Encode())}
	if store.name = name.String(); store.prefix != "" {
		store.prefix += "/"
	}
	return store, nil
}

func (s *S3) String() string { return s.name }

// describeError keeps only the code of the server's reply, whose text may quote the access key.
func (s *S3) describeError(operation, key string, err error) error {
	if reply, isReply := errors.AsType[smithy.APIError](err); isReply {
		err = fmt.Errorf("the server answered %.80q", reply.ErrorCode())
		if reply.ErrorCode() == "NoSuchKey" {
			err = fs.ErrNotExist
		}
	}
	return fmt.Errorf("%s %s in %s: %w", operation, key, s, err)
}

// Get implements Store.
func (s *S3) Get(ctx context.Context, key string, offset int64) (io.ReadCloser, int64, error) {
	clients, err := s.getClients(ctx)
	if err != nil {
		return nil, 0, err
	}
	input := &s3.GetObjectInput{Bucket: &s.bucket, Key: aws.String(s.prefix + key)}
	if offset > 0 {
		input.Range = aws.String(fmt.Sprintf("bytes=%d-", offset))
	}
	ctx, stall := httpclient.StartStallTimer(ctx, stallTimeout)
	output, err := clients.api.GetObject(ctx, input)
	if err != nil {
		stall.Stop()
		return nil, 0, s.describeError("read", key, err)
	}
	return stall.OwnBody(output.Body), offset + aws.ToInt64(output.ContentLength), nil
}

// SendRequest sends one signed GET of an object, for a caller with its own
// ranges, timeouts and retries. The caller closes the body of the reply.
func (s *S3) SendRequest(ctx context.Context, key string, header http.Header) (*http.Response, error) {
	clients, err := s.getClients(ctx)
	if err != nil {
		return nil, err
	}
	signed, err := clients.presigner.PresignGetObject(ctx, &s3.GetObjectInput{Bucket: &s.bucket, Key: aws.String(s.prefix + key)})
	if err != nil {
		return nil, s.describeError("sign a request for", key, err)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, signed.URL, nil)
	var reply *http.Response
	if err == nil {
		if request.Header = header; clients.isAnonymous() {
			request.URL.RawQuery = ""
		}
		reply, err = clients.http.Do(request)
	}
	if failure, ok := errors.AsType[*url.Error](err); ok {
		err = failure.Err // The outer error quotes the signature.
	}
	return reply, err
}

// Put implements Store. It holds up to partConcurrency+2 parts in memory.
func (s *S3) Put(ctx context.Context, key string, write func(io.Writer) error) error {
	clients, err := s.getClients(ctx)
	if err != nil {
		return err
	}
	reader, writer := io.Pipe()
	written := make(chan error, 1)
	go func() {
		err := write(writer)
		written <- err
		writer.CloseWithError(err)
	}()
	// The uploader allocates a whole part, which most objects do not fill.
	var start bytes.Buffer
	if _, err = io.CopyN(&start, reader, partBytes); err == io.EOF { //nolint:errorlint // A wrapped io.EOF is a failure of write.
		_, err = clients.upload.PutObject(ctx, &s3.PutObjectInput{Bucket: &s.bucket, Key: aws.String(s.prefix + key), Body: bytes.NewReader(start.Bytes())})
	} else if err == nil {
		_, err = clients.uploader.UploadObject(ctx, &transfermanager.UploadObjectInput{
			Bucket: &s.bucket, Key: aws.String(s.prefix + key), Body: io.MultiReader(&start, failureReader{reader}),
		})
	}
	reader.CloseWithError(errUploadEnded)
	if writeError := <-written; writeError != nil && !errors.Is(writeError, errUploadEnded) {
		return writeError
	}
	if err != nil {
		return s.describeError("write", key, err)
	}
	return nil
}

// Replace implements Store with a conditional write. On a server without those, only the comparison before the write remains.
func (s *S3) Replace(ctx context.Context, key string, previous, content []byte) error {
	clients, err := s.getClients(ctx)
	if err != nil {
		return err
	}
	input := &s3.PutObjectInput{Bucket: &s.bucket, Key: aws.String(s.prefix + key)}
	compare := func() (isWritten bool, err error) {
		current, err := clients.upload.GetObject(ctx, &s3.GetObjectInput{Bucket: input.Bucket, Key: input.Key})
		if getErrorCode(err) == "NoSuchKey" {
			input.IfNoneMatch = aws.String("*")
			return compareContent(nil, previous, content)
		} else if err != nil {
			return false, err
		}
		input.IfMatch = current.ETag
		return compareContent(current.Body, previous, content)
	}
	put := func() error {
		input.Body = bytes.NewReader(content)
		_, err := clients.upload.PutObject(ctx, input)
		return err
	}
	isWritten, err := compare()
	if err == nil && !isWritten {
		switch err = put(); getErrorCode(err) {
		case "NotImplemented":
			input.IfMatch, input.IfNoneMatch = nil, nil
			err = put()
		case "PreconditionFailed", "ConditionalRequestConflict", "NoSuchKey":
			// The other writer may be an earlier attempt of this call whose reply was lost.
			if isWritten, err = compare(); err == nil && !isWritten {
				err = ErrConflict
			}
		}
	}
	if err != nil {
		return s.describeError("replace", key, err)
	}
	return nil
}

// getErrorCode returns the error code of the server's reply, or "".
func getErrorCode(err error) string {
	if reply, isReply := errors.AsType[smithy.APIError](err); isReply {
		return reply.ErrorCode()
	}
	return ""
}

var errUploadEnded = errors.New("the upload has ended")

// failureReader hides the identity of an error, since the uploader takes io.ErrUnexpectedEOF for the end.
type failureReader struct{ io.Reader }

func (r failureReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if err != nil && err != io.EOF { //nolint:errorlint // Only io.EOF itself is the end.
		err = errors.New(err.Error())
	}
	return count, err
}

// List implements Store.
func (s *S3) List(ctx context.Context, directory string, visit func(string, int64)) error {
	clients, err := s.getClients(ctx)
	if err != nil {
		return err
	}
	prefix := s.prefix
	if directory != "" {
		prefix += directory + "/"
	}
	for pages := s3.NewListObjectsV2Paginator(clients.upload, &s3.ListObjectsV2Input{Bucket: &s.bucket, Prefix: &prefix}); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return s.describeError("list", directory+"/", err)
		}
		for _, object := range page.Contents {
			if key := aws.ToString(object.Key); !strings.HasSuffix(key, "/") {
				visit(strings.TrimPrefix(key, s.prefix), aws.ToInt64(object.Size))
			}
		}
	}
	return nil
}

// Delete implements Store.
func (s *S3) Delete(ctx context.Context, key string) error {
	clients, err := s.getClients(ctx)
	if err != nil {
		return err
	}
	if _, err := clients.upload.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.bucket, Key: aws.String(s.prefix + key)}); err != nil {
		return s.describeError("delete", key, err)
	}
	return nil
}
