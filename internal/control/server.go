package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/cascade-kv/cascade/internal/auth"
	"github.com/cascade-kv/cascade/internal/placement"
)

// Defaults of a Member.
const (
	DefaultName       = "c0"
	DefaultListen     = "127.0.0.1:7000"
	DefaultPeerListen = "127.0.0.1:7001"
)

const handoverTimeout = 700 * time.Millisecond

// Member configures one member of the embedded control store.
type Member struct {
	Name       string
	Dir        string
	Listen     string // For nodes.
	PeerListen string // For the other members.
	// Members gives every member's peer address, this one's too, as
	// NAME=HOST:PORT. Empty means that this is the only one.
	Members []string
	// Spec is the cluster's shape. It may be nil once Dir holds a cluster.
	Spec *placement.Spec
	// Credentials is the members' folder. Empty is allowed only on loopback.
	Credentials string
	Logger      *slog.Logger
	EtcdLog     io.Writer // Nil means standard error.

	removed   *atomic.Bool  // etcd has said that the folder's member is no longer one.
	strangers chan struct{} // A member of another store has called.
}

// Serve runs a member until ctx ends. The member that etcd elects as its leader
// also runs the planner.
func Serve(ctx context.Context, m Member) error {
	m.Logger, m.removed = cmp.Or(m.Logger, slog.Default()), new(atomic.Bool)
	client, clientErr := urlOf(cmp.Or(m.Listen, DefaultListen))
	peer, peerErr := urlOf(cmp.Or(m.PeerListen, DefaultPeerListen))
	if err := errors.Join(clientErr, peerErr); err != nil {
		return err
	}
	m.Listen, m.PeerListen = client[0].Host, peer[0].Host
	given, err := auth.LoadServer(m.Credentials, auth.Control, "", m.Listen, m.PeerListen)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go given.Watch(ctx, m.Logger)
	for {
		err := m.serve(ctx, given)
		if m.removed.Swap(false) && err != nil {
			if len(m.Members) <= 1 { // Starting afresh would found a second store.
				return fmt.Errorf("this member was removed from the control store: %w", err)
			}
			if err := m.distrust(); err != nil {
				return err
			}
			continue // It joins again if its address is still a member's.
		}
		if !errors.Is(err, errTrustChanged) {
			return err
		}
		m.Logger.Info("restarting the control store, to trust other authorities")
	}
}

func (m Member) serve(ctx context.Context, given *auth.Credentials) error {
	m.strangers = make(chan struct{}, 1)
	running, stop := untilTrustChanges(ctx, given)
	defer stop(nil)
	level := zap.NewAtomicLevelAt(zap.ErrorLevel)
	config, err := m.etcdConfig(level)
	if err != nil {
		return err
	}
	if err := m.checkDir(); err != nil {
		return err
	}
	if err := protect(config, given); err != nil {
		return err
	}
	if err := m.enter(running, config, given); err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	if err := m.mark(running); err != nil {
		return err
	}
	hadData, err := m.hasData()
	if err != nil {
		return err
	}
	door, resumed, roll := make(threshold), newResumption(), &rollCall{credentials: given}
	config.GRPCAdditionalServerOptions = append(config.GRPCAdditionalServerOptions, grpc.ChainUnaryInterceptor(door.intercept, resumed.intercept, roll.intercept))
	rpc := make(chan *grpc.Server, 1)
	config.ServiceRegister = func(s *grpc.Server) { rpc <- s }
	etcd, err := embed.StartEtcd(config) // It binds its ports before it touches the disk.
	if err != nil {
		return fmt.Errorf("start the control store in %s: %w", m.Dir, err)
	}
	defer func() {
		level.SetLevel(zap.FatalLevel) // etcd reports its closed listeners as errors.
		// A leader hands over first, but its successor may be stopping too.
		defer time.AfterFunc(handoverTimeout, etcd.Server.HardStop).Stop()
		etcd.Server.Stop()
		select {
		case s := <-rpc:
			s.Stop() // Close would wait several seconds for the nodes' watches to end.
		default:
		}
		etcd.Close()
	}()

	go func() { stop(awaitFailure(running, etcd)) }()
	resumed.server.Store(etcd.Server)
	go door.cross(running, etcd.Server, hadData)
	go roll.run(running, etcd.Server)
	go m.earnVote(running, etcd.Server, config.Name)
	go m.timeOutStreams(running, etcd.Server)
	if !hadData && len(m.Members) <= 1 {
		go func() { stop(m.refuseSecondStore(running, etcd.Server)) }()
	}
	var trimming sync.WaitGroup
	trimming.Go(func() { trimHistory(running, etcd.Server) })
	defer func() { stop(nil); trimming.Wait() }() // It reads etcd's files, so it ends first.
	self := Options{Endpoints: []string{etcd.Clients[0].Addr().String()}, Credentials: given}
	lead := func(p *planner, ctx context.Context) { whileLeader(ctx, etcd.Server, p.run) }
	if err := runPlanner(running, self, m.Spec, m.Logger, lead); err != nil || ctx.Err() != nil {
		return err
	}
	return context.Cause(running)
}

// awaitFailure returns why etcd stopped, or nil once ctx ends.
func awaitFailure(ctx context.Context, etcd *embed.Etcd) error {
	select {
	case <-ctx.Done():
		return nil
	case err := <-etcd.Err():
		return fmt.Errorf("the control store failed: %w", err)
	case <-etcd.Server.StopNotify():
		return errors.New("the control store stopped by itself")
	}
}

// whileLeader runs work whenever this member is etcd's leader, until ctx ends.
// That needs no lease, so a new planner never waits for an old one's to run out.
func whileLeader(ctx context.Context, server *etcdserver.EtcdServer, work func(context.Context)) {
	for ctx.Err() == nil {
		changed := server.LeaderChangedNotify()
		term, endTerm := context.WithCancel(ctx)
		var wg sync.WaitGroup
		if server.Leader() == server.MemberID() {
			wg.Go(func() { work(term) })
		}
		select {
		case <-ctx.Done():
		case <-changed:
		}
		endTerm()
		wg.Wait()
	}
}

// urlOf makes a missing host loopback, so that only "0.0.0.0" opens the store to all.
func urlOf(addr string) ([]url.URL, error) {
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		return nil, fmt.Errorf("address %q is not HOST:PORT", addr)
	}
	return []url.URL{{Scheme: "https", Host: net.JoinHostPort(cmp.Or(host, "127.0.0.1"), port)}}, nil
}

// checkDir refuses a folder that is in use or holds something else. It writes nothing.
func (m Member) checkDir() error {
	if m.Dir == "" {
		return errors.New("no folder was given for the control store")
	}
	entries, err := os.ReadDir(m.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	hasData, dataErr := m.hasData()
	trusted, trustErr := m.trusted()
	if err := cmp.Or(dataErr, trustErr); err != nil {
		return err
	}
	if m.Spec == nil && len(m.Members) <= 1 && hasData && !trusted {
		return fmt.Errorf("%s was copied or restored, so its data cannot be used; start with the shape flags, then run `cascade recover`: %w", m.Dir, errNoSpec)
	}
	if db, err := os.Open(filepath.Join(m.Dir, "member", "snap", "db")); err == nil {
		defer db.Close()
		// A running member holds this lock, and etcd would wait for it without a word.
		if syscall.Flock(int(db.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) != nil {
			return fmt.Errorf("%s is in use by a running control member", m.Dir)
		}
		return nil
	}
	for _, e := range entries {
		if e.Name() != dataDir && e.Name() != untrustedDir && e.Name() != selfSignedDir && e.Name() != "lost+found" {
			return fmt.Errorf("%s is not empty, and is not a control member's folder", m.Dir)
		}
	}
	if m.Spec == nil && len(m.Members) <= 1 {
		return errNoSpec
	}
	return nil
}
