package s3test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
)

// StartProxy returns s behind a proxy. intercept may answer a request itself, and then returns true; forward passes one to s.
func (s *Server) StartProxy(t testing.TB, intercept func(writer http.ResponseWriter, request *http.Request, forward http.Handler) bool) *Server {
	target, err := url.Parse(s.Endpoint)
	if err != nil {
		t.Fatal(err)
	}
	forward := httputil.NewSingleHostReverseProxy(target) // It keeps the Host header, which is signed.
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !intercept(writer, request, forward) {
			forward.ServeHTTP(writer, request)
		}
	}))
	t.Cleanup(proxy.Close)
	return &Server{Endpoint: proxy.URL}
}

// RefuseIf answers with an error of S3 if isRefused, which it returns. Like some real ones, the message quotes the access key.
func RefuseIf(isRefused bool, writer http.ResponseWriter, statusCode int, errorCode string) bool {
	if isRefused {
		writer.Header().Set("Content-Type", "application/xml")
		writer.WriteHeader(statusCode)
		fmt.Fprintf(writer, "<Error><Code>%s</Code><Message>refused %s</Message></Error>", errorCode, AccessKey)
	}
	return isRefused
}
