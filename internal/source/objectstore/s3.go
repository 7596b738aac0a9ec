package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"path"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/feature/s3/transfermanager"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"ledgersync/internal/platform/httpclient"
)

const (
	// partBytes allows objects of 156 GiB in the 10,000 parts of a multipart upload.
	partBytes       = 16 << 20
	partConcurrency = 2
	// stallTimeout, with S3.RetryTimeout, fails a download that receives nothing.
	stallTimeout = time.Minute
)

// The query parameters of an S3 URL.
const (
	endpointParameter      = "endpoint"
	regionParameter        = "region"
	profileParameter       = "profile"
	anonymousParameter     = "anonymous"
	requesterPaysParameter = "requester_pays"
)

var bucketName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// S3 is a Store under a prefix of a bucket.
type S3 struct {
	// RetryTimeout is how long after its first transient failure a request is repeated. Set it before the first request.
	RetryTimeout time.Duration
	// StallTimeout, if not 0, replaces stallTimeout. Set it before the first request.
	StallTimeout time.Duration
	// RetryGate, if not nil, applies Retry-After to all requests. Set it before the first request.
	RetryGate *httpclient.RetryGate

	name, bucket, prefix string
	parameters           url.Values
	*s3Connection
}

// OpenS3 returns the store at s3://BUCKET/PREFIX, optionally with the query
// parameters above. Everything else, credentials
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
	if err := normalizeParameters(parameters); err != nil {
		return nil, err
	}
	store := &S3{bucket: parsed.Host, prefix: strings.Trim(path.Clean("/"+parsed.Path), "/"), parameters: parameters, RetryTimeout: defaultRetryTimeout, s3Connection: new(s3Connection)}
	name := url.URL{Scheme: "s3", Host: store.bucket, Path: store.prefix, RawQuery: strings.NewReplacer("%3A", ":", "%2F", "/").Replace(parameters.Encode())}
	if store.name = name.String(); store.prefix != "" {
		store.prefix += "/"
	}
	return store, nil
}

// normalizeParameters validates parameters, and removes each switch that is false.
func normalizeParameters(parameters url.Values) error {
	for key := range parameters {
		switch value := parameters.Get(key); key {
		case regionParameter, profileParameter:
		case endpointParameter:
			endpoint, err := url.Parse(value)
			if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || endpoint.User != nil || endpoint.RawQuery != "" {
				return errors.New("the endpoint of the S3 URL is invalid, expected http://HOST:PORT or https://HOST without credentials")
			}
		case anonymousParameter, requesterPaysParameter:
			isSet, err := strconv.ParseBool(value)
			if err != nil {
				return fmt.Errorf("the S3 URL has %s=%.20q, expected true or false", key, value)
			}
			if parameters[key] = []string{"true"}; !isSet {
				delete(parameters, key)
			}
		default:
			return fmt.Errorf("the S3 URL has the parameter %.40q, expected endpoint, region, profile, anonymous or requester_pays; other options follow a #", key)
		}
	}
	if parameters.Has(anonymousParameter) && (parameters.Has(profileParameter) || parameters.Has(requesterPaysParameter)) {
		return errors.New("the S3 URL has anonymous=true, but profile and requester_pays=true need credentials")
	}
	return nil
}

func (s *S3) String() string { return s.name }

// Put implements Store. It holds up to partConcurrency+2 parts in memory.
func (s *S3) Put(ctx context.Context, key string, write func(io.Writer) error) error {
	return s.putWithMetadata(ctx, key, nil, write)
}

func (s *S3) putWithMetadata(ctx context.Context, key string, metadata map[string]string, write func(io.Writer) error) error {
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
		_, err = clients.upload.PutObject(ctx, &s3.PutObjectInput{Bucket: &s.bucket, Key: aws.String(s.prefix + key), Metadata: metadata, Body: bytes.NewReader(start.Bytes())})
	} else if err == nil {
		_, err = clients.uploader.UploadObject(ctx, &transfermanager.UploadObjectInput{
			Bucket: &s.bucket, Key: aws.String(s.prefix + key), Metadata: metadata, Body: io.MultiReader(&start, failureReader{reader}),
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
