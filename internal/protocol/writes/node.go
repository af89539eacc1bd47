package writes

import (
	"cmp"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Tick is how often Node.Tick must be called.
const Tick = 50 * time.Millisecond

// Node is what the shards of one node share.
type Node struct {
	host      *replica.Host
	receipts  receiptBudget
	deletions command.Deletions
	postmarks command.Postmarks

	pending      int     // The writes that were logged, and wait for an answer.
	pendingBytes int     // Of their entries.
	heldBytes    int     // Of the writes that are held.
	maxBytes     int     // For each of those two.
	holding      []*Term // Those that hold writes.
	workDone     bool    // A worker has finished since the held writes were last reviewed.

	arrived       request    // The one that Term.Write has. One that is held is copied.
	evaluation    evaluation // Every evaluation within a step reuses it.
	stepAt        shard.Instant
	stepVisits    int // What is left for the step that began at stepAt.
	spareExpiries int // What is left for this tick.
}

// Memory bounds what the shards of one node keep, in bytes. Zero means the default.
type Memory struct {
	Receipts int // For request ids.
	Waiting  int // For the entries that wait for their commit, and as much again for writes that are held.
}

// NewNode returns the shared state for a host's shards.
func NewNode(host *replica.Host, m Memory) *Node {
	return &Node{host: host, receipts: receiptBudget{bytes: cmp.Or(m.Receipts, DefaultReceiptBytes)}, maxBytes: cmp.Or(m.Waiting, DefaultWaitingBytes)}
}

// Tick comes before that of any Index or Term.
func (n *Node) Tick() {
	n.spareExpiries = maxSpareExpiries
	n.receipts.tick()
	n.ReviewHeld()
}

// Pending returns how many writes were logged and have yet to be answered.
func (n *Node) Pending() int { return n.pending }

// ReviewHeld goes on with the held writes. It follows each answer with the time of day.
func (n *Node) ReviewHeld() {
	n.workDone = false
	n.holding = slices.DeleteFunc(n.holding, func(t *Term) bool {
		t.ReviewHeld()
		t.listed = len(t.held) > 0
		return !t.listed
	})
}

// TakeWork comes after a step's inputs. It logs what workers have evaluated.
func (n *Node) TakeWork() {
	if n.workDone {
		n.ReviewHeld()
	}
}
