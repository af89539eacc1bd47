package command

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// group is one consumer group of a stream. Its own record and its consumers' are logged once, by save.
type group struct {
	Group
	stream        *stream
	name          []byte
	pendingPrefix []byte
	stored        Group
	consumers     map[string]*consumer // Those that the command has met.
	lostFirst     bool                 // FirstPending is only a bound.
}

type consumer struct {
	Consumer
	name   []byte
	stored Consumer // Zero for a new one, whose Active differs.
}

// group returns nil if there is none of this name.
func (s *stream) group(name []byte) *group {
	if s.groups == 0 || len(name) > maxGroupBytes {
		return nil
	}
	if value, found := s.element(groupName(name)); found {
		return s.groupOf(name, value)
	}
	return nil
}

func (s *stream) groupOf(name, value []byte) *group {
	stored := parseGroup(value)
	return &group{Group: stored, stored: stored, stream: s, name: name, pendingPrefix: prefixIn(name, pendingMark), consumers: map[string]*consumer{}}
}

// allGroups returns them in the order of their names.
func (s *stream) allGroups() (groups []*group) {
	if s.groups > 0 {
		s.walk(shard.Walk{Prefix: groupPrefix, Expect: s.groups}, func(name, value []byte) bool {
			groups = append(groups, s.groupOf(bytes.Clone(name[len(groupPrefix):]), value))
			return s.runner.hold(item{name, value}) && len(groups) < s.groups
		})
	}
	return groups
}

// withGroup runs do on the group that the first argument names, and saves any change.
func (r *Runner) withGroup(do func(*group) *wire.Refusal) *wire.Refusal {
	return r.withStream(func(s *stream) *wire.Refusal {
		g := s.group(r.args[0])
		if g == nil {
			r.lackGroup(s.key, r.args[0], "")
			return nil
		}
		defer g.save()
		return do(g)
	})
}

// lackGroup replies with an error whose first word clients match on.
func (r *Runner) lackGroup(key, name []byte, where string) {
	r.out.Failure(fmt.Sprintf("NOGROUP No such key '%s' or consumer group '%.*s'%s", shard.NameOf(key), maxGroupBytes, name, where))
}

func checkConsumer(name []byte) *wire.Refusal {
	if len(name) > maxConsumerBytes {
		return wire.Refuse(wire.TooLarge, "a consumer's name has %d bytes; the limit is %d", len(name), maxConsumerBytes)
	}
	return nil
}

func (g *group) save() {
	if g.Pending <= 0 {
		g.FirstPending = StreamID{}
	} else if g.lostFirst {
		g.eachPending(allIDs, forward, 1, func(id StreamID, _ Delivery) bool {
			g.FirstPending = id
			return false
		})
	}
	for _, name := range slices.Sorted(maps.Keys(g.consumers)) {
		if c := g.consumers[name]; c != nil && c.Consumer != c.stored {
			g.stream.change(shard.PutElement, g.consumerName(c.name), c.value())
		}
	}
	if g.Group != g.stored {
		g.stream.change(shard.PutElement, groupName(g.name), g.value())
	}
}

func (g *group) consumerName(name []byte) []byte {
	return append(prefixIn(g.name, consumerMark), name...)
}

// consumer returns nil if there is none of this name.
func (g *group) consumer(name []byte) *consumer {
	c, met := g.consumers[string(name)]
	if !met && len(name) <= maxConsumerBytes {
		if value, found := g.stream.element(g.consumerName(name)); found {
			c = &consumer{Consumer: parseConsumer(value), name: name, stored: parseConsumer(value)}
		}
		g.consumers[string(name)] = c
	}
	return c
}

// enrol returns a consumer, which it creates if need be.
func (g *group) enrol(name []byte) *consumer {
	if g.consumer(name) == nil {
		g.consumers[string(name)] = &consumer{Consumer: Consumer{Seen: g.stream.runner.tellTime(), Active: -1}, name: name}
		g.Consumers++
	}
	return g.consumer(name)
}

// allConsumers returns them in the order of their names.
func (g *group) allConsumers() (consumers []*consumer) {
	if prefix := prefixIn(g.name, consumerMark); g.Consumers > 0 {
		g.stream.walk(shard.Walk{Prefix: prefix, Expect: int(g.Consumers)}, func(name, value []byte) bool {
			consumers = append(consumers, &consumer{Consumer: parseConsumer(value), name: bytes.Clone(name[len(prefix):])})
			return g.stream.runner.hold(item{name, value}) && int64(len(consumers)) < g.Consumers
		})
	}
	return consumers
}

// eachPending starts at the first, and so passes none that were acknowledged before it.
func (g *group) eachPending(ids idRange, d direction, count int, visit func(StreamID, Delivery) bool) {
	if ids.from.before(g.FirstPending) {
		ids.from = g.FirstPending
	}
	g.stream.walkIDs(g.pendingPrefix, ids, d, min(count, int(g.Pending)), func(id StreamID, value []byte) bool {
		return visit(id, parseDelivery(value))
	})
}

// pending is a Delivery with its entry's id.
type pending struct {
	id StreamID
	Delivery
}

// findPending returns up to count deliveries that are wanted, of one consumer unless that is nil.
func (g *group) findPending(ids idRange, of *consumer, count int, wanted func(Delivery) bool) (found []pending) {
	left := g.Pending
	if of != nil {
		left = of.Pending
	}
	if left > 0 && count > 0 {
		g.eachPending(ids, forward, int(g.Pending), func(id StreamID, d Delivery) bool {
			if of != nil && !bytes.Equal(d.Consumer, of.name) {
				return true
			}
			if left--; (wanted == nil || wanted(d)) && g.stream.runner.holdEntry(d.Consumer) {
				found = append(found, pending{id, d})
			}
			return left > 0 && len(found) < count
		})
	}
	return found
}

// delivery returns nil unless an entry is pending.
func (g *group) delivery(id StreamID) *Delivery {
	if g.Pending <= 0 || id.before(g.FirstPending) {
		return nil
	}
	if value, found := g.stream.element(id.appendStored(g.pendingPrefix)); found {
		return new(parseDelivery(value))
	}
	return nil
}

// deliver replaces an entry's earlier delivery, which may be nil.
func (g *group) deliver(id StreamID, earlier *Delivery, to *consumer, at shard.WallTime, count int64) {
	if earlier != nil {
		g.uncount(earlier)
	} else if g.Pending++; g.Pending == 1 || id.before(g.FirstPending) {
		g.FirstPending = id
	}
	to.Pending++
	g.stream.change(shard.PutElement, id.appendStored(g.pendingPrefix), Delivery{at, count, to.name}.value())
}

// settle ends a delivery.
func (g *group) settle(id StreamID, d *Delivery) {
	g.uncount(d)
	g.Pending--
	g.lostFirst = g.lostFirst || id == g.FirstPending
	g.stream.change(shard.DeleteElement, id.appendStored(g.pendingPrefix), nil)
}

func (g *group) uncount(d *Delivery) {
	if owner := g.consumer(d.Consumer); owner != nil {
		owner.Pending--
	}
}

// advance notes that the group has been given a new entry. It keeps Read as Redis does.
func (g *group) advance(id StreamID) {
	if s := g.stream; g.Read != unknownRead && !g.Last.before(s.first) && !s.hasGapFrom(g.Last) {
		g.Read++
	} else if s.Added > 0 {
		g.Read = s.addedThrough(id)
	}
	g.Last = id
}

// lag returns how many entries the group has yet to be given, if that can be told without a walk.
func (g *group) lag() (lag int64, known bool) {
	s, read := g.stream, g.Read
	if s.Added == 0 {
		return 0, true
	}
	if read == unknownRead || s.hasGapFrom(g.Last) {
		read = s.addedThrough(g.Last)
	}
	return s.Added - read, read != unknownRead
}

// destroy removes the group with all that it has.
func (g *group) destroy() {
	s := g.stream
	for _, p := range g.findPending(allIDs, nil, int(g.Pending), nil) {
		s.change(shard.DeleteElement, p.id.appendStored(g.pendingPrefix), nil)
	}
	for _, c := range g.allConsumers() {
		s.change(shard.DeleteElement, g.consumerName(c.name), nil)
	}
	s.groups--
	s.change(shard.DeleteElement, groupName(g.name), nil)
}

// dismiss removes a consumer, and returns how many deliveries it had.
func (g *group) dismiss(c *consumer) int {
	found := g.findPending(allIDs, c, int(c.Pending), nil)
	for _, p := range found {
		g.settle(p.id, &p.Delivery)
	}
	g.Consumers--
	g.consumers[string(c.name)] = nil
	g.stream.change(shard.DeleteElement, g.consumerName(c.name), nil)
	return len(found)
}
