package gateway

import (
	"maps"
	"slices"
	"sync"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

const (
	// maxClientCalls lets one lane have as many as may wait on a client's connection to a node.
	maxClientCalls = 16 << 10
	// keptPlaces is the most for which an idle connection keeps its tables.
	keptPlaces = 8
)

var (
	errManyCalls = wire.Refuse(wire.Overloaded, "too many of this client's requests for the shard wait on the gateway")
	errManyFeeds = wire.Refuse(wire.Overloaded, "too many of this client's watches wait on the gateway")
)

// lane is the requests that one fault holds up together: a shard's reads, or its writes.
type lane struct {
	shard  shard.ID
	writes bool
}

// ticket is what places knows of a request.
type ticket struct {
	call  wire.CallID // The client's.
	verb  wire.Verb
	shard shard.ID
}

func (t ticket) lane() lane { return lane{t.shard, t.verb == wire.Change} }

// places bounds one client's requests in flight. Feeds always wait, and have places of their own. A lane may take
// a place only while it has fewer than are free. So lanes that are stuck leave as many free as each of them holds.
type places struct {
	mu           sync.Mutex
	feeds, calls int
	lanes        map[lane]int
	routed       map[wire.CallID]wire.CallID // The router's id for each of the client's. Zero until it is known.
	grown        bool                        // The tables have passed keptPlaces.
}

// take returns why there is no place, or nil.
func (p *places) take(t ticket) *wire.Refusal {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.routed == nil {
		p.lanes, p.routed = map[lane]int{}, map[wire.CallID]wire.CallID{}
	}
	switch {
	case t.verb.IsFeed() && p.feeds >= wire.MaxClientFeeds:
		return errManyFeeds
	case t.verb.IsFeed():
		p.feeds++
	case p.lanes[t.lane()] >= maxClientCalls-p.calls:
		return errManyCalls
	default:
		p.lanes[t.lane()]++
		p.calls++
	}
	p.routed[t.call], p.grown = 0, p.grown || p.feeds+p.calls > keptPlaces
	return nil
}

func (p *places) free(t ticket) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.routed, t.call)
	if t.verb.IsFeed() {
		p.feeds--
	} else {
		p.calls--
		if p.lanes[t.lane()]--; p.lanes[t.lane()] == 0 {
			delete(p.lanes, t.lane())
		}
	}
	if p.grown && p.feeds+p.calls == 0 {
		p.lanes, p.routed, p.grown = nil, nil, false
	}
}

// noteRouted takes the router's id for a call, unless that has ended already.
func (p *places) noteRouted(call, id wire.CallID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if _, open := p.routed[call]; open {
		p.routed[call] = id
	}
}

// routedAs returns the router's id for a call, or zero.
func (p *places) routedAs(call wire.CallID) wire.CallID {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.routed[call]
}

func (p *places) allRouted() []wire.CallID {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Collect(maps.Values(p.routed))
}
