package objectstore

import (
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyendpoints "github.com/aws/smithy-go/endpoints"
	"github.com/aws/smithy-go/middleware"

	"ledgersync/internal/platform/httpclient"
)

const (
	// maxCorrections bounds the attempts of one request that follow a change of region, credentials or clock offset.
	maxCorrections = 3
	// reloadInterval bounds the rate at which rejected credentials are loaded again.
	reloadInterval = httpclient.MaxBackoff / 2
)

// credentialErrorCodes reject credentials that have expired or were replaced.
var credentialErrorCodes = []string{"ExpiredToken", "TokenRefreshRequired", "InvalidToken", "InvalidAccessKeyId", "SignatureDoesNotMatch"}

var regionName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9-]{0,62}$`)

// retryPolicy applies to every request of a bucket. The SDK's retry loop classifies transient errors and
// waits; the policy ends that loop by time, and supplies each attempt's region and credentials.
type retryPolicy struct {
	timeout      time.Duration
	stallTimeout time.Duration
	loadSettings func(context.Context) (aws.Config, error)
	google       *googleSession // nil for an s3 URL

	mutex      sync.Mutex
	region     string
	provider   aws.CredentialsProvider // nil if requests are anonymous
	reloadTime time.Time
}

// requestState is the state of one request across its attempts.
type requestState struct {
	// region and credentials are those of the current attempt.
	region          string
	credentials     aws.Credentials
	failingSince    time.Time
	correctionCount int
}

type (
	requestStateKey struct{}
	noRetriesKey    struct{}
)

// withoutRetries returns a context whose requests are not repeated after a transient error.
func withoutRetries(ctx context.Context) context.Context {
	return context.WithValue(ctx, noRetriesKey{}, true)
}

func getRequestState(ctx context.Context) *requestState {
	if state, isSet := ctx.Value(requestStateKey{}).(*requestState); isSet {
		return state
	}
	return new(requestState)
}

func (p *retryPolicy) configureClient(options *s3.Options) {
	options.RetryMaxAttempts, options.Retryer = 0, retry.NewStandard(func(options *retry.StandardOptions) {
		// The SDK's retry budget would end every request within seconds of throttling.
		options.MaxAttempts, options.RateLimiter = math.MaxInt16, ratelimit.None
		options.Backoff = retry.BackoffDelayerFunc(func(attempt int, _ error) (time.Duration, error) {
			return httpclient.ComputeBackoff(attempt + 2), nil
		})
		options.Retryables = append(options.Retryables, retry.IsErrorRetryableFunc(classifyTransientError))
	})
	options.EndpointResolverV2 = p
	options.APIOptions = append(options.APIOptions, func(stack *middleware.Stack) error {
		if err := stack.Finalize.Insert(middleware.FinalizeMiddlewareFunc("StartRequest", startRequest), "Retry", middleware.Before); err != nil {
			return err
		}
		return stack.Finalize.Insert(middleware.FinalizeMiddlewareFunc("ClassifyAttempt", p.classifyAttempt), "Retry", middleware.After)
	})
}

// classifyTransientError adds to the errors that the SDK repeats: a connection that ends or stalls inside a reply
// that the SDK parses, such as a listing, and the statuses of throttling, of a timeout and of a CDN's failures.
func classifyTransientError(err error) aws.Ternary {
	if errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, httpclient.ErrStalled) {
		return aws.TrueTernary
	}
	if response := getResponse(err); response != nil && isTransientStatus(response.StatusCode) {
		return aws.TrueTernary
	}
	return aws.UnknownTernary
}

func isTransientStatus(statusCode int) bool {
	const firstCDNStatusCode = 520
	return statusCode == http.StatusRequestTimeout || statusCode == http.StatusTooManyRequests || statusCode >= firstCDNStatusCode
}

func startRequest(ctx context.Context, input middleware.FinalizeInput, next middleware.FinalizeHandler) (middleware.FinalizeOutput, middleware.Metadata, error) {
	return next.HandleFinalize(context.WithValue(ctx, requestStateKey{}, new(requestState)), input)
}

// classifiedError overrides the SDK's decision whether to retry.
type classifiedError struct {
	error
	isRetryable bool
}

func (e classifiedError) Unwrap() error        { return e.error }
func (e classifiedError) RetryableError() bool { return e.isRetryable }

func (p *retryPolicy) classifyAttempt(ctx context.Context, input middleware.FinalizeInput, next middleware.FinalizeHandler) (middleware.FinalizeOutput, middleware.Metadata, error) {
	output, metadata, err := next.HandleFinalize(ctx, input)
	if err == nil {
		return output, metadata, nil
	}
	state := getRequestState(ctx)
	if state.failingSince.IsZero() {
		state.failingSince = time.Now()
	}
	// The SDK itself corrects the clock offset for the next attempt.
	if p.correctRegion(state, err) || p.correctCredentials(ctx, state, err) || getErrorCode(err) == "RequestTimeTooSkewed" {
		state.correctionCount++
		err = classifiedError{err, state.correctionCount <= maxCorrections}
	} else if ctx.Value(noRetriesKey{}) != nil || p.isExhausted(state, err) {
		err = classifiedError{err, false}
	}
	return output, metadata, err
}

// isExhausted reports whether a request whose attempt has failed with err may no longer be repeated.
func (p *retryPolicy) isExhausted(state *requestState, err error) bool {
	return isFinalStall(err, p.timeout, p.stallTimeout) || time.Since(state.failingSince) >= p.timeout
}

// isFinalStall reports whether err is a stall, and another one would far exceed retryTimeout.
func isFinalStall(err error, retryTimeout, stallTimeout time.Duration) bool {
	return errors.Is(err, httpclient.ErrStalled) && retryTimeout < stallTimeout
}

// ResolveEndpoint implements s3.EndpointResolverV2 with the present region.
func (p *retryPolicy) ResolveEndpoint(ctx context.Context, parameters s3.EndpointParameters) (smithyendpoints.Endpoint, error) {
	state := getRequestState(ctx)
	p.mutex.Lock()
	state.region = p.region
	p.mutex.Unlock()
	parameters.Region = aws.String(state.region)
	return s3.NewDefaultEndpointResolverV2().ResolveEndpoint(ctx, parameters)
}

// correctRegion adopts the region that a redirect or a refusal names, and reports whether the attempt had another.
func (p *retryPolicy) correctRegion(state *requestState, err error) bool {
	response := getResponse(err)
	if response == nil || response.StatusCode >= http.StatusNotFound {
		return false
	}
	region := response.Header.Get("X-Amz-Bucket-Region")
	return region != state.region && p.adoptRegion(region)
}

// adoptRegion uses region for later attempts, and reports whether it is valid. It becomes part of a host name.
func (p *retryPolicy) adoptRegion(region string) bool {
	if !regionName.MatchString(region) {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.region = region
	return true
}

// Retrieve implements aws.CredentialsProvider. The SDK's provider renews credentials that state their expiry.
func (p *retryPolicy) Retrieve(ctx context.Context) (aws.Credentials, error) {
	p.mutex.Lock()
	provider := p.provider
	p.mutex.Unlock()
	credentials, err := provider.Retrieve(ctx)
	getRequestState(ctx).credentials = credentials
	return credentials, err
}

// correctCredentials loads the credentials again after the server has rejected them, and reports whether they
// have changed. Those in a file state no expiry, and another program may replace them.
func (p *retryPolicy) correctCredentials(ctx context.Context, state *requestState, err error) bool {
	if p.google != nil {
		return p.google.correctCredentials(err)
	}
	rejected := state.credentials
	if !rejected.HasKeys() || !slices.Contains(credentialErrorCodes, getErrorCode(err)) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	differs := func(provider aws.CredentialsProvider) bool {
		current, err := provider.Retrieve(ctx)
		return err == nil && (current.AccessKeyID != rejected.AccessKeyID || current.SecretAccessKey != rejected.SecretAccessKey || current.SessionToken != rejected.SessionToken)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if differs(p.provider) {
		return true
	}
	if time.Since(p.reloadTime) < reloadInterval {
		return false
	}
	p.reloadTime = time.Now()
	settings, loadError := p.loadSettings(ctx)
	if loadError != nil || !differs(settings.Credentials) {
		return false
	}
	p.provider = settings.Credentials
	return true
}
