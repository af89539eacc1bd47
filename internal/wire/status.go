package wire

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Role is what a copy does for its shard. A joiner is still a follower.
type Role string

// The roles.
const (
	Primary   Role = "primary"
	Secondary Role = "secondary"
	Follower  Role = "follower"
)

// NodeStatus is a node's answer to Inspect.
type NodeStatus struct {
	Node    shard.NodeID  `json:"node"`
	Boot    shard.BootID  `json:"boot,string"`
	Leaving bool          `json:"leaving"`
	CPU     time.Duration `json:"cpu_ns"` // Used by the process since it started.
	Memory  uint64        `json:"memory_bytes"`
	Counts  Counts        `json:"counts,omitzero"`
	Copies  []CopyStatus  `json:"copies"`
	Disk    DiskStatus    `json:"disk,omitzero"`
	Store   StoreStatus   `json:"store,omitzero"`
	At      Micros        `json:"at,omitempty"` // Only for Examine.
	// Layout is the version that the node has.
	Layout shard.LayoutVersion `json:"layout,omitempty"`
	// Homes are those that it has saved, proposed ones too.
	Homes shard.Homes `json:"homes,omitempty"`
	// Levels are those that its folder has seen, and Supports is its program's newest. Release 3b92399 gives neither.
	shard.Levels
	Supports shard.Level `json:"supports_level,omitempty"`
	// ClockSkew is how far its wall clock is ahead of the other hosts', or below zero behind.
	ClockSkew time.Duration `json:"clock_skew_ns,omitempty"`
	// ClockTie says so if it hears only two hosts' clocks, and they disagree.
	ClockTie string `json:"clock_tie,omitempty"`
	// Machine is empty for a node that was given --host.
	Machine shard.MachineID `json:"machine,omitempty"`
	// Expiring is when its certificate expires, once that is near.
	Expiring time.Time `json:"certificate_expiring,omitzero"`
	// Slow says that a client has waited for LongWait, now or within the last LongWaitShown.
	Slow bool `json:"slow,omitempty"`
	// Fullness is the share of its processors' time that was not idle in the last few minutes, or zero if that is not known.
	Fullness float64 `json:"fullness,omitempty"`
	// Held says that its pings are answered, while nothing that it sends on a Live lane arrives.
	Held bool `json:"held,omitempty"`
}

// Rebuilding reports that a rebuild of the control store has yet to give some copy a config.
func (s *NodeStatus) Rebuilding() bool {
	return s.Store.Rebuilding || slices.ContainsFunc(s.Copies, func(c CopyStatus) bool { return c.Config.Epoch < s.Store.Floor })
}

// StoreStatus is what a node sees of the control store, and contributes to rebuilding it.
type StoreStatus struct {
	Trouble string      `json:"trouble,omitempty"` // Why it refuses a store that answers.
	Refusal string      `json:"refusal,omitempty"` // Why a store that answers would refuse its swaps.
	Cut     bool        `json:"cut,omitempty"`     // It cannot connect to a majority of the members.
	Floor   shard.Epoch `json:"floor,omitempty"`   // It adopts no config below this epoch.
	Intact  bool        `json:"intact,omitempty"`  // Its folder has lost nothing since it last caught up.
	// Whole says that its folder has had all of its runs, and has neither lost nor freed a copy.
	Whole bool `json:"whole,omitempty"`
	// Freed, if it has any shard, says that it is Whole but for those. It is given only while a rebuild is unfinished.
	Freed shard.IDSet `json:"freed,omitempty"`
	// Rebuilding stands in for the copies that a pulse leaves out. See NodeStatus.Rebuilding.
	Rebuilding bool `json:"rebuilding,omitempty"`
	// Boots are the runs whose writes its folder holds. They are given only while a rebuild is unfinished.
	Boots []shard.BootID `json:"boots,omitempty"`
	// Conflicts counts the logs that it has kept of copies which another history replaced.
	Conflicts int `json:"conflicts,omitempty"`
	// Unerased counts the kept logs that are older than its --erase-within.
	Unerased int `json:"unerased,omitempty"`
	// Unkept has the shards whose copies are of another history, and stay because they could not be saved.
	Unkept []shard.ID `json:"unkept,omitempty"`
	// Members has the members' addresses, if it reaches the store. Only Examine gives them.
	Members []string `json:"members,omitempty"`
	// Unreached has the addresses of the members that it cannot connect to, or that take no part in the store.
	Unreached []string `json:"unreached,omitempty"`
}

// MajorityLost is the Refusal of a store that can never have a quorum again.
const MajorityLost = "most of the control store's members have lost their data, so it must be rebuilt"

// Counts are totals since the node started. Changes of role or parent count
// once for each shard.
type Counts struct {
	Reads        uint64 `json:"reads"`
	RefusedReads uint64 `json:"refused_reads"`
	Writes       uint64 `json:"writes"`
	TreeBytes    uint64 `json:"tree_bytes"`
	FarBytes     uint64 `json:"far_bytes"` // The entries among TreeBytes that came from another region.
	Snapshots    uint64 `json:"snapshots"`
	Reattaches   uint64 `json:"reattaches"`
	Returns      uint64 `json:"returns"` // The Reattaches that blamed nobody, and only went back to a better parent.
	Takeovers    uint64 `json:"takeovers"`
	Evictions    uint64 `json:"evictions"`
	Alarms       uint64 `json:"alarms"`
	Bugs         uint64 `json:"bugs,omitempty"` // Requests whose evaluation has panicked.
}

// CopyStatus describes one shard on one node.
type CopyStatus struct {
	Config    shard.Config   `json:"config"` // The newest that the node knows. Its Shard is always set.
	Role      Role           `json:"role"`
	Writable  bool           `json:"writable"` // A primary whose start entry has committed, and whose members answer.
	Serving   bool           `json:"serving"`  // Holds a proof no older than shard.MaxAge.
	Age       time.Duration  `json:"age_ns"`   // Of the newest proof, or -1 without one.
	Parent    shard.NodeID   `json:"parent,omitempty"`
	Standby   shard.NodeID   `json:"standby,omitempty"` // The second source, once it has answered.
	Committed shard.Point    `json:"committed"`
	Last      shard.Point    `json:"last"`
	Proposed  []shard.Member `json:"proposed,omitempty"` // Joiners that a primary's unsettled swaps name (S6).
	Problem   string         `json:"problem,omitempty"`  // Why the copy waits, in words for an operator.
	Refusing  string         `json:"refusing,omitempty"` // Why a writable primary turns writes away, likewise.
	Outdated  bool           `json:"outdated,omitempty"` // It has seen a higher epoch than its config's.
	Unsynced  bool           `json:"unsynced,omitempty"` // It is sealed, and Last is not yet durable.
	Tainted   bool           `json:"tainted,omitempty"`  // It is damaged or of another history, and waits to be replaced.
	Past      *Past          `json:"past,omitempty"`     // Only while it waits for a rebuild of the control store.
	Trail     Trail          `json:"trail,omitzero"`     // Only for Examine.
}

// Restoring is the Refusing of a shard that a restore has locked.
const Restoring = "a restore has not finished, so reads and writes are refused"

// TooSlow is the Problem of a copy whose snapshot its donor has ended, so as to erase in time what was deleted meanwhile.
const TooSlow = "it needs a snapshot, which takes longer than its donor's --erase-within allows; raise that, or use a faster link"

// TooSlow reports that a copy, which may be nil, has that Problem.
func (c *CopyStatus) TooSlow() bool { return c != nil && c.Problem == TooSlow }

// StandsStill ends the Problem of a primary that is not Serving, and yet answers some reads (S12).
const StandsStill = "; meanwhile it serves the keys that its unconfirmed writes leave alone"

// Past is what a copy knows of the configs that a lost control store held.
type Past struct {
	Seats  shard.Seats  `json:"seats"`
	Intent shard.Intent `json:"intent"`
	// Unbroken is the node's run in its last seat, if it can prove that its disk has not gone back since that began (S9).
	Unbroken shard.BootID `json:"unbroken,string,omitempty"`
	// Broken says that it cannot show that its disk has not gone back since its last proof (S10).
	Broken bool `json:"broken,omitempty"`
	// Witnesses are those of the copy's config, if it has read them. No layout shows which nodes were excused then.
	Witnesses []shard.NodeID `json:"witnesses,omitempty"`
}
