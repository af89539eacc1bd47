package sim

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/replica"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// diskState implements replica.State. Only a flush, an install or a rebase makes
// any of it durable.
type diskState struct{ *disk }

func (s diskState) Applied(id shard.ID) (shard.Point, shard.LogTime) {
	return s.states[id].point, s.states[id].receipt.Time
}

func (s diskState) Apply(id shard.ID, entries []shard.Entry) error {
	c := s.node.cluster
	s.node.charge(entryPrice, len(entries))
	entries = slices.Clone(entries)
	shard.Detach(entries)
	for _, e := range entries {
		if at := s.states[id].point; !e.Follows(at) {
			c.failf("P2: %s applied %s to shard %d at %s", s.node.ID, describePoint(e.Point), id, describePoint(at))
		}
		s.states[id] = s.states[id].apply(e)
	}
	c.truths[id].applied(s.node)
	return nil
}

func (s diskState) Lookup(id shard.ID, key []byte) (shard.Row, error) {
	if s.failing {
		return shard.Row{}, errDisk
	}
	row := s.states[id].rows[string(key)]
	if p := s.node.process; p != nil {
		p.lookedUp += len(row.Value)
	}
	return row, nil
}

// receiptPage is small, so that an index often takes several steps.
const (
	receiptPage     = 32
	realReceiptPage = 4096
)

func (s diskState) ReceiptsAfter(id shard.ID, last shard.Receipt, visit func(shard.Receipt)) (bool, error) {
	if p := s.node.process; last.Position == 0 && last.Time == 0 && p.visitOldReceipts(id, visit) {
		return true, nil
	}
	rest := slices.DeleteFunc(s.states[id].receipts(), func(r shard.Receipt) bool { return r.Position <= last.Position })
	page := receiptPage
	if s.node.machine != nil {
		page = realReceiptPage
	}
	s.node.charge(receiptPrice, min(len(rest), page))
	for _, receipt := range rest[:min(len(rest), page)] {
		visit(receipt)
		s.node.process.indexed++
	}
	return len(rest) > page, nil
}

// visitOldReceipts makes an index as dear as after minutes of load. It reports whether that has filled a page.
func (p *process) visitOldReceipts(id shard.ID, visit func(shard.Receipt)) bool {
	count := min(p.cluster.oldReceipts-p.oldIndexed[id], realReceiptPage)
	p.node.charge(receiptPrice, count)
	for range count {
		visit(shard.Receipt{})
	}
	if p.oldIndexed[id] += count; p.oldIndexed[id] < realReceiptPage { // A longer one is paid for once, or its last look would begin it anew.
		delete(p.oldIndexed, id)
	}
	return count == realReceiptPage
}

func (s diskState) Expired(id shard.ID, now shard.WallTime, limit int) ([]shard.Row, error) {
	var due []shard.Row
	for key, row := range s.states[id].rows {
		if row.ExpiresAt != 0 && row.ExpiresAt <= now {
			due = append(due, shard.Row{Key: []byte(key), Type: row.Type})
		}
	}
	slices.SortFunc(due, func(a, b shard.Row) int { return bytes.Compare(a.Key, b.Key) })
	return due[:min(len(due), limit)], nil
}

func (s diskState) MayBeDue(id shard.ID, key []byte, now shard.WallTime) bool {
	row := s.states[id].rows[string(key)]
	return row.Due(now)
}

func (s diskState) NextExpiry(id shard.ID) (next shard.WallTime) {
	for _, row := range s.states[id].rows {
		if row.ExpiresAt != 0 && (next == 0 || row.ExpiresAt < next) {
			next = row.ExpiresAt
		}
	}
	return next
}

func (s diskState) Rebase(id shard.ID, tail []shard.Entry, origin shard.Point) error {
	if origin == s.states[id].point {
		s.install(id, s.states[id])
		return nil
	}
	committed := s.states[id].point.Position
	if err := s.Apply(id, tail); err != nil {
		return err
	}
	renamed, last := *s.states[id], s.states[id].point
	renamed.point, renamed.next, renamed.rows = origin, nil, maps.Clone(renamed.rows)
	for key, row := range renamed.rows {
		if row.Version > committed {
			row.Version = shard.KeptVersion([]byte(key), row.Version, origin.Position)
			renamed.rows[key] = row
		}
	}
	s.install(id, &renamed)
	s.node.cluster.truths[id].rebased(s.node, last, &renamed)
	return nil
}

func (diskState) WarmWrites([]shard.Key) {}

func (s diskState) Backlogged() bool { return s.backlogged }

func (d *disk) install(id shard.ID, im *image) { d.states[id], d.durableStates[id] = im, im }

// Fetch implements replica.Snapshots. The transfer fails if the donor stops or is
// cut off on the way. It keeps to the layout's pace, and the donor keeps the log after
// it. The new state is durable before the core hears of it.
func (p *process) Fetch(id shard.ID, from shard.NodeID, atLeast shard.Position) {
	c, donor := p.cluster, p.cluster.byID[from]
	c.logf("%s shard %d: asks %s for a snapshot from %d on", p.node.ID, id, from, atLeast)
	there, back := c.network.link(p.node, donor), c.network.link(donor, p.node)
	report := func(installed bool) { p.input(func() { p.core.Fetched(id, installed) }) }
	c.after(3*there.delay, func() {
		source, im := donor.process, donor.disk.states[id]
		reachable := func() bool { return source != nil && source.alive() && !source.paused && there.open() && back.open() }
		if c.noDonors || !reachable() || !source.core.CanDonate(id) || im.point.Position < atLeast {
			c.after(back.delay, func() { report(false) })
			return
		}
		takes := back.delay + c.upTo(c.snapshotTime)
		if pace := p.node.layout.PaceOf(id, p.node.ID); pace != 0 {
			takes += time.Duration(im.bytes) * time.Second / time.Duration(pace)
		}
		source.holds = append(source.holds, logHold{id, im.point.Position, c.now.add(takes + holdTime)})
		c.after(takes, func() {
			installed := p.alive() && reachable() && !c.chance(c.snapshotFailures) && p.core.FateOf(id, im.point) != replica.Ahead
			if p.space == wire.Exhausted && len(im.rows) >= len(p.node.disk.states[id].rows) {
				installed = false // Such a disk takes only a snapshot that frees space.
			}
			if installed {
				p.node.disk.install(id, im)
				p.fetched += im.bytes
			}
			report(installed)
		})
	})
}

func (s diskState) RequestsAfter(id shard.ID, last *shard.Receipt, before shard.LogTime, visit func(shard.RequestID)) (bool, error) {
	if s.node.process.sieveOldReceipts(id, last, visit) {
		return true, nil
	}
	rest := slices.DeleteFunc(s.states[id].receipts(), func(r shard.Receipt) bool { return r.Position <= last.Position || r.Time >= before })
	page := receiptPage
	if s.node.machine != nil {
		page = realReceiptPage
	}
	s.node.charge(requestPrice, min(len(rest), page))
	for _, receipt := range rest[:min(len(rest), page)] {
		visit(receipt.Request)
		last.Position, last.Time = receipt.Position, receipt.Time
	}
	return len(rest) > page, nil
}

// sieveOldReceipts also pays for those of the last five seconds, which are indexed. It moves last past them all.
func (p *process) sieveOldReceipts(id shard.ID, last *shard.Receipt, visit func(shard.RequestID)) bool {
	count := min(p.cluster.oldReceipts-p.oldSieved[id], realReceiptPage)
	if count <= 0 {
		return false
	}
	indexed := count * 5000 / int(shard.RequestMemory)
	p.node.charge(requestPrice, count-indexed)
	p.node.charge(receiptPrice, indexed)
	visit(shard.NameRequest([]byte("old")))
	p.oldSieved[id], last.Time = p.oldSieved[id]+count, 1
	return true
}
