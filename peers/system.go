package main

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"iter"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/bench"
	"github.com/cascade-kv/cascade/internal/lab/devcluster"
)

// The systems.
const (
	cascadeName = "cascade"
	valkeyName  = "valkey"
	natsName    = "nats"
	etcdName    = "etcd"
)

var allSystems = []string{cascadeName, valkeyName, natsName, etcdName}

var starters = map[string]func(context.Context, *site) (cluster, error){
	cascadeName: startCascade, valkeyName: startValkey, natsName: startNATS, etcdName: startEtcd,
}

const (
	syncCopies   = 3 // That hold a write on disk before it is acknowledged.
	startTimeout = 90 * time.Second
	retryGap     = 50 * time.Millisecond
	loopback     = "127.0.0.1"
)

// entrant is a system, in one of the ways that a case uses it.
type entrant struct {
	System  string `json:"system"`
	Variant string `json:"variant,omitempty"`
}

func (e entrant) String() string {
	if e.Variant == "" {
		return e.System
	}
	return e.System + " (" + e.Variant + ")"
}

// shape says what cluster a case needs.
type shape struct {
	followers int // Beyond the syncCopies.
	shards    int // Cascade only.
	gateways  int // Likewise.
	syncSets  int // Likewise.
	secure    bool
	coalesce  time.Duration // For the peers' clients. Cascade's decides for itself.
	failover  bool          // The leader will fail, so a peer's client connects to another server.
}

// cluster is a running system and its client. A callback must not block, and may
// never come if a server fails. A value read lasts only until it returns, and is
// empty for an absent key.
type cluster interface {
	// put calls done without an error once the write is durable.
	put(key string, value []byte, done func(error))
	// get reads from one follower, or from some server if there are no followers.
	get(follower int, key string, done func([]byte, error))
	// probe is get, on a connection that carries no load and holds nothing back.
	probe(follower int, key string, done func([]byte, error))
	// fill stores many rows in the quickest way.
	fill(ctx context.Context, rows iter.Seq2[string, []byte]) error
	// leader returns the process that takes writes. With shards, the first one's.
	leader() *devcluster.Process
}

// site owns one cluster's folder, processes and connections.
type site struct {
	shape
	keys     *keyspace
	program  string
	dir      string
	cpus     cpuSet
	basePort int

	valkeyTLS *tls.Config // Nil unless it is secure.

	processes []*devcluster.Process
	closers   []func()
	crowd     []cluster
}

func (s *site) port(i int) string { return strconv.Itoa(s.basePort + i) }
func (s *site) addr(i int) string { return net.JoinHostPort(loopback, s.port(i)) }

// checkPorts makes sure that no load can reach a server that is not ours.
func (s *site) checkPorts() error {
	for i := range portsUsed {
		listener, err := net.Listen("tcp", s.addr(i))
		if err != nil {
			return fmt.Errorf("%w; choose another --base-port", err)
		}
		listener.Close()
	}
	return nil
}

// spawn starts the system's server on the servers' cores.
func (s *site) spawn(name string, args ...string) error {
	p := &devcluster.Process{Name: name, Log: filepath.Join(s.dir, name+".log"), Argv: append(s.cpus.command(s.program), args...)}
	if err := p.Restart(); err != nil {
		return err
	}
	s.processes = append(s.processes, p)
	return nil
}

func (s *site) onClose(f func()) { s.closers = append(s.closers, f) }

func (s *site) close() {
	var killing sync.WaitGroup // Together, or the survivors would spend seconds on repairs.
	for _, p := range s.processes {
		killing.Go(p.Kill)
	}
	killing.Wait()
	for _, f := range slices.Backward(s.closers) {
		f()
	}
}

func (s *site) pids() (pids []int) {
	for _, p := range s.processes {
		pids = append(pids, p.PID())
	}
	return pids
}

// crashes describes the first process that ended by itself.
func (s *site) crashes() error {
	for _, p := range s.processes {
		if err := p.Crash(); err != nil {
			return err
		}
	}
	return nil
}

// until repeats a step of starting until it succeeds, a server dies or ctx ends.
func (s *site) until(ctx context.Context, step func(context.Context) error) error {
	for {
		attempt, cancel := context.WithTimeout(ctx, 2*time.Second)
		err := step(attempt)
		cancel()
		if err == nil || s.crashes() != nil {
			return err
		}
		if ended := bench.Sleep(ctx, retryGap); ended != nil {
			return errors.Join(err, ended)
		}
	}
}
