package mirror

import (
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"strings"

	"ledgersync/internal/platform/httpclient"
	"ledgersync/internal/source/objectstore"
	"ledgersync/internal/wire/protocol"
)

// location is a parsed mirror URL. It is immutable.
type location struct {
	name      string   // the URL without credentials
	address   string   // set for an HTTP mirror; name with the actual path
	directory string   // set for a local mirror
	base      *url.URL // set for an HTTP or S3 mirror; without user information
	user      *url.Userinfo
	bucket    *objectstore.S3 // set for an S3 mirror
}

// NormalizeURL validates a mirror URL or path and returns the name under which
// the mirror appears in statistics and errors: an absolute URL without user
// information, query or trailing slash, and with its HTTP path hidden. A name is its own name.
// The error contains no credentials.
func NormalizeURL(text string) (string, error) {
	location, err := parseLocation(text)
	if err != nil {
		return "", err
	}
	return location.name, nil
}

// IsName reports whether text only identifies a mirror: it is a result of NormalizeURL, or that with the actual path, apart from trailing slashes.
func IsName(text string) bool {
	location, err := parseLocation(text)
	text = strings.TrimRight(text, "/")
	return err == nil && (strings.EqualFold(text, strings.TrimRight(location.name, "/")) || strings.EqualFold(text, location.address))
}

// IsCapChange reports whether config is only a mirror's name with caps, so that a known mirror keeps its credentials.
func IsCapChange(config protocol.MirrorConfig) bool {
	hasRequestCap := config.MaxConcurrency != 0 || config.MaxClusterConcurrency != 0
	return IsName(config.URL) && (hasRequestCap || config.MaxMbitPerSecond != 0 || config.MaxBucketMiB != 0)
}

func parseLocation(text string) (*location, error) {
	text = strings.TrimSpace(text)
	parse := parseURL
	if !strings.Contains(text, "://") {
		parse = parseDirectory
	}
	location, err := parse(text)
	if err != nil {
		return nil, fmt.Errorf("mirror URL %.200q: %w", httpclient.RedactInvalidURL(text), err)
	}
	return location, nil
}

func parseDirectory(path string) (*location, error) {
	firstElement, _, _ := strings.Cut(path, "/")
	if path == "" || strings.Contains(firstElement, ":") {
		return nil, errors.New("expected a directory path or a URL that starts with http://, https://, s3://, gs:// or file://")
	}
	directory, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	return &location{name: (&url.URL{Scheme: "file", Path: filepath.ToSlash(directory)}).String(), directory: directory}, nil
}

func parseURL(text string) (*location, error) {
	if objectstore.IsBucketURL(text) {
		bucket, err := objectstore.OpenS3(text)
		if err != nil {
			return nil, err
		}
		return &location{name: bucket.String(), base: &url.URL{}, bucket: bucket}, nil
	}
	parsed, err := url.Parse(text)
	if err != nil { // The parser's message quotes the input.
		return nil, errors.New("invalid host, port or escape sequence; percent-encode special characters in credentials")
	}
	switch {
	case parsed.Scheme == "file" && (parsed.Host == "" || parsed.Host == "localhost"):
		return parseDirectory(parsed.Path)
	case parsed.Scheme == "file":
		return nil, errors.New("a file URL needs an absolute path, as in file:///srv/archive")
	case parsed.Scheme != "http" && parsed.Scheme != "https":
		return nil, errors.New("the scheme is not http, https, s3, gs or file")
	case parsed.Hostname() == "":
		return nil, errors.New("the host is empty")
	case strings.Contains(parsed.EscapedPath()+parsed.RawQuery+parsed.Fragment, "@"):
		// An unescaped delimiter in a password would otherwise turn it into a visible path.
		return nil, errors.New("'@' follows the host; percent-encode special characters in credentials and paths")
	}
	user := parsed.User
	parsed.User, parsed.Fragment = nil, ""
	parsed.Path, parsed.RawPath = strings.TrimRight(parsed.Path, "/"), strings.TrimRight(parsed.RawPath, "/")
	return &location{name: httpclient.GetDisplayURL(parsed), address: httpclient.GetOrigin(parsed) + parsed.EscapedPath(), base: parsed, user: user}, nil
}

// describeError returns the text of err without the credentials of l.
func (l *location) describeError(err error) string {
	text := err.Error()
	if l.base != nil {
		for _, secret := range []string{l.base.RawQuery, l.base.EscapedPath() + "/"} { // A reply with the status 200 may quote the request.
			if len(secret) > 1 {
				text = strings.ReplaceAll(text, secret, httpclient.HiddenKeyPrefix)
			}
		}
	}
	return sanitizeReason(text)
}
