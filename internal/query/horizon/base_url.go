package horizon

import (
	"cmp"
	"net/http"
	"regexp"
	"strings"
)

// PathPrefix is where a node serves the API.
const PathPrefix = "/horizon"

// BaseURL is the start of each link: the URL by which the client reached the API. It has no character that JSON or a URI template escapes.
type BaseURL string

var (
	hostPattern = regexp.MustCompile(`^([A-Za-z0-9._~-]{1,253}|\[[0-9A-Fa-f:.]{2,45}\])(:[0-9]{1,5})?$`)
	pathPattern = regexp.MustCompile(`^(/[A-Za-z0-9._~%:@=+,-]+){0,16}$`)
)

const maxPathPrefixBytes = 256

// GetBaseURL follows the headers of a proxy. It ignores one that has no valid value. They affect only the links of the sender's own reply.
func GetBaseURL(request *http.Request) BaseURL {
	scheme := "http"
	forwardedScheme := strings.ToLower(getForwarded(request, "proto", "X-Forwarded-Proto"))
	if forwardedScheme == "https" || (request.TLS != nil && forwardedScheme != "http") {
		scheme = "https"
	}
	for _, host := range []string{getForwarded(request, "host", "X-Forwarded-Host"), request.Host} {
		if hostPattern.MatchString(host) {
			return BaseURL(scheme + "://" + host + getPathPrefix(request))
		}
	}
	return BaseURL(getPathPrefix(request))
}

func getFirstElement(request *http.Request, header string) string {
	first, _, _ := strings.Cut(request.Header.Get(header), ",")
	return strings.TrimSpace(first)
}

// getForwarded returns what the proxy nearest to the client wrote in header, or else in the parameter name of Forwarded (RFC 7239).
func getForwarded(request *http.Request, name, header string) string {
	var standard string
	for pair := range strings.SplitSeq(getFirstElement(request, "Forwarded"), ";") {
		if key, value, _ := strings.Cut(strings.TrimSpace(pair), "="); strings.EqualFold(key, name) {
			standard = strings.Trim(value, `"`)
		}
	}
	return cmp.Or(getFirstElement(request, header), standard)
}

// getPathPrefix takes X-Forwarded-Uri as the client's own path, and X-Forwarded-Prefix as a part that the proxy removed.
func getPathPrefix(request *http.Request) string {
	prefix := strings.TrimSuffix(getFirstElement(request, "X-Forwarded-Prefix"), "/") + PathPrefix
	if original, _, _ := strings.Cut(request.Header.Get("X-Forwarded-Uri"), "?"); original != "" {
		route := strings.TrimSuffix(GetRoutePath(request), "/")
		if before, isSameRoute := strings.CutSuffix(strings.TrimSuffix(original, "/"), route); isSameRoute {
			prefix = before
		}
	}
	if len(prefix) > maxPathPrefixBytes || !pathPattern.MatchString(prefix) {
		return PathPrefix
	}
	return prefix
}

// GetRoutePath returns the escaped path of request below PathPrefix.
func GetRoutePath(request *http.Request) string {
	return strings.TrimPrefix(request.URL.EscapedPath(), PathPrefix)
}

// HasPathPrefix reports whether request is for this API.
func HasPathPrefix(request *http.Request) bool {
	return request.URL.Path == PathPrefix || strings.HasPrefix(request.URL.Path, PathPrefix+"/")
}
