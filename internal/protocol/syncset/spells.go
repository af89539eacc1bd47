package syncset

import (
	"slices"
	"time"
)

// If the other disks are slow most of the time, one that is always slow stands out too briefly for slowness to
// count. But overload hits each member hardest in turn. So a disk is slow too if it was the only slow one both before
// and after the others hid it for slowAfter, and meanwhile has never been quick, nor seen another stand out.
const (
	slowSpells  = 2
	spellMemory = 30 * time.Second
)

type spells struct {
	count     int
	hiddenFor time.Duration // How long the others have been slow since the last.
}

func (p *primary) countSpells(disk *progress, members []*progress) {
	standsOut := func(m *progress) bool { return m != disk && !m.keepsUpWith(members) }
	lags := func(m *progress) bool { return m != disk && m.delay.smooth > quickBelow+m.delay.leeway }
	switch s, d := &disk.spells, disk.delay; {
	case d.smooth <= slowPairFloor+d.leeway || s.hiddenFor > spellMemory || slices.ContainsFunc(members, standsOut):
		*s = spells{}
	case slices.ContainsFunc(members, lags):
		s.hiddenFor += Tick
	case disk.keepsUpWith(members) || !d.current || !d.dueToDisk(p.host.Now) || p.host.Peers.Busy():
	case s.count == 0 || s.hiddenFor >= slowAfter:
		*s = spells{count: s.count + 1}
	}
}
