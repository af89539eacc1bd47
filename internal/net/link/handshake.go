package link

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/resolve"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// magic starts with a byte that starts no text protocol and no TLS record.
	magic = "\x89CSC"
	// greetingFormat numbers the greeting alone. A greeting may gain fields, and
	// otherwise stays as it is, so that any two programs can agree on a version.
	greetingFormat   = 1
	maxGreetingBytes = 8 << 10
	// refusalPrefix makes a refusal readable in any version, and to Redis clients.
	refusalPrefix   = "-ERR "
	maxRefusalBytes = 512
)

// Kind says what a connection is for.
type Kind string

// The kinds of connection.
const (
	KindClient Kind = "client"
	KindPeer   Kind = "peer"
	KindStream Kind = "stream"
	// KindBackup is a stream for a client with the admin token. It carries no node's name.
	KindBackup Kind = "backup"
	// KindBundle is one of several connections that together are one client's.
	KindBundle Kind = "bundle"
)

func (k Kind) fromClient() bool { return k == KindClient || k == KindBackup || k == KindBundle }

// Hello opens every connection.
type Hello struct {
	Kind    Kind            `json:"kind"`
	Patient bool            `json:"patient,omitempty"` // It understands a Notice. This must stay near the front.
	Spare   bool            `json:"spare,omitempty"`   // See ClientOptions. So must this.
	Speaks  wire.Versions   `json:"versions"`
	Version wire.Version    `json:"-"`                 // What the node chose from those.
	Cluster shard.ClusterID `json:"cluster,omitempty"` // A client may leave it empty.
	Node    shard.NodeID    `json:"node,omitempty"`    // The dialling node.
	To      shard.NodeID    `json:"to,omitempty"`      // The intended node. A client may leave it empty.
	Region  shard.Region    `json:"region,omitempty"`
	Level   shard.Level     `json:"level,omitempty"` // The newest that the dialler supports.
	Token   string          `json:"token,omitempty"`
	Access  auth.Access     `json:"-"` // What the node grants. It takes the place of Token.

	// A peer's connection is one of those that make up a session of a lane.
	Lane    wire.Lane `json:"lane,omitempty"`
	Mesh    uint64    `json:"mesh,omitempty"`    // Drawn when the dialler starts.
	Session uint64    `json:"session,omitempty"` // Rises within one Mesh.

	// Forwarder marks a node that sends the writes of many clients. They must not wait
	// for each other's refusals.
	Forwarder bool `json:"forwarder,omitempty"`
	// Router marks a node that passes on requests. It takes no place from a client.
	Router bool `json:"router,omitempty"`

	Bundle string `json:"bundle,omitempty"` // Random, and the same on all of a bundle's connections.
}

// Welcome answers a Hello.
type Welcome struct {
	Cluster shard.ClusterID `json:"cluster"`
	Node    shard.NodeID    `json:"node"`
	Region  shard.Region    `json:"region"`
	Version wire.Version    `json:"version"`           // Of all frames on this connection.
	Clock   shard.Instant   `json:"clock,omitempty"`   // The node's, for a client.
	Wall    shard.WallTime  `json:"wall,omitempty"`    // The cluster's time of day, for a client.
	Machine shard.MachineID `json:"machine,omitempty"` // So that a client can tell whether it shares the node's clocks.
	Level   shard.Level     `json:"level,omitempty"`   // The newest that the node supports.

	// Asked is on the dialler's clock, from just before its Hello left. The node read Clock after that.
	Asked shard.Instant `json:"-"`
}

// RefusedError reports a handshake that one end turned down.
type RefusedError struct{ Reason string }

func (e *RefusedError) Error() string { return "handshake refused: " + e.Reason }

func refusal(format string, args ...any) error {
	return &RefusedError{Reason: fmt.Sprintf(format, args...)}
}

var errNotCascade = refusal("not Cascade's protocol; a node has separate ports for RESP and HTTP")

// ClientOptions configures DialClient. The zero value reaches any node.
type ClientOptions struct {
	Cluster shard.ClusterID // If set, a node of another cluster refuses.
	Node    shard.NodeID    // If set, another node refuses.
	Region  shard.Region    // Where the client is. Empty means no emulated delay.

	Forwarder   bool  // See Hello.Forwarder.
	Router      bool  // See Hello.Router.
	From        *Mesh // A forwarder's own, if it has one. Faults between the two nodes then apply.
	Credentials *auth.Credentials

	// InLine, if set, lets the client wait in the node's line, and gets each notice. It may end the dial's context.
	InLine func(Notice)
	// Spare goes with InLine, and says that the client has another node, so that this one may turn it away.
	Spare bool
	// Silence ends a dial that has had no greeting or notice in this time. The default is 5 s from connecting.
	Silence time.Duration
}

// DialClient connects to a node as a client. ctx bounds only the dial.
func DialClient(ctx context.Context, addr string, o ClientOptions) (*Conn, Welcome, error) {
	nc, welcome, err := o.dialer(addr, KindClient).dial(ctx)
	if err != nil {
		return nil, Welcome{}, err
	}
	c := NewConn(nc)
	c.welcome = welcome
	return c, welcome, nil
}

// DialBackup opens a byte stream to a node's Options.Stream, as a client.
func DialBackup(ctx context.Context, addr string, o ClientOptions) (net.Conn, error) {
	nc, _, err := o.dialer(addr, KindBackup).dial(ctx)
	return nc, err
}

func (o ClientOptions) dialer(addr string, kind Kind) dialer {
	hello := Hello{Kind: kind, Speaks: wire.Spoken(), Cluster: o.Cluster, To: o.Node, Region: o.Region, Forwarder: o.Forwarder, Router: o.Router, Spare: o.Spare}
	if o.From != nil {
		hello.Node = o.From.options.Self
	}
	return dialer{addr: addr, hello: hello, credentials: o.Credentials, connectTimeout: handshakeTimeout, faultsOf: o.From, inLine: o.InLine, silence: o.Silence}
}

type dialer struct {
	addr           string
	hello          Hello
	credentials    *auth.Credentials
	connectTimeout time.Duration
	far            bool
	faultsOf       *Mesh         // May be nil.
	peerOf         *Mesh         // Nil for a client.
	inLine         func(Notice)  // May be nil.
	silence        time.Duration // See ClientOptions.
}

func (d dialer) dial(ctx context.Context) (net.Conn, Welcome, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(longestLine, func() { cancel(context.DeadlineExceeded) })
	defer silence.Stop()
	if d.silence != 0 {
		silence.Reset(d.silence)
	}
	if told, began := d.inLine, time.Now(); told != nil {
		d.inLine = func(notice Notice) {
			if time.Since(began) < longestLine {
				silence.Reset(noticeLasts)
			}
			told(notice)
		}
	}
	if d.faultsOf != nil {
		if err := d.faultsOf.awaitHealed(ctx, d.hello.To); err != nil {
			return nil, Welcome{}, fmt.Errorf("connect to %s: %w", d.addr, context.Cause(ctx))
		}
	}
	tcp, err := resolve.System.Dial(ctx, &net.Dialer{Timeout: d.connectTimeout}, d.addr)
	if err != nil {
		return nil, Welcome{}, cmp.Or(context.Cause(ctx), err)
	}
	if d.silence == 0 {
		silence.Reset(handshakeTimeout)
	}
	if d.hello.Kind == KindPeer {
		tuneLane(tcp)
	} else if d.hello.Forwarder {
		tuneForwarder(tcp)
	}
	stop := context.AfterFunc(ctx, func() { tcp.Close() })
	nc, welcome, err := d.greet(tcp)
	if !stop() {
		err = context.Cause(ctx)
	}
	if err != nil {
		nc.Close()
		return nil, Welcome{}, fmt.Errorf("connect to %s: %w", d.addr, err)
	}
	if isFar(welcome.Region, d.hello.Region) {
		tuneLongLink(tcp)
	}
	if d.faultsOf != nil {
		nc = d.faultsOf.withFaults(nc, d.hello.To)
	}
	return nc, welcome, nil
}

// greet returns the connection to close, even with an error.
func (d dialer) greet(tcp net.Conn) (net.Conn, Welcome, error) {
	nc, err := secureDialled(tcp, d.hello, d.credentials, d.inLine)
	if err != nil {
		return tcp, Welcome{}, err
	}
	d.hello.Token, d.hello.Level = d.credentials.Token(), shard.NewestLevel
	d.hello.Patient = d.inLine != nil && d.credentials == nil
	asked, askedAgain := clock.Now(), false
	if err = writeGreeting(nc, d.hello); err == nil && d.hello.Patient {
		askedAgain, err = awaitTurn(tcp, d.inLine)
	}
	if askedAgain {
		asked = clock.Now()
		err = writeGreeting(nc, d.hello)
	}
	if err != nil {
		return nc, Welcome{}, err
	}
	welcome, err := readWelcome(nc)
	welcome.Asked = asked
	if err == nil && !d.hello.Speaks.Has(welcome.Version) {
		err = refusal("the node chose wire version %d, and this program speaks %v", welcome.Version, d.hello.Speaks)
	}
	if err == nil && d.peerOf != nil {
		err = d.peerOf.checkLevel(welcome.Node, welcome.Level)
	}
	return nc, welcome, err
}

// negotiate sets h.Version to the highest that both ends speak, or refuses.
func (m *Mesh) negotiate(h *Hello) error {
	own, common := m.tuning.speaks, false
	if h.Version, common = own.Agree(h.Speaks); common {
		return nil
	}
	older := "the node"
	if h.Speaks.Newest < own.Oldest {
		older = "the caller"
	}
	return refusal("no wire version in common: node %s speaks %v, and the caller %v; upgrade %s", m.options.Self, own, h.Speaks, older)
}

type greeting interface{ Hello | Welcome }

func writeGreeting[G greeting](w io.Writer, g G) error {
	body, err := json.Marshal(g)
	if err != nil {
		return err
	}
	if len(body) > maxGreetingBytes {
		return refusal("a greeting of %d bytes is over the limit of %d", len(body), maxGreetingBytes)
	}
	b := binary.BigEndian.AppendUint16([]byte(magic), greetingFormat)
	b = binary.BigEndian.AppendUint16(b, uint16(len(body)))
	_, err = w.Write(append(b, body...))
	return err
}

// readGreeting takes no byte past the greeting, and gives up at the first byte
// that shows another protocol.
func readGreeting[G greeting](r io.Reader) (g G, err error) {
	var head [len(magic) + 4]byte
	for n := 0; n < len(head); {
		more, err := io.ReadAtLeast(r, head[n:], 1)
		if err != nil {
			return g, err
		}
		if n += more; !strings.HasPrefix(magic, string(head[:min(n, len(magic))])) {
			return g, errNotCascade
		}
	}
	format, size := binary.BigEndian.Uint16(head[len(magic):]), binary.BigEndian.Uint16(head[len(magic)+2:])
	if format != greetingFormat {
		return g, refusal("a greeting has format %d, and this program reads format %d", format, greetingFormat)
	}
	if size > maxGreetingBytes {
		return g, refusal("a greeting of %d bytes is over the limit of %d", size, maxGreetingBytes)
	}
	body, err := io.ReadAll(io.LimitReader(r, int64(size)))
	if err != nil {
		return g, err
	}
	if len(body) < int(size) {
		return g, io.ErrUnexpectedEOF
	}
	if err := json.Unmarshal(body, &g); err != nil {
		return g, refusal("malformed greeting: %v", err)
	}
	return g, nil
}

func readWelcome(r io.Reader) (Welcome, error) {
	var first [1]byte
	if _, err := io.ReadFull(r, first[:]); err != nil {
		return Welcome{}, err
	}
	r = io.MultiReader(strings.NewReader(string(first[:])), r)
	if first[0] != refusalPrefix[0] {
		return readGreeting[Welcome](r)
	}
	line, _ := bufio.NewReader(io.LimitReader(r, maxRefusalBytes)).ReadString('\n') // Part of a reason will do.
	// A Redis port, as a gateway's is, may also refuse with another word.
	return Welcome{}, &RefusedError{Reason: printable(strings.TrimPrefix(line[1:], refusalPrefix[1:]))}
}

func writeRefusal(w io.Writer, reason string) error {
	reason = printable(reason)
	reason = reason[:min(len(reason), maxRefusalBytes-len(refusalPrefix+"\r\n"))]
	_, err := io.WriteString(w, refusalPrefix+reason+"\r\n")
	return err
}

// printable makes text from the other end safe for one line of a terminal.
func printable(s string) string {
	return strings.Map(func(r rune) rune {
		if r < ' ' || r > '~' {
			return -1
		}
		return r
	}, s)
}

func asRefusal(err error) (*RefusedError, bool) { return errors.AsType[*RefusedError](err) }
