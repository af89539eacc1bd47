package core

import (
	"github.com/cascade-kv/cascade/internal/wire"
)

// SetDisk takes the newest measurement of the node's disk.
func (c *Core) SetDisk(disk wire.DiskStatus) { c.host.Disk = disk }

// FinishCopies says whether half-built copies must go on despite a pause of the planner, to hear of what has been deleted.
func (c *Core) FinishCopies(must bool) { c.trees.FinishCopies(must) }
