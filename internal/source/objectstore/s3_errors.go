package objectstore

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"slices"

	"github.com/aws/smithy-go"
)

const anonymousHint = "if the bucket is public, add " + anonymousParameter + "=true to its URL"

// errorHints holds the usual remedy by error code.
var errorHints = map[string]string{
	"InvalidAccessKeyId": anonymousHint, "SignatureDoesNotMatch": anonymousHint, "InvalidToken": anonymousHint, "ExpiredToken": anonymousHint,
	"AuthenticationRequired": "check Google's default credentials; " + anonymousHint,
	"UserProjectMissing":     "add " + userProjectParameter + "=ID, the project that pays for the requests, to its gs URL",
	"AccessDenied": "check the permissions, s3:ListBucket included, or whether the URL needs " +
		anonymousParameter + "=true or " + requesterPaysParameter + "=true",
}

// ReplyError is an error reply of an S3 server. It omits the reply's message, which may quote the access key.
type ReplyError struct {
	// Response has no body.
	Response *http.Response
	Code     string
	isGoogle bool
}

func (e *ReplyError) Error() string {
	text := fmt.Sprintf("HTTP status %d, S3 error %.80q", e.Response.StatusCode, e.Code)
	hint := errorHints[e.Code]
	if e.isGoogle && e.Code == "AccessDenied" {
		hint = "check Google's default credentials and their permissions, storage.objects.list included"
	}
	if hint != "" {
		text += "; " + hint
	}
	return text
}

// Is makes the reply for an absent object match fs.ErrNotExist.
func (e *ReplyError) Is(target error) bool { return target == fs.ErrNotExist && e.Code == "NoSuchKey" }

// IsListingRefused reports whether an error of List means that the caller may not list, or that the server has no listings.
func IsListingRefused(err error) bool {
	if reply, isReply := errors.AsType[*ReplyError](err); isReply && !slices.Contains(credentialErrorCodes, reply.Code) {
		return slices.Contains([]int{http.StatusMovedPermanently, http.StatusForbidden, http.StatusNotFound, http.StatusMethodNotAllowed, http.StatusNotImplemented}, reply.Response.StatusCode)
	}
	return errors.Is(err, fs.ErrPermission)
}

// getErrorCode returns the error code of the server's reply, or "".
func getErrorCode(err error) string {
	if reply, isReply := errors.AsType[smithy.APIError](err); isReply {
		return reply.ErrorCode()
	}
	return ""
}

// contentErrors are what callers take for a statement about an object: that it ends, is absent, or may not be listed.
var contentErrors = []error{io.EOF, io.ErrUnexpectedEOF, fs.ErrNotExist, fs.ErrPermission}

// describeReply replaces an error of the SDK that has an error reply with a *ReplyError. Any other failure, such as
// a lost connection or an absent certificate bundle, says nothing about an object, so it matches none of contentErrors.
func (s *S3) describeReply(err error) error {
	if response, code := getResponse(err), getErrorCode(err); response != nil && (code != "" || response.StatusCode >= http.StatusMultipleChoices) {
		return &ReplyError{Response: response.Response, Code: code, isGoogle: s.isGoogle}
	}
	if slices.ContainsFunc(contentErrors, func(target error) bool { return errors.Is(err, target) }) {
		return errors.New(err.Error())
	}
	return err
}

func (s *S3) describeError(operation, key string, err error) error {
	return fmt.Errorf("%s %s in %s: %w", operation, key, s, s.describeReply(err))
}
