package sim

import (
	"fmt"
	"strings"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// traceFrame writes a line for each message, with ">" for one that is sent and
// "x" for one that is lost.
func (c *cluster) traceFrame(l *link, frame []byte, lost bool) {
	arrow := ">"
	if lost {
		arrow = "x"
	}
	d := wire.NewDecoder(frame)
	for id, m := d.Next(); m != nil; id, m = d.Next() {
		c.logf("  %s %s %s shard %d: %s %s", l.from.ID, arrow, l.to.ID, id, kindOf(m), describeMessage(m))
	}
}

func describeMessage(m wire.Message) string {
	switch m := m.(type) {
	case *wire.Append:
		return fmt.Sprintf("to=%d epoch=%d attempt=%d prev=%s commit=%d round=%d %s",
			m.To, m.Epoch, m.Attempt, describePoint(m.Prev), m.Commit, m.Round, describeEntries(m.Entries))
	case *wire.Padding:
		return fmt.Sprint(len(m.Bytes), " bytes")
	case *wire.Feed:
		return fmt.Sprintf("ticket=%d pace=%d %s", m.Ticket, m.Pace, describeEntries(m.Entries))
	}
	return strings.TrimPrefix(fmt.Sprintf("%+v", m), "&")
}

func describeEntries(entries []shard.Entry) string {
	if len(entries) == 0 {
		return "[]"
	}
	return fmt.Sprintf("[%d..%d]", entries[0].Position, entries[len(entries)-1].Position)
}

func describePoint(p shard.Point) string { return fmt.Sprintf("%d@%d", p.Position, p.Epoch) }

// describe returns a line for every copy of a shard, for a failure's message.
func (c *cluster) describe(id shard.ID) string {
	var b strings.Builder
	fmt.Fprintf(&b, "\n  stored: %+v", c.store.config(id))
	for _, n := range c.holders(id) {
		if n.process == nil {
			fmt.Fprintf(&b, "\n  %s: down, boots %v", n.ID, n.disk.boots)
			continue
		}
		s := n.status(id)
		fmt.Fprintf(&b, "\n  %s: boots %v %s epoch=%d parent=%s committed=%s last=%s age=%v %s",
			n.ID, n.disk.boots, s.Role, s.Config.Epoch, s.Parent, describePoint(s.Committed), describePoint(s.Last), s.Age, s.Problem)
	}
	return b.String()
}

func (c *cluster) holders(id shard.ID) (nodes []*node) {
	for _, holder := range c.layout.Keepers(id) {
		nodes = append(nodes, c.byID[holder])
	}
	return nodes
}
