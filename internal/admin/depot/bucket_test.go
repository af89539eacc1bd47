package depot_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cascade-kv/cascade/internal/admin/depot"
	"github.com/cascade-kv/cascade/internal/admin/depot/depottest"
)

const (
	secret = "a secret of over twenty characters"
	// inParts is more than one request of an upload holds.
	inParts = 17 << 20
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func noise(n int) []byte {
	data := make([]byte, n)
	rand.Read(data)
	return data
}

// wantFile reads it once.
func wantFile(t *testing.T, s depot.Store, name string, want []byte) {
	t.Helper()
	file, err := s.Open(t.Context(), name)
	must(t, err)
	defer file.Close()
	if got, err := io.ReadAll(file); err != nil || !bytes.Equal(got, want) {
		t.Fatalf("%s is not what was written: it has %d of %d bytes, and %v", name, len(got), len(want), err)
	}
}

func TestNoBucketLetsAFileBeCreatedTwice(t *testing.T) {
	t.Parallel()
	for _, conditions := range []depottest.Conditions{depottest.Obeys, depottest.Ignores, depottest.Refuses} {
		s, err := depot.Unlock(t.Context(), depottest.Start(t, conditions).Bucket(t, "p"), secret, depot.ToWrite)
		must(t, err)
		must(t, s.Create(t.Context(), "a", []byte("first")))
		if err := s.Create(t.Context(), "a", []byte("second")); !errors.Is(err, fs.ErrExist) {
			t.Errorf("in a bucket that %s, a second creation gave %v", conditions, err)
		}
		wantFile(t, s, "a", []byte("first"))
	}
}

// lockedServer refuses the writes and deletes that a rule forbids. It may lose the answer to each file's first write.
func lockedServer(t *testing.T, forbids func(exists, onlyNew bool) bool, losesAnswers bool) *depottest.Server {
	server, written := depottest.Start(t, depottest.Obeys), new(sync.Map)
	server.Handle(func(r depottest.Request) depottest.Answer {
		if r.Method != http.MethodPut && r.Method != http.MethodDelete {
			return server.Do(r)
		}
		_, exists := written.LoadOrStore(r.Key, true)
		if forbids(exists, r.Header.Get("If-None-Match") != "") {
			return depottest.Refusal(http.StatusForbidden, "RetentionPolicyNotMet")
		}
		answer := server.Do(r)
		if losesAnswers && !exists {
			return depottest.Answer{}
		}
		return answer
	})
	return server
}

// The repeat then meets the ban, where another bucket would say that the file exists.
func TestALostAnswerIsNoRefusalInABucketThatForbidsOverwriting(t *testing.T) {
	t.Parallel()
	s := lockedServer(t, func(exists, _ bool) bool { return exists }, true).Bucket(t, "p")
	if err := s.Create(t.Context(), "a", []byte("first")); !errors.Is(err, fs.ErrExist) {
		t.Errorf("the creation gave %v", err)
	}
	wantFile(t, s, "a", []byte("first"))
}

func TestABucketThatForbidsOverwritingTakesNewFiles(t *testing.T) {
	t.Parallel()
	for rule, forbids := range map[string]func(exists, onlyNew bool) bool{
		"a retention that follows the conditions":  func(exists, onlyNew bool) bool { return exists && !onlyNew },
		"a retention that precedes the conditions": func(exists, _ bool) bool { return exists },
		"a policy that demands the condition":      func(_, onlyNew bool) bool { return !onlyNew },
	} {
		server := lockedServer(t, forbids, false)
		s, err := depot.Unlock(t.Context(), server.Bucket(t, "p"), secret, depot.ToWrite)
		if err != nil {
			t.Fatalf("under %s: %v", rule, err)
		}
		must(t, s.Create(t.Context(), "a", []byte("first")))
		if err := s.Create(t.Context(), "a", []byte("second")); !errors.Is(err, fs.ErrExist) {
			t.Errorf("under %s, a second creation gave %v", rule, err)
		}
		wantFile(t, s, "a", []byte("first"))
	}
}

func TestAnUploadInPartsKeepsItsCondition(t *testing.T) {
	t.Parallel()
	s, data := depottest.Start(t, depottest.Obeys).Bucket(t, "p"), noise(inParts)
	must(t, s.Create(t.Context(), "a", data))
	if err := s.Create(t.Context(), "a", noise(inParts)); !errors.Is(err, fs.ErrExist) {
		t.Errorf("a second creation gave %v", err)
	}
	wantFile(t, s, "a", data)
}

func TestPassingFailuresAreWaitedOut(t *testing.T) {
	t.Parallel()
	for code, failure := range map[string]struct{ status, times int }{
		"ConditionalRequestConflict": {http.StatusConflict, 1}, "SlowDown": {http.StatusServiceUnavailable, 12}, "InvalidAccessKeyId": {http.StatusForbidden, 1},
	} {
		server, tries := depottest.Start(t, depottest.Obeys), new(atomic.Int32)
		server.Handle(func(r depottest.Request) depottest.Answer {
			if r.Key == "p/a" && int(tries.Add(1)) <= failure.times {
				return depottest.Refusal(failure.status, code)
			}
			return server.Do(r)
		})
		if err := server.Bucket(t, "p").Create(t.Context(), "a", []byte("x")); err != nil {
			t.Errorf("after %s: %v", code, err)
		}
	}
}

func TestABrokenDownloadGoesOn(t *testing.T) {
	t.Parallel()
	server, data := depottest.Start(t, depottest.Obeys), noise(300_000)
	s, err := depot.Unlock(t.Context(), server.Bucket(t, "p"), secret, depot.ToWrite)
	must(t, err)
	must(t, s.Create(t.Context(), "a", data))
	server.Handle(func(r depottest.Request) depottest.Answer {
		a := server.Do(r)
		a.Unsent = max(0, len(a.Body)-70_000)
		return a
	})
	wantFile(t, s, "a", data)
}

func TestARequestThatStallsMidwayIsRepeated(t *testing.T) {
	t.Parallel()
	var uploads, downloads atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Last-Modified", "Fri, 08 Jan 2027 14:30:00 GMT")
		switch {
		case r.Method == http.MethodPut && strings.HasSuffix(r.URL.Path, "/up") && uploads.Add(1) == 1:
			<-t.Context().Done()
		case strings.HasSuffix(r.URL.Path, "/down"):
			_, _ = io.WriteString(w, "first half, ")
			if _ = http.NewResponseController(w).Flush(); downloads.Add(1) == 1 {
				<-t.Context().Done()
			}
			_, _ = io.WriteString(w, "second half")
		case r.Method == http.MethodDelete:
			w.WriteHeader(http.StatusNoContent)
		default:
			_, _ = io.Copy(io.Discard, r.Body)
		}
	}))
	t.Cleanup(server.Close)
	s := depottest.BucketAt(t, server.URL, "p")
	must(t, depot.WriteFile(t.Context(), s, "up", make([]byte, 14<<20))) // More than sockets hold.
	wantFile(t, s, "down", []byte("first half, second half"))
}

func TestAListingSeesFilesUnderAnyFormOfTheirPrefix(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{".", "./", "a/..", "a//b/."} {
		s := depottest.Start(t, depottest.Obeys).Bucket(t, prefix)
		must(t, s.Create(t.Context(), "file", []byte("x")))
		if names, err := depot.Contents(t.Context(), s); err != nil || !slices.Equal(names, []string{"file"}) {
			t.Errorf("%q holds %q: %v", prefix, names, err)
		}
	}
}

func TestAKeyThatLandsLateLocksNobodyOut(t *testing.T) {
	t.Parallel()
	server, held := depottest.Start(t, depottest.Ignores), make(chan depottest.Request, 1)
	server.Handle(func(r depottest.Request) depottest.Answer {
		if r.Method != http.MethodPut || r.Key != "p/key.age" {
			return server.Do(r)
		}
		server.Handle(server.Do)
		held <- r
		return depottest.Refusal(http.StatusForbidden, "AccessDenied")
	})
	_, _ = depot.Unlock(t.Context(), server.Bucket(t, "p"), secret, depot.ToWrite)
	s, err := depot.Unlock(t.Context(), server.Bucket(t, "p"), secret, depot.ToWrite)
	must(t, err)
	must(t, s.Create(t.Context(), "a", []byte("private")))
	server.Do(<-held)
	s, err = depot.Unlock(t.Context(), server.Bucket(t, "p"), secret, depot.ToRead)
	must(t, err)
	wantFile(t, s, "a", []byte("private"))
}

func TestAFolderThatFailsGivesNoDraft(t *testing.T) {
	file := filepath.Join(t.TempDir(), "file")
	must(t, os.WriteFile(file, nil, 0o600))
	if draft, err := depot.Folder(file).Begin(t.Context(), "a/b"); err == nil || draft != nil {
		t.Errorf("got %v and %v", draft, err)
	}
}
