package wire

import (
	"iter"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Micros is microseconds since the Unix epoch, by some node's wall clock. It is
// only shown to operators: no promise rests on it.
type Micros int64

// MicrosOf converts a time of day.
func MicrosOf(t time.Time) Micros { return Micros(t.UnixMicro()) }

// Sub returns the time from n to m.
func (m Micros) Sub(n Micros) time.Duration { return time.Duration(m-n) * time.Microsecond }

// Pulse is a node's answer to Measure. Thousands are gathered at once, so it is
// kept to a few kilobytes.
type Pulse struct {
	Node    shard.NodeID `json:"node"`
	At      Micros       `json:"at"`
	Leaving bool         `json:"leaving,omitempty"`
	Alarms  uint64       `json:"alarms,omitempty"`
	Memory  uint64       `json:"memory_bytes"`
	// Status is the answer to Inspect without its copies and most counts, so that both show the
	// same problems.
	Status *NodeStatus `json:"status,omitempty"`
	// OldestProof is among the copies that serve.
	OldestProof time.Duration `json:"oldest_proof_ns"`
	Copies      []AlikeCopies `json:"copies"`
	// Trails covers every shard that the node leads, and a few that it follows.
	Trails  map[shard.ID]Trail `json:"trails,omitempty"`
	Traffic Traffic            `json:"traffic"`
	Events  []Event            `json:"events,omitempty"`
	// Sizes gives the bytes on disk of the shards that the node leads.
	Sizes map[shard.ID]uint64 `json:"sizes,omitempty"`
	// DiskBytes and FreeBytes describe the file system under the node's folder.
	DiskBytes int64 `json:"disk_bytes,omitempty"`
	FreeBytes int64 `json:"free_bytes,omitempty"`
	// Machine and Times are given to the planner.
	Machine shard.MachineID `json:"machine,omitempty"`
	Times   ProcessorTimes  `json:"times,omitzero"`
}

// AlikeCopies are copies in the same state. Shards change together, so a node
// usually has one such set. Only a member gives its config.
type AlikeCopies struct {
	Shards   []shard.ID     `json:"shards"`
	Epoch    shard.Epoch    `json:"epoch,omitempty"`
	Members  []shard.Member `json:"members,omitempty"`
	Writable bool           `json:"writable,omitempty"`
	Serving  bool           `json:"serving,omitempty"`
	Problem  string         `json:"problem,omitempty"`
	Refusing string         `json:"refusing,omitempty"`
}

// Traffic is what a node served in the last few seconds. Its Period is zero if
// nobody was watching then. Reads are estimated from a sample.
type Traffic struct {
	Period  time.Duration `json:"window_ns"`
	CPU     time.Duration `json:"cpu_ns"`
	Refused uint64        `json:"refused,omitempty"` // Reads.
	// Failed and Shed count the attempts to write that ended with UNAVAILABLE or UNKNOWN, and with OVERLOADED.
	Failed uint64 `json:"failed,omitempty"`
	Shed   uint64 `json:"shed,omitempty"`
	// Reads and Writes run parallel to Shards.
	Shards       []shard.ID `json:"shards,omitempty"`
	Reads        []uint64   `json:"reads,omitempty"`
	Writes       []uint64   `json:"writes,omitempty"`
	ReadLatency  []uint64   `json:"read_latency,omitempty"` // A meter.Histogram.
	WriteLatency []uint64   `json:"write_latency,omitempty"`
	HotKeys      []HotKey   `json:"hot_keys,omitempty"`
}

// HotKey is an often used key, or a scan's prefix, with estimated counts.
type HotKey struct {
	Shard   shard.ID `json:"shard"`
	Key     []byte   `json:"key"` // A long one is cut.
	Reads   uint64   `json:"reads,omitempty"`
	Writes  uint64   `json:"writes,omitempty"`
	Samples int      `json:"samples"` // That the counts rest on.
	// Whole is the hash of a key that was cut, which tells it from others that begin alike.
	Whole uint64 `json:"whole,omitempty,string"`
}

// Trail says when a copy applied some recent entries. All copies of a shard mark
// the same ones, so two trails give the lag between them.
type Trail struct {
	Applied shard.Position `json:"applied"`
	Marks   []Mark         `json:"marks"` // Oldest first.
}

// Mark is the time at which one entry was applied.
type Mark struct {
	Position shard.Position `json:"p"`
	At       Micros         `json:"t"`
}

// Event is the same change to some of a node's shards.
type Event struct {
	At     Micros       `json:"at"` // Rises with each event of one boot.
	Kind   string       `json:"kind"`
	Peer   shard.NodeID `json:"peer,omitempty"`
	Reason string       `json:"reason,omitempty"`
	Shard  shard.ID     `json:"shard"` // The first.
	Shards int          `json:"shards"`
}

// SetStatus takes what a pulse tells of a node's status.
func (p *Pulse) SetStatus(status NodeStatus) {
	for _, c := range status.Copies {
		p.AddCopy(c)
	}
	status.Store.Rebuilding = status.Rebuilding()
	status.Copies, status.Counts = nil, Counts{Alarms: status.Counts.Alarms, Bugs: status.Counts.Bugs}
	p.Status, p.Leaving, p.Alarms, p.Memory = &status, status.Leaving, status.Counts.Alarms, status.Memory
}

// AddCopy files a copy with those that are like it.
func (p *Pulse) AddCopy(c CopyStatus) {
	own := AlikeCopies{Writable: c.Writable, Serving: c.Serving, Problem: c.Problem, Refusing: c.Refusing}
	if _, listed := c.Config.Listed(p.Node); listed || !c.Serving {
		own.Epoch, own.Members = c.Config.Epoch, c.Config.Members
	}
	if c.Serving {
		p.OldestProof = max(p.OldestProof, c.Age)
	}
	i := slices.IndexFunc(p.Copies, func(a AlikeCopies) bool {
		return a.Epoch == own.Epoch && a.Writable == own.Writable && a.Serving == own.Serving && a.Problem == own.Problem &&
			a.Refusing == own.Refusing && slices.Equal(a.Members, own.Members)
	})
	if i < 0 {
		i, p.Copies = len(p.Copies), append(p.Copies, own)
	}
	p.Copies[i].Shards = append(p.Copies[i].Shards, c.Config.Shard)
}

// Load is one shard's part of a node's Traffic.
type Load struct{ Reads, Writes uint64 }

// Loads yields each shard that had any traffic.
func (t *Traffic) Loads() iter.Seq2[shard.ID, Load] {
	return func(yield func(shard.ID, Load) bool) {
		for i := range min(len(t.Shards), len(t.Reads), len(t.Writes)) {
			if !yield(t.Shards[i], Load{t.Reads[i], t.Writes[i]}) {
				return
			}
		}
	}
}
