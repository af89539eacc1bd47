package rescue_test

import (
	"bytes"
	"io"
	"net"
	"slices"
	"sync"
	"testing"

	"github.com/cascade-kv/cascade/internal/cluster/control"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Rule S20 on real processes.

func (l *lab) dialStore() *control.Client {
	store, err := control.Dial(control.Options{Endpoints: l.ControlAddrs, Cluster: l.survey().Layout.Cluster})
	must(l.t, err)
	l.t.Cleanup(store.Close)
	return store
}

func (l *lab) stored(store *control.Client) (stored shard.Stored) {
	l.await("the store", func() bool {
		all, err := store.ReadStored(l.t.Context(), []shard.ID{0})
		if err == nil {
			stored = all[0]
		}
		return err == nil
	})
	return stored
}

// swapUnheard stores a swap of shard 0 that keeps its members, as if its primary had got no answer.
func (l *lab) swapUnheard(store *control.Client) shard.Config {
	from := l.stored(store).Config
	lists, err := store.ReadWitnesses(l.t.Context(), []shard.ID{0})
	must(l.t, err)
	swap := shard.Swap{From: from, Next: from.Next(from.Members), Witnesses: lists[0].Nodes, Tentative: true, FromWitnesses: &lists[0]}
	_, err = store.SwapConfigs(l.t.Context(), control.NoRestart, []shard.Swap{swap})
	must(l.t, err)
	return swap.Next
}

func (l *lab) cutAllPower() {
	devcluster.PauseTogether(slices.DeleteFunc(l.Processes(), func(p *devcluster.Process) bool { return !p.Alive() })...)
	for _, p := range l.Processes() {
		must(l.t, p.CutPower())
	}
}

// The old primary stays away, so only the new config lets the shard go on.
func TestAPrimaryRevealsItsConfigAfterALossOfAllPower(t *testing.T) {
	l := newLab(t, devcluster.Options{Nodes: 10, SyncSets: 1})
	store, old := l.dialStore(), l.primary()
	old.Kill()
	l.await("a failover", func() bool {
		s := l.survey()
		for id := range shard.ID(shards) {
			if _, listed := s.Config(id).Listed(old.ID); listed || !s.Writable(id) {
				return false
			}
		}
		return true
	})
	l.cutAllPower()
	must(t, l.Controls[0].Restart())
	t.Log("the store hides the config:", l.stored(store).Hides()) // It does, unless a second has passed since the swap.
	for _, n := range l.Nodes {
		if n != old {
			must(t, n.Restart())
		}
	}
	l.writesGoOn()
}

// Only a follower has read the config, and its knowledge keeps the members from a swap of the replaced one.
func TestTheNodesRevealAConfigThatItsPrimaryHasMissed(t *testing.T) {
	l := newLab(t, devcluster.Options{SyncSets: 1})
	store, follower := l.dialStore(), l.follower()
	devcluster.PauseTogether(l.others(follower)...)
	next := l.swapUnheard(store)
	l.await("the follower to read it", func() bool {
		status := l.statusOf(follower)
		return status != nil && status.Copies[0].Config.Epoch == next.Epoch
	})
	for _, p := range l.others(follower) {
		must(t, p.CutPower())
	}
	must(t, l.Controls[0].Restart())
	if !l.stored(store).Hides() {
		t.Fatal("the store hides nothing")
	}
	for _, p := range l.others(follower) {
		must(t, p.Restart())
	}
	l.await("the next swap", func() bool { return l.stored(store).Config.Epoch > next.Epoch })
	l.healthy()
}

func (l *lab) follower() *devcluster.Node {
	members := shard.Nodes(l.survey().Config(0).Members)
	return l.Nodes[slices.IndexFunc(l.Nodes, func(n *devcluster.Node) bool { return !slices.Contains(members, n.ID) })]
}

func (l *lab) others(but *devcluster.Node) (processes []*devcluster.Process) {
	for _, n := range l.Nodes {
		if n != but {
			processes = append(processes, n.Process)
		}
	}
	return processes
}

// While the answer that shows a hidden config is on its way to a follower, that config is revealed and replaced.
func TestALateAnswerWithAHiddenConfigAccusesNoStore(t *testing.T) {
	l := newLab(t, devcluster.Options{Nodes: 5, SyncSets: 1})
	store, follower, link := l.dialStore(), l.follower(), newSlowLink(t, l.ControlAddrs[0])
	follower.Argv[slices.Index(follower.Argv, "--control")+1] = link.addr
	must(t, follower.Restart())
	l.healthy()

	hidden := l.swapUnheard(store)
	must(t, l.Controls[0].Restart())
	<-link.holding
	last, err := store.LastRestart(t.Context())
	must(t, err)
	must(t, store.Reveal(t.Context(), last, []shard.Config{hidden}))
	secondary := l.Node(hidden.Secondaries()[0].Node)
	secondary.Terminate()
	l.await("a later config", func() bool { return l.statusOf(follower).Copies[0].Config.Epoch > hidden.Epoch })
	link.release()
	must(t, secondary.Restart())
	l.failOver()
}

// slowLink leads to the control store. From the first answer with a tentative config on, it keeps the answers until it is released.
type slowLink struct {
	addr     string
	holding  chan struct{}
	released chan struct{}
	hold     func()
	release  func()
}

func newSlowLink(t *testing.T, to string) *slowLink {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	s := &slowLink{addr: listener.Addr().String(), holding: make(chan struct{}), released: make(chan struct{})}
	s.hold, s.release = sync.OnceFunc(func() { close(s.holding) }), sync.OnceFunc(func() { close(s.released) })
	t.Cleanup(func() { listener.Close(); s.release() })
	go func() {
		for node, err := listener.Accept(); err == nil; node, err = listener.Accept() {
			go s.carry(node, to)
		}
	}()
	return s
}

func (s *slowLink) carry(node net.Conn, to string) {
	defer node.Close()
	store, err := net.Dial("tcp", to)
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(store, node)
		store.Close()
	}()
	for part := make([]byte, 1<<16); ; {
		n, err := store.Read(part)
		if bytes.Contains(part[:n], []byte(`"same_witnesses"`)) {
			s.hold()
			<-s.released
		}
		if _, failure := node.Write(part[:n]); err != nil || failure != nil {
			return
		}
	}
}
