package rescue_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/grpc"

	"github.com/cascade-kv/cascade"
	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	writers    = 4
	writePause = 10 * time.Millisecond
)

// lab is a cluster of real processes under write load. When the test ends, every
// acknowledged write must be there.
type lab struct {
	*devcluster.Cluster
	t      *testing.T
	client *cascade.Client
	acked  atomic.Int64
}

func newLab(t *testing.T, o devcluster.Options) *lab {
	t.Parallel()
	o.Nodes, o.Shards = cmp.Or(o.Nodes, 4), shards
	return load(t, devclustertest.Start(t, o))
}

func load(t *testing.T, c *devcluster.Cluster) *lab {
	client, err := cascade.Dial(t.Context(), strings.Join(c.Addrs(), ","), cascade.Options{Credentials: c.ClientCredentials()})
	must(t, err)
	l := &lab{Cluster: c, t: t, client: client}
	ctx, stop := context.WithCancel(context.Background())
	var wg sync.WaitGroup
	var written [writers][]string
	for w := range writers {
		wg.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				key := fmt.Sprint(w, "-", i)
				if _, err := client.Put(ctx, key, []byte(key)); err == nil {
					written[w] = append(written[w], key)
					l.acked.Add(1)
				}
				time.Sleep(writePause)
			}
		})
	}
	t.Cleanup(func() {
		defer client.Close()
		stop()
		wg.Wait()
		if !t.Failed() {
			l.checkWrites(slices.Concat(written[:]...))
		}
	})
	l.await("every node to have caught up", func() bool {
		s := l.survey()
		return !slices.ContainsFunc(c.Nodes, func(n *devcluster.Node) bool { return s.Status[n.ID] == nil || !s.Status[n.ID].Store.Intact })
	})
	l.writesGoOn()
	return l
}

func (l *lab) checkWrites(keys []string) {
	for _, key := range keys {
		if item, err := l.client.Get(context.Background(), key); err != nil || string(item.Value) != key {
			l.t.Fatalf("acknowledged key %s holds %q: %v", key, item.Value, err)
		}
	}
	l.t.Logf("all %d acknowledged writes are there", len(keys))
}

func (l *lab) await(what string, holds func() bool) {
	l.t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			l.t.Fatalf("gave up waiting for %s: %+v", what, l.survey().Problems())
		}
	}
}

func (l *lab) writesGoOn() {
	l.t.Helper()
	goal := l.acked.Load() + 10*writers*shards
	l.await("writes", func() bool { return l.acked.Load() >= goal })
}

func (l *lab) survey() *survey.Survey {
	router, err := route.Dial(l.t.Context(), l.Addrs(), route.Options{Credentials: l.Credentials})
	for deadline := time.Now().Add(patience); err != nil && time.Now().Before(deadline); time.Sleep(writePause) {
		router, err = route.Dial(l.t.Context(), l.Addrs(), route.Options{Credentials: l.Credentials})
	}
	must(l.t, err)
	defer router.Close()
	return survey.All(l.t.Context(), router)
}

// healthy requires a warning for each control member that is down, and no other problem.
func (l *lab) healthy(addedAndDown ...string) {
	l.t.Helper()
	var down []string
	for i, member := range l.Controls {
		if !member.Alive() {
			down = append(down, l.ControlAddrs[i])
		}
	}
	down = append(down, addedAndDown...)
	l.await(fmt.Sprint("no problems but the control members ", down), func() bool {
		return slices.EqualFunc(l.survey().Problems(), down, func(p survey.Problem, addr string) bool {
			return p.What == "cannot reach the control member at "+addr
		})
	})
	l.writesGoOn()
}

func (l *lab) primary() *devcluster.Node { return l.Node(l.survey().Config(0).Primary().Node) }

// failOver shows that the store takes swaps.
func (l *lab) failOver(addedAndDown ...string) {
	l.t.Helper()
	l.healthy(addedAndDown...)
	old := l.primary()
	old.Kill()
	l.writesGoOn()
	must(l.t, old.Restart())
	l.healthy(addedAndDown...)
}

// cascade runs a command against the control store.
func (l *lab) cascade(args ...string) (string, error) {
	args = append(args, "--control", strings.Join(l.ControlAddrs, ","))
	if l.Credentials != nil {
		args = append(args, "--credentials", l.Credentials.Dir())
	}
	out, err := exec.CommandContext(l.t.Context(), devclustertest.Binary(l.t), args...).CombinedOutput()
	return string(out), err
}

func (l *lab) succeed(args ...string) {
	l.t.Helper()
	began := time.Now()
	out, err := l.cascade(args...)
	l.t.Logf("cascade %v took %v:\n%s", args, time.Since(began), out)
	must(l.t, err)
}

func (l *lab) refuse(want string, args ...string) {
	l.t.Helper()
	if out, err := l.cascade(args...); err == nil || !strings.Contains(out, want) {
		l.t.Fatalf("cascade %v gave %v, want %q in:\n%s", args, err, want, out)
	}
}

// advised waits until status and a node's log both say what to run.
func (l *lab) advised() {
	l.t.Helper()
	l.await("advice", func() bool {
		inStatus := slices.ContainsFunc(l.survey().Problems(), func(p survey.Problem) bool { return strings.Contains(p.Advice, "recover --control") })
		return inStatus && slices.ContainsFunc(l.Nodes, func(n *devcluster.Node) bool { return strings.Contains(n.LogTail(), "cascade recover") })
	})
}

// rebuild runs recover, and checks that no epoch or generation went back or was lost.
func (l *lab) rebuild(flags ...string) {
	l.t.Helper()
	l.advised()
	before := l.survey()
	l.succeed(append([]string{"recover"}, flags...)...)
	after := l.survey()
	for id := range shard.ID(shards) {
		if was, is := before.Config(id), after.Config(id); is.Epoch < was.Epoch+1000 || is.Generation != 0 || before.Layout.Cluster != after.Layout.Cluster {
			l.t.Fatalf("%+v became %+v", was, is)
		}
	}
}

func (l *lab) wipe(p *devcluster.Process) {
	p.Kill()
	must(l.t, errors.Join(os.RemoveAll(p.Dir), p.Restart()))
}

// backUp returns a function that restores p's folder as it is now: as new files,
// or in place, which keeps their identity.
func (l *lab) backUp(p *devcluster.Process) func(inPlace bool) {
	dir := l.t.TempDir()
	saved := os.DirFS(dir)
	p.Kill()
	must(l.t, errors.Join(os.CopyFS(dir, os.DirFS(p.Dir)), p.Restart()))
	return func(inPlace bool) {
		p.Kill()
		if !inPlace {
			must(l.t, errors.Join(os.RemoveAll(p.Dir), os.CopyFS(p.Dir, saved), p.Restart()))
			return
		}
		must(l.t, fs.WalkDir(saved, ".", func(name string, d fs.DirEntry, err error) error {
			now, _ := os.Stat(filepath.Join(p.Dir, name)) // The feature level turns one file into a link to a folder.
			if err != nil || !d.Type().IsRegular() || now != nil && now.IsDir() || strings.HasSuffix(name, ".tmp") {
				return err
			}
			data, err := fs.ReadFile(saved, name)
			return errors.Join(err, os.WriteFile(filepath.Join(p.Dir, name), data, 0o600))
		}))
		must(l.t, p.Restart())
	}
}

func TestAnEmptiedStoreIsRebuilt(t *testing.T) {
	l := newLab(t, devcluster.Options{})
	l.wipe(l.Controls[0])
	follower := l.Nodes[shard.FullSet]
	must(t, follower.Restart())
	devclustertest.WaitReady(t, l.Cluster)
	l.writesGoOn()
	follower.Kill()
	l.rebuild() // A healthy shard needs nothing of its followers.
	must(t, follower.Restart())
	l.failOver()
}

func TestARestoredStoreTakesNoSwap(t *testing.T) {
	t.Parallel()
	for name, inPlace := range map[string]bool{"copied": false, "in place": true} {
		t.Run(name, func(t *testing.T) {
			l := newLab(t, devcluster.Options{})
			restore := l.backUp(l.Controls[0])
			l.failOver()
			restore(inPlace)
			l.advised()
			l.writesGoOn()
			old, epoch := l.primary(), l.survey().Config(0).Epoch
			old.Kill()
			l.refuse("add --members-stopped", "recover")
			if s := l.survey(); s.Config(0).Epoch != epoch || s.Writable(0) {
				t.Fatalf("epoch %d became %+v without a store", epoch, s.Config(0))
			}
			l.rebuild("--members-stopped")
			l.writesGoOn()
			must(t, old.Restart())
			l.healthy()
		})
	}
}

func TestAPrimaryThatLostASecondaryGoesOnAfterARebuild(t *testing.T) {
	l := newLab(t, devcluster.Options{})
	l.wipe(l.Controls[0])
	l.advised()
	secondary := l.Node(l.survey().Config(0).Secondaries()[0].Node)
	must(t, secondary.Restart())
	l.await("the secondary", func() bool { return l.survey().Status[secondary.ID] != nil })
	l.rebuild()
	l.failOver()
}

func TestTheStoreIsRebuiltAfterEveryNodeRestarts(t *testing.T) {
	l := newLab(t, devcluster.Options{})
	for _, p := range l.Processes() {
		p.Kill()
	}
	l.wipe(l.Controls[0])
	// It joins the id that the emptied store has drawn, and must find its way back.
	l.wipe(l.Nodes[0].Process)
	must(t, errors.Join(l.Nodes[2].Restart(), l.Nodes[3].Restart()))
	l.advised()
	l.refuse("--accept-loss", "recover", "--members-stopped")
	must(t, l.Nodes[1].Restart())
	l.await("every node", func() bool { return l.statusOf(l.Nodes[1]) != nil })
	l.refuse("no nodes but n0 n1 n2 n3, add --no-other-nodes", "recover", "--members-stopped")
	l.rebuild("--no-other-nodes")
	l.failOver()
}

func (l *lab) voters(want int) {
	l.t.Helper()
	l.await("voters", func() bool {
		out, _ := l.cascade("control", "members")
		lines := slices.DeleteFunc(strings.Split(out, "\n"), func(line string) bool { return !strings.HasSuffix(line, "yes") })
		return strings.Count(strings.Join(lines, ""), string(control.Voting)) == want
	})
}

func TestAMemberCatchesUpByItself(t *testing.T) {
	l := newLab(t, devcluster.Options{Controls: 3, Secure: true})
	restore := l.backUp(l.Controls[1])
	l.wipe(l.Controls[0])
	l.await("a promotion", func() bool { return strings.Contains(l.Controls[0].LogTail(), "now votes") })
	restore(false)
	l.await("a promotion", func() bool { return strings.Contains(l.Controls[1].LogTail(), "now votes") })
	l.Controls[2].Kill() // The quorum is now the two that returned.
	l.failOver()
}

func TestAMemberRolledBackInPlaceCatchesUp(t *testing.T) {
	l := newLab(t, devcluster.Options{Controls: 3})
	member := l.Controls[1]
	restore := l.backUp(member)
	l.voters(3)
	l.failOver()
	restore(true)
	// Raft either repairs its log, or stops the process once.
	l.await("three voters", func() bool {
		if !member.Alive() {
			must(t, member.Restart())
		}
		out, _ := l.cascade("control", "members")
		store, err := control.Dial(control.Options{Endpoints: l.ControlAddrs[1:2]})
		must(t, err)
		defer store.Close()
		_, err = store.StoreState(t.Context())
		return err == nil && strings.Count(out, string(control.Voting)) == 3
	})
	l.Controls[2].Kill()
	l.failOver()
}

func TestEmptiedMembersDoNotOutvoteTheLast(t *testing.T) {
	l := newLab(t, devcluster.Options{Controls: 3})
	for _, p := range l.Controls {
		p.Kill()
	}
	l.wipe(l.Controls[0])
	l.wipe(l.Controls[1])
	l.await("a warning", func() bool { return strings.Contains(l.Controls[0].LogTail(), "cascade recover") })
	l.refuse("control store", "control", "members")
	l.wipe(l.Controls[2])
	l.rebuild()
	l.failOver()
}

func (l *lab) spawn(name string, args ...string) *devcluster.Process {
	dir := l.t.TempDir()
	p := &devcluster.Process{Name: name, Dir: filepath.Join(dir, name), Log: filepath.Join(dir, "log")}
	p.Argv = append([]string{devclustertest.Binary(l.t), "control", "--name", name, "--dir", p.Dir}, args...)
	must(l.t, p.Restart())
	l.t.Cleanup(func() {
		if p.Kill(); l.t.Failed() {
			l.t.Logf("the log of %s ends with:\n%s", name, p.LogTail())
		}
	})
	return p
}

func TestMembersAreAddedAndReplaced(t *testing.T) {
	l := newLab(t, devcluster.Options{})
	argv := l.Controls[0].Argv
	first := argv[slices.Index(argv, "--members")+1]
	start := func(name, peer string) *devcluster.Process {
		return l.spawn(name, "--listen", devclustertest.FreeAddr(t), "--peer-listen", peer, "--members", first+","+name+"="+peer)
	}
	l.refuse("last member", "control", "members", "remove", "c0")
	l.refuse("already a member", "control", "members", "add", first)
	b, c, d := devclustertest.FreeAddr(t), devclustertest.FreeAddr(t), devclustertest.FreeAddr(t)
	stranger := start("b", b)
	l.await("a refusal", func() bool { return !stranger.Alive() && strings.Contains(stranger.LogTail(), "members add b=") })
	l.succeed("control", "members", "add", "b="+b)
	l.succeed("control", "members", "add", "c="+c)
	must(t, stranger.Restart())
	lost := start("c", c)
	l.voters(3)
	lost.Kill()
	l.await("a replacement", func() bool {
		_, err := l.cascade("control", "members", "replace", "c", "d="+d)
		return err == nil
	})
	start("d", d)
	l.voters(3)
	listen := stranger.Argv[slices.Index(stranger.Argv, "--listen")+1]
	l.await("every node to know the added member", func() bool {
		return !slices.ContainsFunc(l.Nodes, func(n *devcluster.Node) bool {
			learned, _ := os.ReadFile(filepath.Join(n.Dir, "control-addresses"))
			return !strings.Contains(string(learned), listen)
		})
	})
	stranger.Kill()
	l.failOver(listen)
}

// startEtcd runs an etcd with its default settings.
func startEtcd(t *testing.T, listen string) (stop func()) {
	config := embed.NewConfig()
	config.Dir, config.LogLevel = t.TempDir(), "fatal"
	config.ListenClientUrls, config.ListenPeerUrls = []url.URL{{Scheme: "http", Host: listen}}, []url.URL{{Scheme: "http", Host: devclustertest.FreeAddr(t)}}
	config.AdvertiseClientUrls, config.AdvertisePeerUrls = config.ListenClientUrls, config.ListenPeerUrls
	config.InitialCluster = config.InitialClusterFromName(config.Name)
	rpc := make(chan *grpc.Server, 1)
	config.ServiceRegister = func(s *grpc.Server) { rpc <- s }
	etcd, err := embed.StartEtcd(config)
	must(t, err)
	stop = sync.OnceFunc(func() {
		(<-rpc).Stop() // Close would wait for the nodes' watches to end.
		etcd.Close()
	})
	t.Cleanup(stop)
	return stop
}

func TestAnOutsideEtcdWorksAndIsRebuilt(t *testing.T) {
	t.Parallel()
	c, err := devcluster.Start(t.Context(), devcluster.Options{Binary: devclustertest.Binary(t), Dir: t.TempDir(), Nodes: 4, Shards: shards})
	must(t, err)
	t.Cleanup(c.Stop)
	for _, p := range c.Processes() {
		p.Kill()
		must(t, os.RemoveAll(p.Dir))
	}
	stop := startEtcd(t, c.ControlAddrs[0])
	c.Controls[0].Argv = append(c.Controls[0].Argv, "--etcd", c.ControlAddrs[0])
	for _, p := range c.Processes() {
		must(t, p.Restart())
	}
	must(t, c.Found(t.Context()))
	devclustertest.WaitReady(t, c)
	l := load(t, c)
	l.failOver()
	stop()
	startEtcd(t, c.ControlAddrs[0])
	l.rebuild()
	l.failOver()
}

func TestACopiedNodeDialsNobodyUntilItsStoreAnswers(t *testing.T) {
	l := newLab(t, devcluster.Options{})
	copied := l.Nodes[shard.FullSet]
	restore := l.backUp(copied.Process)
	l.Controls[0].Kill()
	restore(false)
	for range 2 { // The second start no longer sees that the folder is a copy.
		var router *route.Router
		l.await("the node", func() bool {
			router, _ = route.Dial(t.Context(), []string{copied.Addr}, route.Options{})
			return router != nil
		})
		for _, n := range router.Layout().Nodes {
			if n.ID != copied.ID && n.Addr != "" {
				t.Errorf("the copy would dial %s at %s", n.ID, n.Addr)
			}
		}
		if problems := survey.All(t.Context(), router).Problems(); !strings.Contains(fmt.Sprint(problems), "started from a copied folder") {
			t.Errorf("status says %+v", problems)
		}
		router.Close()
		must(t, copied.Restart())
	}
	must(t, l.Controls[0].Restart())
	l.healthy()
}
