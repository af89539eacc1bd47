package sim

import "github.com/cascade-kv/cascade/internal/wire"

// setSpace tells a running node how short of room its disk is. The disk takes writes all the same.
func (n *node) setSpace(space wire.Space) { n.setDisk(wire.DiskStatus{Space: space}) }

func (n *node) setDisk(disk wire.DiskStatus) {
	if p := n.process; p != nil {
		p.space = disk.Space
		p.input(func() { p.core.SetDisk(disk) })
	}
}
