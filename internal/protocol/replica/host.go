// Package replica keeps one node's copy of a shard: its log, its commit position,
// its config and its proofs. The sync set and the tree both act on a Copy. It is
// pure: disk, network and control store are behind interfaces.
package replica

import (
	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/protocol/peer"
	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Boots is the durable record of the boots that wrote this disk (S9).
type Boots interface {
	// Verified reports that the disk holds all that this boot made durable.
	Verified(boot shard.BootID) bool
	// EraseBoots durably forgets every boot.
	EraseBoots() error
	// NewBoot draws a boot and durably records it.
	NewBoot() (shard.BootID, error)
}

// Control reaches the control store. Neither method blocks. Either may be lost
// or take effect late. What the store holds afterwards comes back as a config.
type Control interface {
	Read(id shard.ID)
	// Swap stores next if the stored epoch is the one before it (S1).
	Swap(next shard.Config)
}

// Snapshots replaces a shard's state with a donor's (T5).
type Snapshots interface {
	// Fetch starts to install a snapshot at or above a position, and does not
	// block. Exactly one report of success or failure follows.
	Fetch(id shard.ID, donor shard.NodeID, atLeast shard.Position)
}

// Observer is told what the protocol did. It must not call back.
type Observer interface {
	// Readable publishes a copy's applied position and the date of its newest proof,
	// which is zero if the copy must not be read. The Applier calls it too, but never for the same copy as a step.
	Readable(id shard.ID, applied shard.Position, proven freshness.Date)
	// StandsStill publishes what a copy may serve with no proof. It is nil once that has ended.
	StandsStill(id shard.ID, s *Standstill)
	// ShareDate returns a new date, which covers no copy yet.
	ShareDate() SharedDate
	Happened(e Event)
}

// World is everything outside the protocol.
type World struct {
	Log       Log
	State     State
	Boots     Boots
	Network   peer.Network
	Control   Control
	Witness   Witness
	Snapshots Snapshots
	Jobs      Jobs
	Workers   Workers
	Aside     Aside
	Observer  Observer
	Scripts   command.Interpreter // Or nil.
	OnBug     command.OnBug
	Fetch     FetchElements // Or nil.
}

// Effort counts the work that one message can set off many times over. The simulator charges for it.
type Effort struct {
	Reviews int // Of a shard's sync set.
	Lookups int // Of what one node has said about one shard.
}

// Host is what a node's copies share.
type Host struct {
	World
	peer.Local
	Wall   shard.WallTime // This machine's own. Expiry goes by TimeOfDay.
	Clocks walltime.Clock
	Layout *placement.Layout
	Peers  *peer.Table
	Counts wire.Counts
	Effort Effort

	SmallCohort int // See syncset.DefaultSmallCohort.
	ManyEntries int // See DefaultManyEntries.
	// BootedAt is when the present boot began.
	BootedAt shard.Instant
	// StoreHeardAt is when the control store last answered a read or a swap.
	StoreHeardAt shard.Instant
	StoreRestart shard.Restart // Its last that the node has heard of (S10).
	Floor        shard.Epoch   // Of its last rebuild that the node has heard of.
	// Epochs has the highest that each copy has seen (F6).
	Epochs freshness.List
	// Changed lists the copies that have something to send, apply or publish.
	Changed []*Copy
	// Err is the first failure of the disk. The node says nothing more after it.
	Err error

	applier  Applier
	backlogs map[shard.ID]shard.Instant // When each copy last took part of a backlog from its primary.
}

// TimeOfDay returns the time by which keys expire (W3).
func (h *Host) TimeOfDay() walltime.Span { return h.Clocks.Bounds(h.Now, h.Wall) }

// SureOfTime reports that the time of day is agreed, and that neither of this node's
// clocks has been found to jump or stand still since.
func (h *Host) SureOfTime() bool {
	h.Clocks.Stopped(h.StoppedAt)
	return h.Clocks.Sure(h.Now, h.Wall)
}

// Fail records a failure of the disk, and reports whether err is one.
func (h *Host) Fail(err error) bool {
	if h.Err == nil {
		h.Err = err
	}
	return err != nil
}

// Distrust makes the node a stranger to every sync set (S8, S9). It comes before
// anything is discarded that the node may have acknowledged.
func (h *Host) Distrust() {
	if !h.Fail(h.Boots.EraseBoots()) {
		h.Reboot()
	}
}

// Reboot ends the node's roles in every sync set, as a restart does (S8).
func (h *Host) Reboot() {
	if boot, err := h.Boots.NewBoot(); !h.Fail(err) {
		h.Self.Boot = boot
	}
}
