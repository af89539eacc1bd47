package spread

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/placement"
)

func TestTiers(t *testing.T) {
	// A node is z if it is in the client's zone, and o otherwise. c marks a contended one, and m a member.
	for nodes, want := range map[string][]Tier{
		"o z o z":      {OtherZone, Home, OtherZone, Home},
		"o o oc":       {Home, Home, Contended},
		"zm o o":       {Home, Home, Home},
		"om o o zc z":  {OtherZone, Home, OtherZone, Contended, Home},
		"zc oc oc o":   {Home, OtherZone, OtherZone, OtherZone},
		"zc zc o oc o": {Home, Home, OtherZone, OtherZone, OtherZone},
		"zc o o o":     {Contended, Home, OtherZone, OtherZone},
	} {
		var seen []Node
		for n := range strings.FieldsSeq(nodes) {
			seen = append(seen, Node{Follower: !strings.Contains(n, "m"), InZone: n[0] == 'z', Contended: strings.Contains(n, "c")})
		}
		if got := Tiers(seen); !slices.Equal(got, want) {
			t.Errorf("%s got %v, and not %v", nodes, got, want)
		}
	}
}

func TestEachGatewayGetsAboutAsManyGroupsAsAnother(t *testing.T) {
	for groups := 1; groups <= 100; groups++ {
		layout := &placement.Layout{Groups: make([]placement.Group, groups+1)} // The first has closed.
		for id := range groups {
			layout.Homes = append(layout.Homes, placement.Home{Group: placement.GroupID(id + 1)})
		}
		for gateways := 1; gateways <= 50; gateways++ {
			c := Divide(gateways, layout)
			held, sizes := make([]int, c.Count), make([]int, c.Count)
			for _, class := range c.OfGroup[1:] {
				held[class]++
			}
			for place := range gateways {
				sizes[c.OfGateway(place)]++
			}
			for class := range c.Count {
				fair := float64(groups*sizes[class]) / float64(gateways)
				if held[class] == 0 || sizes[class] != c.Size(Class(class), gateways) || math.Abs(float64(held[class])-fair) > 1 {
					t.Fatalf("%d groups were divided as %v, among gateways as %v", groups, held, sizes)
				}
			}
			if want := min(gateways, 3); groups == 47 && c.Count != want {
				t.Errorf("%d gateways are in %d classes, and not %d", gateways, c.Count, want)
			}
		}
	}
}
