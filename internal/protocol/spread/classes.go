package spread

import "github.com/cascade-kv/cascade/internal/placement"

// groupsPerClass balances a gateway's frames to the followers, which fill as its groups get fewer, against
// its clients' frames, which are spread over more connections. See journal/followers-in-turn.md.
const groupsPerClass = 16

// Class numbers a part of a pool of gateways, from zero. Its gateways get the requests of only some groups.
type Class int

// Classes divides a pool and a cluster's groups. It follows from their sizes alone, so all clients
// of one pool agree. Any gateway serves any group, so clients that disagree only make frames emptier.
type Classes struct {
	Count   int
	OfGroup []Class // By placement.GroupID.
}

// Divide gives each class a share of the groups in proportion to its gateways, of which there is at least one.
func Divide(gateways int, layout *placement.Layout) Classes {
	used := make([]bool, len(layout.Groups))
	groups := 0
	for _, home := range layout.Homes {
		groups += count(!used[home.Group])
		used[home.Group] = true
	}
	c := Classes{Count: min(gateways, (groups+groupsPerClass-1)/groupsPerClass), OfGroup: make([]Class, len(used))}
	class, dealt := Class(0), 0
	covered := c.Size(0, gateways) // The gateways of the classes so far.
	for id := range used {
		if !used[id] {
			continue
		}
		if (2*dealt+1)*gateways > 2*covered*groups { // The group's middle lies beyond their share.
			class++
			covered += c.Size(class, gateways)
		}
		c.OfGroup[id] = class
		dealt++
	}
	return c
}

// OfGateway returns the class of the gateway at a place in the pool's sorted list.
func (c Classes) OfGateway(place int) Class { return Class(place % c.Count) }

// Size returns how many of a pool's gateways are in a class.
func (c Classes) Size(class Class, gateways int) int {
	return (gateways + c.Count - 1 - int(class)) / c.Count
}
