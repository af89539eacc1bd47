package control

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"testing"

	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
)

func TestASnapshotIsRefusedOnlyOnceItHasArrived(t *testing.T) {
	t.Parallel()
	port := readingSnapshotsWhole(http.NotFoundHandler())
	snapshot, answer := bytes.NewReader(make([]byte, 1<<20)), httptest.NewRecorder()
	port.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodPost, rafthttp.RaftSnapshotPrefix, snapshot))
	if answer.Code != http.StatusNotFound || snapshot.Len() != 0 {
		t.Errorf("the answer is %d, with %d bytes unread", answer.Code, snapshot.Len())
	}
}
