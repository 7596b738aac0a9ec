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
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/credentials/ec2rolecreds"
	"github.com/aws/aws-sdk-go-v2/feature/s3/transfermanager"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go/logging"

	"ledgersync/internal/platform/httpclient"
)

const (
	defaultRegion = "us-east-1"
	// setupTimeout bounds the search for credentials and for the bucket's region.
	setupTimeout = 20 * time.Second
	// requestTimeout bounds a request with a body of at most partBytes.
	requestTimeout = 5 * time.Minute
	// anonymousLifetime is how long the absence of credentials is believed. An instance role may have failed only briefly.
	anonymousLifetime = 5 * time.Minute
)

type s3Clients struct {
	http aws.HTTPClient
	// api has no timeout, for downloads of any size. upload has requestTimeout.
	api, upload *s3.Client
	uploader    *transfermanager.Client
	presigner   *s3.PresignClient
	expiry      time.Time // zero unless the clients are anonymous
}

func (c *s3Clients) isAnonymous() bool { return !c.expiry.IsZero() }

func (s *S3) getClients(ctx context.Context) (*s3Clients, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if s.clients == nil || s.clients.isAnonymous() && time.Now().After(s.clients.expiry) {
		// Other callers wait for the result, so the end of this one does not cancel it.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), setupTimeout)
		defer cancel()
		clients, err := s.createClients(ctx)
		if err != nil {
			return nil, fmt.Errorf("connect to %s: %w", s, err)
		}
		s.clients = clients
	}
	return s.clients, nil
}

func (s *S3) createClients(ctx context.Context) (*s3Clients, error) {
	httpClient := awshttp.NewBuildableClient().WithTransportOptions(func(transport *http.Transport) {
		template := httpclient.NewTransport()
		transport.Protocols, transport.DisableCompression = template.Protocols, true
		transport.MaxIdleConns, transport.MaxIdleConnsPerHost, transport.MaxConnsPerHost = 0, template.MaxIdleConnsPerHost, 0
	})
	settings, err := config.LoadDefaultConfig(ctx, config.WithHTTPClient(httpClient), config.WithLogger(logging.Nop{}),
		config.WithSharedConfigProfile(s.parameters.Get("profile")), config.WithRegion(s.parameters.Get("region")))
	if err != nil {
		return nil, err
	}
	// Many compatible servers reject the optional checksums. All content has hashes of its own.
	settings.RequestChecksumCalculation, settings.ResponseChecksumValidation = aws.RequestChecksumCalculationWhenRequired, aws.ResponseChecksumValidationWhenRequired
	settings.Region = cmp.Or(settings.Region, defaultRegion)
	clients := &s3Clients{http: settings.HTTPClient}
	if _, err := settings.Credentials.Retrieve(ctx); err != nil {
		// The instance role is the last source, and is used only if no other is configured.
		if !aws.IsCredentialsProvider(settings.Credentials, (*ec2rolecreds.Provider)(nil)) {
			return nil, err
		}
		settings.Credentials, clients.expiry = aws.AnonymousCredentials{}, time.Now().Add(anonymousLifetime)
	}
	clients.api = s3.NewFromConfig(settings, func(options *s3.Options) {
		if endpoint := s.parameters.Get("endpoint"); endpoint != "" {
			options.BaseEndpoint = &endpoint
		}
		options.UsePathStyle = options.BaseEndpoint != nil
	})
	options := clients.api.Options()
	if !s.parameters.Has("region") {
		region, err := findRegion(ctx, clients.api, s.bucket)
		if err != nil {
			return nil, err
		}
		options.Region = cmp.Or(region, options.Region)
	}
	clients.api = s3.New(options)
	clients.presigner = s3.NewPresignClient(s3.New(options, func(options *s3.Options) {
		if clients.isAnonymous() { // The SDK builds a URL only with a signature, which SendRequest removes.
			options.Credentials = credentials.NewStaticCredentialsProvider("anonymous", "anonymous", "")
		}
	}))
	if buildable, ok := settings.HTTPClient.(*awshttp.BuildableClient); ok {
		options.HTTPClient = buildable.WithTimeout(requestTimeout)
	}
	clients.upload = s3.New(options)
	clients.uploader = transfermanager.New(clients.upload, func(options *transfermanager.Options) {
		options.PartSizeBytes, options.MultipartUploadThreshold, options.Concurrency = partBytes, partBytes, partConcurrency
		options.RequestChecksumCalculation, options.FailTimeout = settings.RequestChecksumCalculation, setupTimeout
	})
	return clients, nil
}

// findRegion returns the region that the server names for bucket, also in a refusal, or "".
func findRegion(ctx context.Context, client *s3.Client, bucket string) (string, error) {
	output, err := client.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: &bucket}, func(options *s3.Options) { options.RetryMaxAttempts = 1 })
	if err == nil {
		return aws.ToString(output.BucketRegion), nil
	}
	if reply, isReply := errors.AsType[*awshttp.ResponseError](err); isReply && reply.HTTPStatusCode() != 0 {
		return reply.Response.Header.Get("X-Amz-Bucket-Region"), nil
	}
	return "", err
}
