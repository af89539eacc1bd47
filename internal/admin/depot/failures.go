package depot

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// ErrCredentials marks a refusal that will last as long as the process, whose credentials are in its environment.
var ErrCredentials = errors.New("start the command again with valid credentials")

// quickTries are those of the S3 client for each request. They save a large upload from starting over.
const quickTries = 3

var (
	expiredCodes = []string{"ExpiredToken", "ExpiredTokenException", "TokenRefreshRequired"}
	// A server that is starting may also give these.
	strangerCodes = []string{"InvalidAccessKeyId", "InvalidToken", "SignatureDoesNotMatch"}
)

// refusesKey reports an answer which is about the access key, and not about its rights.
func refusesKey(code string) bool {
	return slices.Contains(expiredCodes, code) || slices.Contains(strangerCodes, code)
}

// persist repeats a call while its failure may pass, and gives the error the shape that a folder's has.
func (b *bucket) persist(ctx context.Context, op, name string, call func() error) error {
	err := call()
	for began := time.Now(); err != nil && time.Since(began) < b.patienceWith(err) && clock.Sleep(ctx, retryPause) == nil; {
		if next := call(); next == nil || ctx.Err() == nil {
			err = next
		}
	}
	if err == nil {
		return nil
	}
	switch code := minio.ToErrorResponse(err).Code; {
	case code == minio.NoSuchKey:
		err = fs.ErrNotExist
	case code == minio.PreconditionFailed:
		err = fs.ErrExist
	case refusesKey(code) && b.accessKey.inFile:
		err = fmt.Errorf("%w (%s); put a valid key in AWS_SHARED_CREDENTIALS_FILE", err, code)
	case refusesKey(code):
		err = fmt.Errorf("%w (%s); %w", err, code, ErrCredentials)
	case ctx.Err() != nil && !errors.Is(err, ctx.Err()):
		err = fmt.Errorf("%w, after: %w", ctx.Err(), err)
	}
	return &fs.PathError{Op: op, Path: Path(b, name), Err: err}
}

func (b *bucket) patienceWith(err error) time.Duration {
	answer := minio.ToErrorResponse(err)
	switch status := answer.StatusCode; {
	case errors.Is(err, errReplaced) || status == http.StatusNotImplemented:
		return 0
	case !b.transport.answered.Load():
		return min(b.patience, firstPatience)
	case status < http.StatusMultipleChoices, status >= http.StatusInternalServerError, // The first has no answer, or one that went wrong midway.
		status == http.StatusRequestTimeout, status == http.StatusConflict, status == http.StatusTooManyRequests,
		slices.Contains([]string{"RequestTimeout", "BadDigest", "IncompleteBody", "XAmzContentSHA256Mismatch", minio.NoSuchUpload}, answer.Code),
		refusesKey(answer.Code) && b.accessKey.inFile && b.transport.accepted.Load(),
		slices.Contains(strangerCodes, answer.Code) && b.transport.accepted.Load():
		return b.patience
	}
	return 0
}
