package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/auth/authtest"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// hangDisk holds the lock under which etcd writes its file, until the test ends.
func hangDisk(t *testing.T, server *etcdserver.EtcdServer) {
	writes := server.Backend().BatchTx()
	writes.LockOutsideApply()
	t.Cleanup(writes.Unlock)
}

// plainTrio configures three members of an etcd that Cascade does not run.
func plainTrio(t *testing.T) (configs []*embed.Config) {
	for i := range 3 {
		config := plainConfig(t)
		config.Name, config.AdvertisePeerUrls = fmt.Sprint("c", i), config.ListenPeerUrls
		config.TickMs, config.ElectionMs = heartbeatMs, electionMs
		configs = append(configs, config)
	}
	return configs
}

func startPlainTrio(t *testing.T, configs []*embed.Config) (servers []*etcdserver.EtcdServer, addrs []string) {
	var cluster []string
	for _, config := range configs {
		cluster = append(cluster, config.Name+"="+config.AdvertisePeerUrls[0].String())
	}
	for _, config := range configs {
		config.InitialCluster = strings.Join(cluster, ",")
		server, addr := startPlain(t, config)
		servers, addrs = append(servers, server), append(addrs, addr)
	}
	for _, server := range servers { // Closing a member waits until it is ready, which a test's fault could prevent for good.
		<-server.ReadyNotify()
	}
	return servers, addrs
}

func TestAWatchLeavesAMemberWhoseDiskHangs(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*testing.T) ([]*etcdserver.EtcdServer, Options){
		"outside": func(t *testing.T) ([]*etcdserver.EtcdServer, Options) {
			servers, addrs := startPlainTrio(t, plainTrio(t))
			return servers, Options{Endpoints: addrs}
		},
		"embedded": func(t *testing.T) (servers []*etcdserver.EtcdServer, o Options) {
			master, s := authtest.Init(t), planTrio(t)
			s.given = authtest.Load(t, master.Server(auth.Node))
			for i := range s.members {
				s.members[i].Credentials = master.Server(auth.Control)
			}
			s.start(0, 1, 2)
			s.awaitWhole()
			o.Credentials = s.given
			for i, m := range s.members {
				servers, o.Endpoints = append(servers, s.servers[i].Load()), append(o.Endpoints, m.Listen)
			}
			return servers, o
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			servers, o := start(t)
			writer, watcher := dial(t, o), dial(t, o)
			var heard sync.Map // Each word has a key, since a spare copy of a write may land after the next one.
			var via atomic.Int32
			fetch := func(ctx context.Context, op clientv3.Op) (*endpoint, *clientv3.TxnResponse, error) {
				reply, err := watcher.pool.queue(ctx, txn{then: []clientv3.Op{op}})
				e := watcher.pool.current()
				via.Store(int32(slices.Index(watcher.pool.all(), e)))
				return e, reply, err
			}
			background(t, func(ctx context.Context) {
				retry(ctx, func() {
					_ = watcher.follow(ctx, fetch, clientv3.OpGet("k", clientv3.WithPrefix()), &etcdserverpb.WatchCreateRequest{Key: []byte("k"), RangeEnd: []byte("l")}, func(kvs []*mvccpb.KeyValue) error {
						for _, kv := range kvs {
							heard.Store(string(kv.Value), true)
						}
						return nil
					})
				})
			})
			tell := func(value string) {
				eventually(t, func() error { return writer.write(t.Context(), clientv3.OpPut("k"+value, value)) })
				eventually(t, func() error {
					if _, ok := heard.Load(value); !ok {
						return errors.New("the watcher has not heard " + value)
					}
					return nil
				})
			}
			tell("first")
			tell("second")
			hangDisk(t, servers[via.Load()])
			tell("third")
		})
	}
}

func TestASwapOutwaitsSlowDisks(t *testing.T) {
	t.Parallel()
	s := planTrio(t)
	serve(t, s.members[0])
	c := s.dial(0)
	join(t, c, 0, 3)
	watch(t, c)(3)
	from, last := readAll(t, c, 1), lastRestart(t, c)
	writes := s.servers[0].Load().Backend().BatchTx()
	writes.LockOutsideApply()
	time.AfterFunc(2*callTimeout, writes.Unlock)
	if to, err := c.SwapConfigs(t.Context(), last, successors(from, pair...)); err != nil || to[0].Epoch != from[0].Epoch+1 {
		t.Errorf("got %v, %v", to, err)
	}
}

func TestASwapOutlastsALostLeaderBesideAStarvedMember(t *testing.T) {
	t.Parallel()
	const shareOfAFailover = 6 * time.Second
	s := newTrio(t)
	s.awaitWhole()
	leader := 0
	for i := range s.servers {
		if server := s.servers[i].Load(); server.Leader() == server.MemberID() {
			leader = i
		}
	}
	c := s.dial((leader + 1) % len(s.servers))
	join(t, c, 0, 0)
	watch(t, c)(3)
	from, last := readAll(t, c, 1), lastRestart(t, c)
	ctx, cancel := context.WithTimeout(t.Context(), shareOfAFailover)
	var starving sync.WaitGroup
	defer starving.Wait()
	defer cancel()
	writes := s.servers[(leader+1)%len(s.servers)].Load().Backend().BatchTx()
	starving.Go(func() {
		for ctx.Err() == nil {
			writes.LockOutsideApply()
			time.Sleep(2 * callTimeout)
			writes.Unlock()
		}
	})
	s.stop(leader)
	for ctx.Err() == nil {
		if _, err := c.SwapConfigs(ctx, last, successors(from, pair...)); err == nil {
			return
		}
	}
	t.Errorf("no swap was answered in %v", shareOfAFailover)
}

func TestASwapWaitsBehindAnotherWriteToSlowDisks(t *testing.T) {
	t.Parallel()
	s := planTrio(t)
	for i := range s.members {
		s.members[i].estimateEvery = time.Hour // No member asks for the lead, since a swap that meets a new leader rightly fails.
	}
	s.start(0, 1, 2)
	s.awaitWhole()
	c := s.dial(0)
	join(t, c, 0, 0)
	watch(t, c)(3)
	from, last := readAll(t, c, 1), lastRestart(t, c)
	for i := range s.servers {
		writes := s.servers[i].Load().Backend().BatchTx()
		writes.LockOutsideApply()
		time.AfterFunc(3*callTimeout, writes.Unlock)
	}
	if c.write(t.Context(), clientv3.OpPut("k", "")) == nil {
		t.Log("the earlier write was not held up")
	}
	if _, err := c.SwapConfigs(t.Context(), last, successors(from, pair...)); err != nil {
		t.Error(err)
	}
}

// etcd takes its database's lock for two fsyncs, a tenth of a second after the last two. A failover has two swaps, with a read before each.
func TestAFailoverOutlastsSlowDisksOnEveryMember(t *testing.T) {
	t.Parallel()
	const fsync, promised = 3 * time.Second, 10 * time.Second
	bug := knownbug.Sometimes(t, "k48-slow-control-disks", "the store has not answered")
	s := newTrio(t)
	s.awaitWhole()
	c := s.watchAll()
	join(t, c, 0, 0)
	watch(t, c)(3)
	last := lastRestart(t, c)
	ctx, cancel := context.WithTimeout(t.Context(), promised)
	var disks sync.WaitGroup
	defer disks.Wait()
	defer cancel()
	for i := range s.servers {
		writes := s.servers[i].Load().Backend().BatchTx()
		writes.LockOutsideApply()
		disks.Go(func() {
			for ; clock.Sleep(ctx, 2*fsync) == nil; writes.LockOutsideApply() {
				writes.Unlock()
				time.Sleep(100 * time.Millisecond)
			}
			writes.Unlock()
		})
	}
	for range 2 {
		eventually(t, func() error {
			_, err := c.SwapConfigs(t.Context(), last, successors(readAll(t, c, 1), pair...))
			return err
		})
		time.Sleep(hedgeDelay)
	}
	if ctx.Err() != nil {
		bug.Errorf("the store has not answered two swaps in %v", promised)
	}
}
