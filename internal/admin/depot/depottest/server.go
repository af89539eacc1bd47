// Package depottest has an S3 server in memory, whose requests a test can disturb.
package depottest

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/admin/depot"
)

// Conditions says what a server does with a conditional write.
type Conditions string

// Real servers do each of these.
const (
	Obeys   Conditions = "obeys conditions"
	Ignores Conditions = "ignores conditions"
	Refuses Conditions = "refuses conditions"
)

// Request is one that has been read to its end.
type Request struct {
	*http.Request
	Key  string // Empty for a listing.
	Data []byte
}

// Answer is what the client gets. The zero value hangs up.
type Answer struct {
	Status int
	Header http.Header
	Body   []byte
	Unsent int // The bytes at the end of Body before which the connection breaks.
}

// Refusal returns an error of S3.
func Refusal(status int, code string) Answer {
	return Answer{Status: status, Body: []byte("<Error><Code>" + code + "</Code><Message>" + code + "</Message></Error>")}
}

// Server has one bucket, on loopback.
type Server struct {
	conditions Conditions
	url        string
	handle     atomic.Pointer[func(Request) Answer]

	mu      sync.Mutex
	files   map[string][]byte
	uploads map[string]*upload
	removed map[string][]string // The ids of the versions that are left of each removed file. Nil without versioning.
}

// Start returns a server that ends with the test.
func Start(t testing.TB, conditions Conditions) *Server {
	s := &Server{conditions: conditions, files: map[string][]byte{}, uploads: map[string]*upload{}}
	s.Handle(s.Do)
	server := httptest.NewServer(http.HandlerFunc(s.serve))
	t.Cleanup(server.Close)
	s.url = server.URL
	return s
}

// Handle puts a function in the place of Do, which it may call at any time.
func (s *Server) Handle(handle func(Request) Answer) { s.handle.Store(&handle) }

// Bucket returns a new client for a prefix. It soon takes a request for stalled.
func (s *Server) Bucket(t testing.TB, prefix string) depot.Store {
	return BucketAt(t, s.url, prefix)
}

// ImpatientBucket is Bucket with a client that repeats a failed call for only a second.
func (s *Server) ImpatientBucket(t testing.TB, prefix string) depot.Store {
	return newBucket(t, s.url, prefix, time.Second, keyInVariables())
}

// BucketWithKeyIn is ImpatientBucket with the access key in a file.
func (s *Server) BucketWithKeyIn(t testing.TB, prefix, file string) depot.Store {
	return newBucket(t, s.url, prefix, time.Second, map[string]string{"AWS_SHARED_CREDENTIALS_FILE": file})
}

func keyInVariables() map[string]string {
	return map[string]string{"AWS_ACCESS_KEY_ID": "tester", "AWS_SECRET_ACCESS_KEY": "secret"}
}

// BucketAt is Bucket for any server.
func BucketAt(t testing.TB, url, prefix string) depot.Store {
	return newBucket(t, url, prefix, time.Minute, keyInVariables())
}

func newBucket(t testing.TB, url, prefix string, patience time.Duration, env map[string]string) depot.Store {
	env["AWS_ENDPOINT_URL"], env["AWS_REGION"] = url, "us-east-1"
	store, err := depot.NewBucket("bucket/"+prefix, depot.BucketOptions{
		Getenv: func(name string) string { return env[name] }, MaxStall: 2 * time.Second, Patience: patience,
	})
	if err != nil {
		t.Fatal(err)
	}
	return store
}

// readBody decodes a request as it comes, into one buffer. A client takes any work after its last byte for a stall.
func readBody(r *http.Request) ([]byte, error) {
	var body io.Reader = r.Body
	if strings.HasPrefix(r.Header.Get("X-Amz-Content-Sha256"), "STREAMING") {
		body = httputil.NewChunkedReader(body)
	}
	data := bytes.NewBuffer(make([]byte, 0, r.ContentLength+bytes.MinRead))
	if _, err := data.ReadFrom(body); err != nil {
		return nil, err
	}
	_, err := io.Copy(io.Discard, r.Body) // Only then does the server notice a client that leaves.
	return data.Bytes(), err
}

func (s *Server) serve(w http.ResponseWriter, r *http.Request) {
	data, err := readBody(r)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	a := (*s.handle.Load())(Request{r, strings.TrimPrefix(r.URL.Path, "/bucket/"), data})
	if a.Status == 0 {
		panic(http.ErrAbortHandler)
	}
	for name := range a.Header {
		w.Header().Set(name, a.Header.Get(name))
	}
	w.Header().Set("Content-Length", strconv.Itoa(len(a.Body)))
	w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
	w.WriteHeader(a.Status)
	_, _ = w.Write(a.Body[:len(a.Body)-a.Unsent]) // The client may have left.
}
