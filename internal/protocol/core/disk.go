package core

import (
	"github.com/cascade-kv/cascade/internal/wire"
)

// SetDisk takes the newest measurement of the node's disk.
func (c *Core) SetDisk(disk wire.DiskStatus) { c.host.Disk = disk }

// SetOverworked says whether the node gets a fair amount of processor time, and has work for more.
func (c *Core) SetOverworked(is bool) { c.host.Overworked = is }

// FinishCopies says whether half-built copies must go on despite a pause of the planner, to hear of what has been deleted.
func (c *Core) FinishCopies(must bool) { c.trees.FinishCopies(must) }
