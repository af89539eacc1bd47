package link

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/resolve"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// ClientOptions configures DialClient. The zero value reaches any node.
type ClientOptions struct {
	Cluster shard.ClusterID // If set, a node of another cluster refuses.
	Node    shard.NodeID    // If set, another node refuses.
	Region  shard.Region    // Where the client is. Empty means no emulated delay.

	Forwarder   bool  // See Hello.Forwarder.
	Router      bool  // See Hello.Router.
	Operator    bool  // See Hello.Operator.
	From        *Mesh // A forwarder's own, if it has one. Faults between the two nodes then apply.
	Credentials *auth.Credentials

	// InLine, if set, lets the client wait in the node's line, and gets each notice. It may end the dial's context.
	InLine func(Notice)
	// Spare goes with InLine, and says that the client has another node, so that this one may turn it away.
	Spare bool
	// Silence ends a dial that has had no greeting or notice in this time. The default is 5 s from connecting.
	Silence time.Duration
	// Connect, if set, replaces TCP. It is for tests in virtual time.
	Connect Connector
}

// Connector opens a connection to an address.
type Connector func(ctx context.Context, addr string) (net.Conn, error)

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
	hello := Hello{Kind: kind, Speaks: wire.Spoken(), Cluster: o.Cluster, To: o.Node, Region: o.Region, Forwarder: o.Forwarder, Router: o.Router, Operator: o.Operator, Spare: o.Spare}
	if o.From != nil {
		hello.Node = o.From.options.Self
	}
	return dialer{addr: addr, hello: hello, credentials: o.Credentials, connectTimeout: handshakeTimeout, faultsOf: o.From, inLine: o.InLine, silence: o.Silence, connector: o.Connect}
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
	connector      Connector     // Nil for TCP.
}

func (d dialer) connect(ctx context.Context) (net.Conn, error) {
	if d.connector != nil {
		return d.connector(ctx, d.addr)
	}
	return resolve.System.Dial(ctx, &net.Dialer{Timeout: d.connectTimeout}, d.addr)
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
	tcp, err := d.connect(ctx)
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
	nc, err := secureDialled(tcp, d.addr, d.hello, d.credentials, d.inLine)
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
