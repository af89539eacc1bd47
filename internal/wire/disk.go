package wire

import "time"

// Space says how short of room a node's disk is.
type Space uint8

// The degrees of Space, in order.
const (
	Ample Space = iota
	// Full means that only the reserve is left. The node's sync sets take only deletes.
	Full
	// Exhausted means that most of the reserve has gone too. A follower pauses its feed.
	Exhausted
)

// DiskStatus describes the file system under a node's folder.
type DiskStatus struct {
	Bytes   int64 `json:"bytes"`
	Free    int64 `json:"free_bytes"`
	Reserve int64 `json:"reserve_bytes"` // With less than this free, the disk is full.
	Space   Space `json:"space,omitempty"`
	// Stalled is how long the disk has been too far behind to take more, once that has lasted.
	Stalled time.Duration `json:"stalled_ns,omitempty"`
	// Overdue is how long the log has waited for one sync, once that has lasted. A light load takes long to stall a disk that hangs.
	Overdue time.Duration `json:"overdue_ns,omitempty"`
	// SlowSync is how long a sync of the log took that has lately ended, if that was a second or more.
	SlowSync time.Duration `json:"slow_sync_ns,omitempty"`
	// Unread is how long reads of the state have waited without the end of any, once that has lasted.
	Unread time.Duration `json:"unread_ns,omitempty"`

	// The rest is for the node's own use. Once its log passes LogLimit, unless that is zero, writing
	// out what it has taken would exhaust the disk. Spare is what it may still spend on new rows then.
	LogLimit uint64 `json:"-"`
	Spare    int64  `json:"-"`
}

// Behind returns how long the disk has been stalled, overdue or unread, or zero.
func (d DiskStatus) Behind() time.Duration { return max(d.Stalled, d.Overdue, d.Unread) }

// Sound reports that the disk has room, and is not behind.
func (d DiskStatus) Sound() bool { return d.Space == Ample && d.Behind() == 0 }

// pressure walks a secondary's word on its disk, in one number.
func (c *codec) pressure(backlogged *bool, space *Space) {
	packed := uint16(*space) << 1
	if *backlogged {
		packed |= 1
	}
	if number(c, &packed); c.decoding {
		*backlogged, *space = packed&1 != 0, Space(packed>>1)
	}
}
