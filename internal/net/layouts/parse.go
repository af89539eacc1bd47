// Package layouts carries layouts from servers to routers. A server keeps a History, which answers with a whole
// layout or with the changes since an older one. A router reads those answers, and has a Fetcher for its seeds.
package layouts

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/cascade-kv/cascade/internal/placement"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Parse reads the answer to a wire.Describe.
func Parse(document []byte) (*placement.Layout, error) {
	l := new(placement.Layout)
	if err := json.Unmarshal(document, l); err != nil {
		return nil, err
	}
	return l, check(l)
}

// Revised applies the answer to a wire.Revise.
func Revised(have *placement.Layout, document []byte) (*placement.Layout, error) {
	var changes []placement.Change
	if err := json.Unmarshal(document, &changes); err != nil || len(changes) == 0 {
		return have, err
	}
	next, err := have.Apply(changes...)
	if err != nil {
		return nil, err
	}
	return next, check(next)
}

// check checks everything that a router indexes by.
func check(l *placement.Layout) error {
	if l.Shards() < 1 || l.Shards() > shard.MaxShards {
		return fmt.Errorf("it has %d shards", l.Shards())
	}
	for id, home := range l.Homes {
		if home.Group < 0 || int(home.Group) >= len(l.Groups) || len(l.Groups[home.Group].Nodes) == 0 {
			return fmt.Errorf("shard %d has no nodes", id)
		}
		if home.Move.Other < 0 || int(home.Move.Other) >= len(l.Groups) {
			return fmt.Errorf("shard %d moves to no group", id)
		}
	}
	for _, g := range l.Groups {
		for _, id := range g.Nodes {
			if _, ok := l.Node(id); !ok {
				return fmt.Errorf("node %q has no address", id)
			}
		}
	}
	regions := len(l.Distances.Regions)
	if len(l.Distances.RTT) < regions || slices.ContainsFunc(l.Distances.RTT, func(row []float64) bool { return len(row) < regions }) {
		return errors.New("its table of round trips is not square")
	}
	return l.RegionHomes.Check()
}
