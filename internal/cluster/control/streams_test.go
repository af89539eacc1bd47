package control

import (
	"context"
	"io"
	"net"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

// stallingRelay passes connections on to an address. After stall, those that it has stay open
// and silent, as they do until TCP next retransmits after a cut.
func stallingRelay(t *testing.T, to string) (addr string, stall func()) {
	l, stalled := listen(t), new(atomic.Pointer[atomic.Bool])
	stalled.Store(new(atomic.Bool))
	go func() {
		for front, err := l.Accept(); err == nil; front, err = l.Accept() {
			context.AfterFunc(t.Context(), func() { _ = front.Close() })
			back, err := net.Dial("tcp", to)
			if err != nil {
				_ = front.Close()
				continue
			}
			muted := stalled.Load()
			go func() { _, _ = io.Copy(mutedConn{back, muted}, front); _ = back.Close() }()
			go func() { _, _ = io.Copy(mutedConn{front, muted}, back) }()
		}
	}()
	return l.Addr().String(), func() { stalled.Swap(new(atomic.Bool)).Store(true) }
}

func TestAMemberOfAnOutsideEtcdIsOfUseSoonAfterACut(t *testing.T) {
	t.Parallel()
	bug := knownbug.Sometimes(t, "k42-outside-etcd-after-a-cut", "the member takes no write")
	configs := plainTrio(t)
	relay, stall := stallingRelay(t, configs[0].ListenPeerUrls[0].Host)
	configs[0].AdvertisePeerUrls = []url.URL{{Scheme: "http", Host: relay}}
	servers, _ := startPlainTrio(t, configs)
	write := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), callTimeout)
		defer cancel()
		_, err := servers[0].Put(ctx, &etcdserverpb.PutRequest{Key: []byte("k")})
		return err
	}
	eventually(t, write)
	stall()
	for deadline := time.Now().Add(2 * rafthttp.ConnReadTimeout); write() != nil; time.Sleep(minRetry) {
		if time.Now().After(deadline) {
			bug.Fatal("the member takes no write, although new connections to it work")
		}
	}
}
