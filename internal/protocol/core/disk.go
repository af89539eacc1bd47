package core

import "github.com/cascade-kv/cascade/internal/wire"

// SetDisk takes the newest measurement of the node's disk.
func (c *Core) SetDisk(disk wire.DiskStatus) { c.host.Disk = disk }
