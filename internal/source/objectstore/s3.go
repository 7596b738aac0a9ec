package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/feature/s3/transfermanager"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"ledgersync/internal/platform/httpclient"
)

const (
	// partBytes allows objects of 156 GiB in the 10,000 parts of a multipart upload.
	partBytes       = 16 << 20
	partConcurrency = 2
)

// The query parameters of an S3 URL.
const (
	endpointParameter      = "endpoint"
	regionParameter        = "region"
	profileParameter       = "profile"
	anonymousParameter     = "anonymous"
	requesterPaysParameter = "requester_pays"
)

var (
	bucketName  = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)
	projectName = regexp.MustCompile(`^[a-z0-9][a-z0-9.:-]*$`)
)

// S3 is a Store under a prefix of a bucket, in S3 or in Google Cloud Storage.
type S3 struct {
	// RetryTimeout is how long after its first transient failure a request is repeated. Set it before the first request.
	RetryTimeout time.Duration
	// StallTimeout fails an attempt that sends or receives nothing. Set it before the first request.
	StallTimeout time.Duration

	name, bucket, prefix string
	isGoogle             bool
	parameters           url.Values
	*s3Connection
}

// IsBucketURL reports whether location has a scheme of OpenS3.
func IsBucketURL(location string) bool {
	scheme := GetScheme(location)
	return scheme == "s3" || scheme == googleScheme
}

// OpenS3 returns the store at s3://BUCKET/PREFIX or gs://BUCKET/PREFIX, optionally with query parameters. Everything else
// comes from the environment variables, files and roles that the AWS SDK reads, or from Google's application default
// credentials. Without any credentials, requests are anonymous. It does no I/O.
func OpenS3(location string) (*S3, error) {
	scheme := GetScheme(location)
	kind, credentialsHint := "S3", "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or use a profile or a role"
	if scheme == googleScheme {
		kind, credentialsHint = googleScheme, "set GOOGLE_APPLICATION_CREDENTIALS, or use the machine's service account"
	}
	parsed, err := url.Parse(strings.TrimSpace(location))
	if err == nil && parsed.User != nil || err != nil && strings.Contains(location, "@") {
		return nil, fmt.Errorf("the %s URL takes no credentials; %s", kind, credentialsHint)
	}
	if err != nil || !IsBucketURL(location) || !bucketName.MatchString(parsed.Host) || parsed.Fragment != "" {
		return nil, fmt.Errorf("the %s URL is invalid, expected %s://BUCKET/PREFIX, with ?endpoint=URL for another server",
			kind, strings.ToLower(kind))
	}
	parameters, err := url.ParseQuery(parsed.RawQuery)
	if err != nil {
		return nil, fmt.Errorf("the query of the %s URL is invalid", kind)
	}
	if err := normalizeParameters(parameters, scheme); err != nil {
		return nil, fmt.Errorf("the %s URL %w", kind, err)
	}
	store := &S3{
		bucket: parsed.Host, prefix: strings.Trim(path.Clean("/"+parsed.Path), "/"), parameters: parameters, isGoogle: scheme == googleScheme,
		RetryTimeout: httpclient.LongStallTimeout, StallTimeout: httpclient.LongStallTimeout, s3Connection: new(s3Connection),
	}
	query := strings.NewReplacer("%3A", ":", "%2F", "/").Replace(parameters.Encode())
	name := url.URL{Scheme: scheme, Host: store.bucket, Path: store.prefix, RawQuery: query}
	if store.name = name.String(); store.prefix != "" {
		store.prefix += "/"
	}
	return store, nil
}

// normalizeParameters validates parameters, and removes each switch that is false. The error is a predicate of the URL.
func normalizeParameters(parameters url.Values, scheme string) error {
	known := []string{endpointParameter, regionParameter, profileParameter, anonymousParameter, requesterPaysParameter}
	if scheme == googleScheme {
		known = []string{endpointParameter, anonymousParameter, userProjectParameter}
	}
	for key := range parameters {
		if !slices.Contains(known, key) {
			return fmt.Errorf("has the parameter %.40q, expected %s or %s; other options follow a #",
				key, strings.Join(known[:len(known)-1], ", "), known[len(known)-1])
		}
		switch value := parameters.Get(key); key {
		case endpointParameter:
			if !isValidEndpoint(value) {
				return errors.New("has an invalid endpoint, expected http://HOST:PORT or https://HOST without credentials")
			}
		case userProjectParameter:
			if !projectName.MatchString(value) {
				return fmt.Errorf("has %s=%.40q, expected the ID or number of a project", key, value)
			}
		case anonymousParameter, requesterPaysParameter:
			isSet, err := strconv.ParseBool(value)
			if err != nil {
				return fmt.Errorf("has %s=%.20q, expected true or false", key, value)
			}
			if parameters[key] = []string{"true"}; !isSet {
				delete(parameters, key)
			}
		}
	}
	for _, key := range []string{profileParameter, requesterPaysParameter, userProjectParameter} {
		if parameters.Has(anonymousParameter) && parameters.Has(key) {
			return fmt.Errorf("has anonymous=true, but %s needs credentials", key)
		}
	}
	return nil
}

func isValidEndpoint(text string) bool {
	endpoint, err := url.Parse(text)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		return false
	}
	return endpoint.Host != "" && endpoint.User == nil && endpoint.RawQuery == ""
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
		_, err = clients.api.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &s.bucket, Key: aws.String(s.prefix + key), Metadata: metadata, Body: bytes.NewReader(start.Bytes()),
		})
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
	var current *s3.GetObjectOutput // nil if the object is absent
	compare := func() (isWritten bool, err error) {
		reader, err := s.openObject(ctx, key, 0)
		if current = reader.firstReply; errors.Is(err, fs.ErrNotExist) {
			return compareContent(nil, previous, content)
		} else if err != nil {
			return false, err
		}
		return compareContent(reader, previous, content)
	}
	put := func(options ...func(*s3.Options)) error {
		input.Body = bytes.NewReader(content)
		_, err := clients.api.PutObject(ctx, input, options...)
		return err
	}
	isWritten, err := compare()
	if err == nil && !isWritten {
		switch err = put(s.requireVersion(current)); getErrorCode(err) {
		case "NotImplemented":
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

// requireVersion returns the option of a write that succeeds only on the version current, or on an absent object if that is nil.
func (s *S3) requireVersion(current *s3.GetObjectOutput) func(*s3.Options) {
	switch {
	case s.isGoogle:
		return requireGeneration(current)
	case current == nil:
		return s3.WithAPIOptions(smithyhttp.SetHeaderValue("If-None-Match", "*"))
	case current.ETag == nil:
		return func(*s3.Options) {}
	default:
		return s3.WithAPIOptions(smithyhttp.SetHeaderValue("If-Match", *current.ETag))
	}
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
	for pages := s3.NewListObjectsV2Paginator(clients.api, &s3.ListObjectsV2Input{Bucket: &s.bucket, Prefix: &prefix}); pages.HasMorePages(); {
		page, err := pages.NextPage(ctx)
		if err == nil {
			err = checkListingPage(page)
		}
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

// checkListingPage returns an error unless page either ends its listing or continues it. The SDK takes any other page for the last.
func checkListingPage(page *s3.ListObjectsV2Output) error {
	switch {
	case page.IsTruncated == nil:
		return errors.New("the reply is not a listing, since it has no IsTruncated")
	case *page.IsTruncated && aws.ToString(page.NextContinuationToken) == "":
		return errors.New("the listing is truncated and has no NextContinuationToken; the server must support ListObjectsV2")
	}
	return nil
}

// Delete implements Store.
func (s *S3) Delete(ctx context.Context, key string) error {
	clients, err := s.getClients(ctx)
	if err != nil {
		return err
	}
	_, err = clients.api.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.bucket, Key: aws.String(s.prefix + key)})
	if err != nil && getErrorCode(err) != "NoSuchKey" { // Google reports an absent object.
		return s.describeError("delete", key, err)
	}
	return nil
}
