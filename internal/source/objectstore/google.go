package objectstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"cloud.google.com/go/compute/metadata"
	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/oauth2"
	"golang.org/x/oauth2/google"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/platform/wait"
)

// The XML API of Google Cloud Storage is S3 with a bearer token, x-goog- headers, and generations
// for conditional writes. The S3 client therefore serves gs:// too. See journal/google-cloud-storage.md.
const (
	googleScheme   = "gs"
	googleEndpoint = "https://storage.googleapis.com"
	googleScope    = "https://www.googleapis.com/auth/devstorage.read_write"
	// userProjectParameter names the project that pays for requests to a requester-pays bucket.
	userProjectParameter = "user_project"
)

// googleSession supplies the credentials and headers of the requests to one bucket. It is safe for concurrent use.
type googleSession struct {
	isAnonymous bool
	userProject string
	// ctx has the HTTP client for token requests, and does not end.
	ctx context.Context

	mutex    wait.Mutex
	tokens   oauth2.TokenSource // nil if the machine has no credentials
	loadTime time.Time          // zero if the credentials must be loaded
}

// newGoogleSession returns the session for the parameters of a gs URL, and the settings of its client. It does no I/O.
func newGoogleSession(ctx context.Context, parameters url.Values) (*googleSession, aws.Config) {
	emulator := os.Getenv("STORAGE_EMULATOR_HOST") // As in Google's libraries, an emulator gets no credentials.
	if emulator != "" && !strings.Contains(emulator, "://") {
		emulator = "http://" + emulator
	}
	tokenClient := &http.Client{Transport: httpclient.NewTransport(), Timeout: setupTimeout, CheckRedirect: httpclient.RequireSameOrigin}
	session := &googleSession{
		isAnonymous: parameters.Has(anonymousParameter) || emulator != "" && !parameters.Has(endpointParameter),
		userProject: parameters.Get(userProjectParameter), ctx: context.WithValue(context.WithoutCancel(ctx), oauth2.HTTPClient, tokenClient),
	}
	endpoint := cmp.Or(emulator, googleEndpoint)
	return session, aws.Config{HTTPClient: newHTTPClient(), Credentials: aws.AnonymousCredentials{}, BaseEndpoint: &endpoint}
}

// loadCredentials looks for Google's application default credentials. It requires the mutex.
func (g *googleSession) loadCredentials() error {
	credentials, err := google.FindDefaultCredentials(g.ctx, googleScope)
	switch {
	case err == nil:
		g.tokens = credentials.TokenSource
	case strings.Contains(err.Error(), "could not find default credentials"): // The library has no value for this error.
		g.tokens = nil
	default:
		return err
	}
	g.loadTime = time.Now()
	return nil
}

// getToken returns the access token, which the library renews before it expires, or "" for an anonymous request.
func (g *googleSession) getToken() (string, error) {
	if g.isAnonymous {
		return "", nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.loadTime.IsZero() || g.tokens == nil && time.Since(g.loadTime) > anonymousLifetime {
		if err := g.loadCredentials(); err != nil {
			return "", fmt.Errorf("load Google's default credentials: %w; %s", err, anonymousHint)
		}
	}
	if g.tokens == nil {
		return "", nil
	}
	token, err := g.tokens.Token()
	if _, isAbsent := errors.AsType[metadata.NotDefinedError](err); isAbsent { // The virtual machine has no service account.
		g.tokens = nil
		return "", nil
	}
	if err != nil {
		g.loadTime = time.Time{} // Another program may replace the file.
		return "", fmt.Errorf("get a token for Google's default credentials: %w; %s", err, anonymousHint)
	}
	return token.AccessToken, nil
}

// correctCredentials makes the next attempt load the credentials again if err has rejected them, and reports whether to repeat it.
func (g *googleSession) correctCredentials(err error) bool {
	if response := getResponse(err); g.isAnonymous || response == nil || response.StatusCode != http.StatusUnauthorized {
		return false
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if time.Since(g.loadTime) >= reloadInterval {
		g.loadTime = time.Time{}
	}
	return true
}

// convertHeader turns the header of an S3 request into Google's, which may not mix the two prefixes.
func (g *googleSession) convertHeader(header http.Header) error {
	for name, values := range header {
		if key, isMetadata := strings.CutPrefix(name, "X-Amz-Meta-"); isMetadata {
			header["X-Goog-Meta-"+key] = values
		}
		if strings.HasPrefix(name, "X-Amz-") {
			delete(header, name)
		}
	}
	if g.userProject != "" {
		header.Set("X-Goog-User-Project", g.userProject)
	}
	token, err := g.getToken()
	if token != "" {
		header.Set("Authorization", "Bearer "+token)
	}
	return err
}

// requireGeneration returns the option of a write that succeeds only on the version current, or on an absent object if that is nil.
func requireGeneration(current *s3.GetObjectOutput) func(*s3.Options) {
	generation := "0"
	if current != nil {
		generation = awsmiddleware.GetRawResponse(current.ResultMetadata).(*smithyhttp.Response).Header.Get("X-Goog-Generation")
	}
	if generation == "" { // An emulator may have none.
		return func(*s3.Options) {}
	}
	return s3.WithAPIOptions(smithyhttp.SetHeaderValue("X-Goog-If-Generation-Match", generation))
}
