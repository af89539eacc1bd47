package sim

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	localDelay = 100 * time.Microsecond // One way, within a region.
	// socketBytes is how much may be sent and unread before a sender sees a backlog.
	socketBytes = 512 << 10
	// byteTime gives every lane 100 MB/s.
	byteTime = 10 * time.Nanosecond
	// resendAfter is when TCP first sends a lost packet again.
	resendAfter = 200 * time.Millisecond
	// dialTrips is how many round trips a new connection takes.
	dialTrips = 3
	// redialEvery is the least time between two refused connections on a link.
	redialEvery = 50 * time.Millisecond
)

// weather is what happens to frames at random.
type weather struct {
	loss, duplicates, strays float64       // A stray leaves its lane's order.
	jitter, strayFor         time.Duration // Upper bounds.
}

// network carries frames between nodes.
type network struct {
	cluster   *cluster
	links     [][]*link // By sender and receiver.
	weather   weather
	frames    int // Sent so far.
	probes    int // Sent since a story began counting.
	counting  bool
	dialsFrom moment       // Unless it is zero, a lane that was last used before it must be dialled.
	decoder   wire.Decoder // For tap.
}

// link is one direction between two nodes.
type link struct {
	from, to  *node
	delay     time.Duration
	lanes     [wire.Lanes]lane
	used      bool // Since either end last stopped.
	refusedAt moment
	closedAt  moment
	lateUntil moment // When the last frame that a fault has delayed arrives. That can outlast the fault.
	bytes     int    // Sent since a story's mark.
	obstruction
}

const packetBytes = 1400

// unackedTimeout is when a real lane gives up a connection that acknowledges nothing.
const unackedTimeout = 2 * time.Second

// obstruction is what a fault does to a link.
type obstruction struct {
	cut     bool             // Frames are lost.
	held    [wire.Lanes]bool // Frames wait, as TCP makes them, until the link heals.
	narrow  bool             // A frame that needs a full-sized packet waits, with all behind it.
	redials bool             // After unackedTimeout they are lost instead, and the lane starts again.
	extra   time.Duration
	loses   float64  // The share of packets that TCP must send again.
	dropped []string // The kinds of message that are lost. Feed@2 means only those of shard 2.
}

// bottleneck is a queue that the frames of several links share.
type bottleneck struct {
	byteTime time.Duration // Zero for no such queue.
	freeAt   moment
}

// pass returns when a frame that comes now has left the queue.
func (b *bottleneck) pass(now moment, frame []byte) moment {
	b.freeAt = max(b.freeAt, now).add(time.Duration(len(frame)) * b.byteTime)
	return b.freeAt
}

// uplink is one queue that all of a node's frames to other regions share.
type uplink struct {
	bottleneck
	nearToo bool // So do those within its region.
}

type lane struct {
	stream
	freeAt, arrivesAt moment
	redialAt          moment
	unread            int // Bytes sent, and neither lost nor read.
	inInbox           int // The part of those that has reached the receiver.
	waiting           [][]byte
}

func (w *network) connect() {
	c := w.cluster
	for _, from := range c.nodes {
		row := make([]*link, len(c.nodes))
		for i, to := range c.nodes {
			row[i] = &link{from: from, to: to, delay: c.delay(from.Region, to.Region)}
			for lane := range wire.Lanes {
				row[i].lanes[lane].stream = c.seed.stream(from.ID, to.ID, lane)
			}
		}
		w.links = append(w.links, row)
	}
}

func (c *cluster) delay(from, to shard.Region) time.Duration {
	return localDelay + c.layout.Distances.Between(from, to)/2
}

func (w *network) link(from, to *node) *link { return w.links[from.index][to.index] }

// Backlog implements peer.Network.
func (p *process) Backlog(to shard.NodeID, lane wire.Lane) int {
	return max(0, p.cluster.network.link(p.node, p.cluster.byID[to]).lanes[lane].unread-socketBytes)
}

// Send implements peer.Network.
func (p *process) Send(to shard.NodeID, lane wire.Lane, frame []byte) {
	c, w := p.cluster, &p.cluster.network
	if c.byID[to] == nil || to == p.node.ID {
		c.failf("%s sent a frame to %q", p.node.ID, to)
		return
	}
	l := w.link(p.node, c.byID[to])
	l.used, l.bytes, w.frames = true, l.bytes+len(frame), w.frames+1
	if len(frame) > wire.MaxFrameBytes {
		c.failf("%s sent a frame of %d bytes", p.node.ID, len(frame))
	}
	p.paySending(&l.lanes[lane], frame)
	if lane == wire.Live {
		p.checkFences(frame)
	}
	if lane == wire.Control {
		w.countProbes(frame)
	}
	frame = l.filter(frame)
	lost := l.cut || len(frame) == 0 || l.lanes[lane].chance(w.weather.loss)
	if c.trace != nil {
		c.traceFrame(l, frame, lost)
	}
	if lost {
		return
	}
	w.post(l, lane, frame)
	if l.lanes[lane].chance(w.weather.duplicates) {
		w.post(l, lane, slices.Clone(frame))
	}
}

// tap starts to read a frame for a check. The next tap ends that.
func (w *network) tap(frame []byte) *wire.Decoder {
	w.decoder.Reset(frame)
	return &w.decoder
}

func (w *network) countProbes(frame []byte) {
	if !w.counting {
		return
	}
	d := wire.NewDecoder(frame)
	for _, m := d.Next(); m != nil; _, m = d.Next() {
		if _, probe := m.(*wire.Probe); probe {
			w.probes++
		}
	}
}

// filter returns a copy of a frame, without the kinds of message that are dropped.
func (l *link) filter(frame []byte) []byte {
	if len(l.dropped) == 0 {
		return slices.Clone(frame)
	}
	var kept wire.Encoder
	d := wire.NewDecoder(frame)
	for id, m := d.Next(); m != nil; id, m = d.Next() {
		if !slices.Contains(l.dropped, kindOf(m)) && !slices.Contains(l.dropped, fmt.Sprint(kindOf(m), "@", id)) {
			kept.Add(d.From, id, m)
		}
	}
	return kept.Take()
}

// kindOf names a message. Its longer forms have the same name.
func kindOf(m wire.Message) string {
	return strings.TrimPrefix(strings.TrimPrefix(reflect.TypeOf(m).Elem().Name(), "Dated"), "Full")
}

func (w *network) post(l *link, which wire.Lane, frame []byte) {
	lane := &l.lanes[which]
	now, tooLarge := w.cluster.now, l.narrow && len(frame) > packetBytes
	if l.redials && (tooLarge || now < lane.redialAt) {
		if now >= lane.redialAt {
			lane.redialAt = now.add(unackedTimeout)
		}
		return
	}
	lane.unread += len(frame)
	if l.held[which] = l.held[which] || tooLarge; l.held[which] {
		lane.waiting = append(lane.waiting, frame)
		return
	}
	w.carry(l, lane, frame)
}

// needsDial reports that a lane has not been used since dialsFrom, or since either end started.
func (w *network) needsDial(l *link, lane *lane) bool {
	from, to := l.from.process, l.to.process
	return w.dialsFrom != 0 && from != nil && to != nil && lane.arrivesAt < max(w.dialsFrom, from.startedAt, to.startedAt)
}

func (w *network) carry(l *link, lane *lane, frame []byte) {
	c := w.cluster
	if w.needsDial(l, lane) {
		lane.freeAt = c.now.add(2 * dialTrips * l.delay)
		l.from.charge(handshakePrice, l.connections())
		l.to.charge(handshakePrice, l.connections())
	}
	lane.freeAt = max(lane.freeAt, c.now).add(time.Duration(len(frame)) * byteTime)
	if up := &l.from.uplink; up.byteTime > 0 && (up.nearToo || l.from.Region != l.to.Region) {
		lane.freeAt = max(lane.freeAt, up.pass(c.now, frame))
	}
	if in := l.to.inlet; in != nil && l.from.Region != l.to.Region {
		lane.freeAt = max(lane.freeAt, in.pass(c.now, frame))
	}
	at := lane.freeAt.add(l.delay + l.extra + lane.upTo(l.delay/50+w.weather.jitter))
	if l.extra > 0 {
		l.lateUntil = max(l.lateUntil, at)
	}
	for wait := resendAfter; l.loses > 0 && at > lane.arrivesAt && lane.chance(l.loses); wait *= 2 {
		at = at.add(wait)
	}
	if lane.chance(w.weather.strays) {
		at = at.add(lane.upTo(w.weather.strayFor))
	} else {
		at = max(at, lane.arrivesAt)
		lane.arrivesAt = at
	}
	c.at(at, func() { w.arrive(l, lane, frame) })
}

// arrive hands a frame to whichever process runs there now.
func (w *network) arrive(l *link, lane *lane, frame []byte) {
	c, p := w.cluster, l.to.process
	if p == nil {
		lane.unread -= len(frame)
		if !l.to.dark && c.now.sub(l.refusedAt) > redialEvery {
			l.refusedAt = c.now
			w.close(w.link(l.to, l.from))
		}
		return
	}
	lane.inInbox += len(frame)
	p.inputFrom(lane, func() {
		lane.unread, lane.inInbox = lane.unread-len(frame), lane.inInbox-len(frame)
		if lane == &l.lanes[wire.Live] {
			p.hear(frame)
		}
		p.lent = append(p.lent, frame)
		if err := p.core.Deliver(l.from.ID, frame); err != nil {
			c.failf("%s: %w", l.to.ID, err)
		}
	})
}

// close tells a link's receiver that its connection has closed.
func (w *network) close(l *link) {
	l.closedAt = w.cluster.now
	if p := l.to.process; p != nil && !l.cut && !l.held[wire.Control] {
		w.cluster.after(l.delay+l.extra, func() { p.input(func() { p.core.Closed(l.from.ID) }) })
	}
}

func (w *network) closeAll(n *node) {
	for _, l := range w.links[n.index] {
		if back := w.link(l.to, n); l.used || back.used {
			l.used, back.used = false, false
			w.close(l)
		}
	}
}

// discardUnread forgets the frames in the inbox of a process that has ended.
func (w *network) discardUnread(n *node) {
	for _, row := range w.links {
		for i := range row[n.index].lanes {
			lane := &row[n.index].lanes[i]
			lane.unread, lane.inInbox = lane.unread-lane.inInbox, 0
		}
	}
}

// connections returns how many a lane starts with.
func (l *link) connections() int {
	if l.from.Region != l.to.Region {
		return 2
	}
	return 1
}

func (l *link) hold() { l.held = [wire.Lanes]bool{true, true, true} }

// open reports that a connection could be made over the link.
func (l *link) open() bool { return !l.cut && !l.held[wire.Bulk] }

// heal ends a link's obstruction, and sends on what waited.
func (w *network) heal(l *link) {
	l.obstruction = obstruction{}
	for lane := range wire.Lanes {
		w.release(l, lane)
	}
}

// thaw heals a link as TCP does. Each lane that was stopped has backed off, and
// resumes in its own time.
func (w *network) thaw(l *link, longest time.Duration) {
	if l.cut {
		l.hold()
	}
	l.obstruction = obstruction{held: l.held}
	for lane := range wire.Lanes {
		if l.held[lane] {
			w.cluster.after(w.cluster.upTo(longest), func() { w.release(l, lane) })
		}
	}
}

func (w *network) release(l *link, which wire.Lane) {
	lane := &l.lanes[which]
	for _, frame := range lane.waiting {
		w.carry(l, lane, frame)
	}
	l.held[which], lane.waiting = false, nil
}

func (w *network) healAll() {
	w.weather = weather{}
	for _, l := range slices.Concat(w.links...) {
		w.heal(l)
	}
}

// between returns the links from some nodes to others.
func (w *network) between(from, to []*node) (links []*link) {
	for _, a := range from {
		for _, b := range to {
			if a != b {
				links = append(links, w.link(a, b))
			}
		}
	}
	return links
}
