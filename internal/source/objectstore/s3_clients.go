package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/ec2rolecreds"
	"github.com/aws/aws-sdk-go-v2/feature/s3/transfermanager"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/logging"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/platform/wait"
)

const (
	defaultRegion = "us-east-1"
	// setupTimeout bounds the search for credentials and for the bucket's region.
	setupTimeout = 2 * httpclient.StallTimeout
	// anonymousLifetime is how long the absence of credentials is believed. An instance role may have failed only briefly.
	anonymousLifetime = 5 * httpclient.LongStallTimeout
)

type s3Clients struct {
	api      *s3.Client
	uploader *transfermanager.Client
	expiry   time.Time // zero unless no credentials were found
}

// s3Connection holds the clients of one or more prefixes of a bucket.
type s3Connection struct {
	mutex   wait.Mutex
	clients *s3Clients // nil before the first request
}

// ShareClients makes s use the connections and credentials of other, which has the same bucket and parameters. Call it before the first request.
func (s *S3) ShareClients(other *S3) { s.s3Connection = other.s3Connection }

func (s *S3) getClients(ctx context.Context) (*s3Clients, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if s.clients == nil || !s.clients.expiry.IsZero() && time.Now().After(s.clients.expiry) {
		// Other callers wait for the result, so the end of this one does not cancel it.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), setupTimeout)
		defer cancel()
		clients, err := s.createClients(ctx)
		if err != nil {
			return nil, fmt.Errorf("connect to %s: %w", s, s.describeReply(err))
		}
		s.clients = clients
	}
	return s.clients, nil
}

func newHTTPClient() *awshttp.BuildableClient {
	return awshttp.NewBuildableClient().WithTransportOptions(func(transport *http.Transport) {
		template := httpclient.NewTransport()
		transport.DialContext = template.DialContext
		transport.Protocols, transport.DisableCompression = template.Protocols, true
		transport.MaxIdleConns, transport.MaxIdleConnsPerHost, transport.MaxConnsPerHost = 0, template.MaxIdleConnsPerHost, 0
	})
}

// checkRedirect follows only the redirects that keep the method, as the SDK does, and keeps credentials within their origin.
func checkRedirect(request *http.Request, previous []*http.Request) error {
	if code := request.Response.StatusCode; code != http.StatusTemporaryRedirect && code != http.StatusPermanentRedirect {
		return http.ErrUseLastResponse
	}
	return httpclient.ConfineCredentials(request, previous)
}

// loadSettings reads the SDK's environment variables and files.
func (s *S3) loadSettings(ctx context.Context) (aws.Config, error) {
	options := []func(*config.LoadOptions) error{
		config.WithHTTPClient(newHTTPClient()), config.WithLogger(logging.Nop{}),
		config.WithSharedConfigProfile(s.parameters.Get(profileParameter)), config.WithRegion(s.parameters.Get(regionParameter)),
	}
	if s.parameters.Has(anonymousParameter) {
		options = append(options, config.WithCredentialsProvider(aws.AnonymousCredentials{}))
	}
	return config.LoadDefaultConfig(ctx, options...)
}

func (s *S3) createClients(ctx context.Context) (*s3Clients, error) {
	var session *googleSession
	var settings aws.Config
	var err error
	if s.isGoogle {
		session, settings = newGoogleSession(ctx, s.parameters)
	} else if settings, err = s.loadSettings(ctx); err != nil {
		return nil, err
	}
	// Many compatible servers reject the newer checksums. Uploads have Content-MD5, and all content has hashes of its own.
	settings.RequestChecksumCalculation, settings.ResponseChecksumValidation = aws.RequestChecksumCalculationWhenRequired, aws.ResponseChecksumValidationWhenRequired
	settings.Region = cmp.Or(settings.Region, defaultRegion)
	clients := new(s3Clients)
	policy := &retryPolicy{timeout: s.RetryTimeout, stallTimeout: s.StallTimeout, region: settings.Region, loadSettings: s.loadSettings}
	policy.google = session
	if !s.isGoogle && !s.parameters.Has(anonymousParameter) {
		switch _, err := settings.Credentials.Retrieve(ctx); {
		case err == nil:
			policy.provider, settings.Credentials = settings.Credentials, policy
		case aws.IsCredentialsProvider(settings.Credentials, (*ec2rolecreds.Provider)(nil)):
			// The instance role is the last source, and is used only if no other is configured.
			settings.Credentials, clients.expiry = aws.AnonymousCredentials{}, time.Now().Add(anonymousLifetime)
		default:
			return nil, err
		}
	}
	// The SDK has added AWS_CA_BUNDLE to the transport. Its own client would send Authorization to another port or to plain HTTP.
	sender := &http.Client{Transport: settings.HTTPClient.(*awshttp.BuildableClient).GetTransport(), CheckRedirect: checkRedirect}
	clients.api = s3.NewFromConfig(settings, policy.configureClient, func(options *s3.Options) {
		if endpoint := s.parameters.Get(endpointParameter); endpoint != "" {
			options.BaseEndpoint = &endpoint
		}
		options.HTTPClient = &httpclient.Client{Sender: sender, StallTimeout: s.StallTimeout, Breaker: new(httpclient.Breaker)}
		options.UsePathStyle = options.BaseEndpoint != nil
		options.APIOptions = append(options.APIOptions, addContentMD5, func(stack *middleware.Stack) error {
			return adaptRequests(stack, session)
		})
		if s.parameters.Has(requesterPaysParameter) {
			options.APIOptions = append(options.APIOptions, smithyhttp.SetHeaderValue("X-Amz-Request-Payer", "requester"))
		}
	})
	// Any reply shows that the server is reachable, and a redirect gives policy the region before a large upload is sent.
	switch output, err := clients.api.HeadBucket(withoutRetries(ctx), &s3.HeadBucketInput{Bucket: &s.bucket}); {
	case err != nil && getResponse(err) == nil:
		return nil, err
	case err == nil && !s.parameters.Has(regionParameter):
		policy.adoptRegion(aws.ToString(output.BucketRegion))
	}
	clients.uploader = transfermanager.New(clients.api, func(options *transfermanager.Options) {
		options.PartSizeBytes, options.MultipartUploadThreshold, options.Concurrency = partBytes, partBytes, partConcurrency
		options.RequestChecksumCalculation, options.FailTimeout = settings.RequestChecksumCalculation, setupTimeout
	})
	return clients, nil
}

// addContentMD5 gives uploads the checksum header that a bucket with Object Lock requires.
func addContentMD5(stack *middleware.Stack) error {
	if stack.ID() == "PutObject" || stack.ID() == "UploadPart" {
		return smithyhttp.AddContentChecksumMiddleware(stack)
	}
	return nil
}

// getResponse returns the HTTP response that err reports, or nil. Its body is closed.
func getResponse(err error) *smithyhttp.Response {
	if reply, isReply := errors.AsType[*smithyhttp.ResponseError](err); isReply && reply.Response != nil && reply.Response.Response != nil && reply.Response.StatusCode != 0 {
		return reply.Response
	}
	return nil
}
