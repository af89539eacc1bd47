package link

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/shard"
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
	Rights  *auth.Rights    `json:"-"` // What the node grants. It takes the place of Token.

	// A peer's connection is one of those that make up a session of a lane.
	Lane    wire.Lane `json:"lane,omitempty"`
	Mesh    uint64    `json:"mesh,omitempty"`    // Drawn when the dialler starts.
	Session uint64    `json:"session,omitempty"` // Rises within one Mesh.

	// Forwarder marks a node that sends the writes of many clients. They must not wait
	// for each other's refusals.
	Forwarder bool `json:"forwarder,omitempty"`
	// Router marks a node that passes on requests. It takes no place from a client.
	Router bool `json:"router,omitempty"`
	// Operator marks a command or a planner, which must get in when clients have taken all their places.
	Operator bool `json:"operator,omitempty"`

	Bundle string `json:"bundle,omitempty"` // Random, and the same on all of a bundle's connections.
}

// Welcome answers a Hello.
type Welcome struct {
	Cluster shard.ClusterID    `json:"cluster"`
	Node    shard.NodeID       `json:"node"`
	Region  shard.Region       `json:"region"`
	Zone    shard.Zone         `json:"zone,omitempty"`    // A gateway's. The layout has the nodes'.
	Version wire.Version       `json:"version"`           // Of all frames on this connection.
	Clock   shard.Instant      `json:"clock,omitempty"`   // The node's, for a client.
	Wall    shard.WallTime     `json:"wall,omitempty"`    // The cluster's time of day, for a client.
	Machine shard.MachineID    `json:"machine,omitempty"` // So that a client can tell whether it shares the node's clocks.
	Level   shard.Level        `json:"level,omitempty"`   // The newest that the node supports.
	Within  *shard.Confinement `json:"within,omitempty"`  // That of the client's token.
	// OnlyReads says that the client's token is read-only.
	OnlyReads bool `json:"only_reads,omitempty"`
	// Outlines says that a gateway answers wire.Outline.
	Outlines bool `json:"outlines,omitempty"`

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
