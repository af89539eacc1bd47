package link

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/time/rate"

	"github.com/cascade-kv/cascade/internal/net/admit"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/wan"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// DefaultMaxClients is the default for Options.MaxClients.
const DefaultMaxClients = 10_000

// Options configures a Mesh. The callbacks run on the Mesh's own goroutines,
// several at a time, and never inside Send or Backlog.
type Options struct {
	Cluster  shard.ClusterID
	Self     shard.NodeID
	Region   shard.Region
	Listener net.Listener // The Mesh closes it.
	Resolve  func(shard.NodeID) (addr string, region shard.Region, ok bool)

	// Deliver gets the frames at hand from one lane, in order, and must not keep
	// them. While it runs, that lane is not read.
	Deliver func(from shard.NodeID, frames [][]byte)
	// Down reports that the peer closed or reset a connection, or refused one.
	// One death may be reported many times. Silence is never reported.
	Down func(peer shard.NodeID)
	// Client and Stream each serve one connection, which closes when they return.
	// A backup's stream is from Clients.
	Client func(*Conn, Hello)
	Stream func(conn net.Conn, from shard.NodeID)

	// The rest is optional.
	Machine     shard.MachineID       // Goes with each Welcome.
	WAN         *wan.Profile          // Delays the connections that this node accepts.
	Faults      Faults                // Nil in production.
	Credentials *auth.Credentials     // A node's. Nil means plain TCP, open to all.
	Redis       *Guests               // Takes the connections that speak the Redis protocol.
	TimeOfDay   func() shard.WallTime // What clients are told.
	Needs       func() shard.Level    // The feature level that other nodes must support.
	MaxClients  int
	Door        *Door             // Takes the place of Listener, if the port was open before there could be a Mesh.
	Handshakes  *admit.Handshakes // Paces the line, and other clients' TLS handshakes.
	AcceptAfter <-chan struct{}   // Connections wait at the door until it is closed.
	Logger      *slog.Logger
}

// Mesh is one node's connections: to and from its peers, and from its clients.
type Mesh struct {
	options Options
	faults  Faults // Never nil.
	id      uint64
	tuning  tuning
	tls     *tls.Config     // For accepting. Nil without credentials.
	ctx     context.Context // Ends at Close.
	cancel  context.CancelFunc
	running sync.WaitGroup
	warning rate.Sometimes

	door      *Door
	accepted  map[Kind]slots
	routers   slots
	operators slots

	lazy    atomic.Pointer[intake]
	bundles assembly

	mu    sync.RWMutex
	peers map[shard.NodeID]*peer
}

// peer holds both directions of every lane. Each direction has its own
// connections, dialled by its sender, so two nodes never race to dial.
type peer struct {
	out [wire.Lanes]outLane
	in  [wire.Lanes]inLane
}

// NewMesh starts accepting connections.
func NewMesh(o Options) *Mesh { return newMesh(o, defaultTuning) }

func newMesh(o Options, t tuning) *Mesh {
	o.Logger = cmp.Or(o.Logger, slog.Default())
	o.MaxClients = cmp.Or(max(o.MaxClients, 0), DefaultMaxClients)
	m := &Mesh{
		options: o, faults: o.Faults, id: rand.Uint64(), tuning: t,
		warning: rate.Sometimes{Interval: warnEvery},
		peers:   map[shard.NodeID]*peer{},
		door:    o.Door,
		routers: make(slots, max(o.MaxClients, maxRouters)), operators: make(slots, maxOperators),
		accepted: map[Kind]slots{
			KindClient: make(slots, o.MaxClients),
			KindBundle: make(slots, max(o.MaxClients, bundleShape.size())),
			KindPeer:   make(slots, maxPeerConns),
			KindStream: make(slots, maxStreams),
			KindBackup: make(slots, maxBackups),
		},
	}
	if o.Faults == nil {
		m.faults = noFaults{}
	}
	if o.Credentials != nil {
		m.tls = o.Credentials.ResumingAcceptTLS()
		m.tls.GetConfigForClient = m.paceHandshake
	}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	if m.door == nil {
		m.door = newDoor(o.Listener, o.MaxClients, o.Logger, t)
	}
	m.running.Go(m.openDoor)
	return m
}

// Send writes or copies the frame, and never blocks. A lane's frames arrive in
// order and at most once, but some are lost if the lane breaks, cannot be
// dialled, or already holds MaxLaneBytes.
func (m *Mesh) Send(to shard.NodeID, lane wire.Lane, frame []byte) {
	if len(frame) > wire.MaxFrameBytes {
		m.warn("dropped a frame over the size limit", "peer", to, "bytes", len(frame))
	} else if !m.faults.Mute(to) {
		m.peer(to).out[lane].send(frame)
	}
}

// Backlog returns the bytes of a lane that wait for the network.
func (m *Mesh) Backlog(to shard.NodeID, lane wire.Lane) int { return m.peer(to).out[lane].backlog() }

// DialStream opens a byte stream to a peer's Options.Stream. The caller closes it.
func (m *Mesh) DialStream(ctx context.Context, to shard.NodeID) (net.Conn, error) {
	d, err := m.dialerFor(to, KindStream)
	if err != nil {
		return nil, err
	}
	d.connectTimeout = handshakeTimeout
	healing, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	if err := m.awaitHealed(healing, to); err != nil {
		return nil, fmt.Errorf("connect to %s: %w", d.addr, err)
	}
	nc, _, err := d.dial(ctx)
	if err != nil {
		return nil, err
	}
	return m.withFaults(nc, to), nil
}

// Close ends every connection, so that peers see this node as down, and waits
// for the callbacks to return. Do not hold a lock that they take.
func (m *Mesh) Close() error {
	m.cancel()
	err := m.door.Close()
	m.mu.RLock()
	for _, p := range m.peers {
		for lane := range p.out {
			p.out[lane].close()
		}
	}
	m.mu.RUnlock()
	m.running.Wait()
	m.door.running.Wait()
	if errors.Is(err, net.ErrClosed) {
		return nil
	}
	return err
}

func (m *Mesh) peer(id shard.NodeID) *peer {
	m.mu.RLock()
	p := m.peers[id]
	m.mu.RUnlock()
	if p != nil {
		return p
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if p = m.peers[id]; p == nil {
		p = new(peer)
		for lane := range wire.Lanes {
			p.out[lane].init(m, p, id, lane)
			p.in[lane].init(m, id)
		}
		m.peers[id] = p
	}
	return p
}

func (m *Mesh) dialerFor(to shard.NodeID, kind Kind) (dialer, error) {
	o := &m.options
	addr, region, ok := o.Resolve(to)
	if !ok {
		return dialer{}, fmt.Errorf("no address is known for node %s", to)
	}
	hello := Hello{Kind: kind, Speaks: m.tuning.speaks, Cluster: o.Cluster, Node: o.Self, To: to, Region: o.Region}
	return dialer{addr: addr, hello: hello, credentials: o.Credentials, connectTimeout: connectTimeout, far: m.isFar(region), peerOf: m}, nil
}

func (m *Mesh) isFar(r shard.Region) bool { return isFar(m.options.Region, r) }

// isFar reports that a region is known, and is not a node's own.
func isFar(node, other shard.Region) bool { return other != "" && other != node }

// reportIfDown calls Down if err is the peer's own doing, and not silence.
func (m *Mesh) reportIfDown(peer shard.NodeID, err error) {
	if m.ctx.Err() == nil && !m.faults.Deaf(peer) && endedByPeer(err) {
		m.options.Down(peer)
	}
}

func endedByPeer(err error) bool {
	if refused, ok := asRefusal(err); ok {
		return refused.Reason != reasonFull
	}
	for _, cause := range []error{io.EOF, io.ErrUnexpectedEOF, syscall.ECONNRESET, syscall.ECONNREFUSED, syscall.EPIPE} {
		if errors.Is(err, cause) {
			return true
		}
	}
	return false
}

func (m *Mesh) warn(message string, args ...any) {
	m.warning.Do(func() { m.options.Logger.Warn(message, args...) })
}
