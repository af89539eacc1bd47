package faults

import (
	"testing"

	client "github.com/cascade-kv/cascade"
)

func TestTheReplayOfAnInboxFindsPlantedFaults(t *testing.T) {
	a, b := client.Scored{Member: "a", Score: 2}, client.Scored{Member: "b", Score: 1}
	for name, plant := range map[string]func(s []inboxSighting){
		"":                      func([]inboxSighting) {},
		"a write applied twice": func(s []inboxSighting) { s[2].count++ },
		"a wrong pop":           func(s []inboxSighting) { s[2].members[0] = b },
		"a read of the past":    func(s []inboxSighting) { s[0].position = 7 },
		"a lost write":          func(s []inboxSighting) { s[3].members = nil },
	} {
		in := inbox{sightings: []inboxSighting{
			{position: 5, members: []client.Scored{a}},
			{position: 5, added: &a, count: 1},
			{position: 7, added: &b, count: 2, pops: 1, members: []client.Scored{a}},
			{position: 9, members: []client.Scored{b}},
		}}
		if plant(in.sightings); (in.replay() == nil) != (name == "") {
			t.Errorf("%q: the replay says %v", name, in.replay())
		}
	}
}
