package shard

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A tag is its id, a dot, and TagSuffixBytes hexadecimal digits.
const (
	MaxTagIDBytes  = 256
	TagSuffixBytes = 6
)

// ErrNoHome reports a region that has no home.
var ErrNoHome = errors.New("no such home")

// Home is a run of slots whose primaries belong in one region. Its name and its
// slots never change, so neither do its tags.
type Home struct {
	Name   Region `json:"name"` // The region that it was made for.
	First  Slot   `json:"first_slot"`
	Last   Slot   `json:"last_slot"`
	Region Region `json:"region"` // Where it points now.
}

// Tag returns the first of an id's candidates that hashes into the home. Users' keys and other
// languages' clients depend on this rule, which docs/homes.md states, so it can never change.
//
// A plain counter as the suffix would fill the slots unevenly, since CRC-16 is linear.
func (h Home) Tag(id string) string {
	text := append(make([]byte, 0, 64), id...)
	text = append(text, '.')
	for n := uint64(0); ; n++ {
		digest := sha256.Sum256(strconv.AppendUint(text, n, 10))
		tag := hex.AppendEncode(text, digest[:TagSuffixBytes/2])
		if slot := SlotOf(tag); h.First <= slot && slot <= h.Last {
			return string(tag)
		}
	}
}

// Shards returns the first and the last shard that have any of the home's slots.
func (h Home) Shards(shards int) (first, last ID) { return h.First.Shard(shards), h.Last.Shard(shards) }

// SlotsIn counts the home's slots in a shard.
func (h Home) SlotsIn(id ID, shards int) int {
	return max(0, min(int(h.Last)+1, int(FirstSlot(id+1, shards)))-int(max(h.First, FirstSlot(id, shards))))
}

// Clashes reports that two homes cannot be in one cluster.
func (h Home) Clashes(other Home) bool {
	return h.Name == other.Name || h.First <= other.Last && other.First <= h.Last
}

// Homes is all of a cluster's, oldest first. It is never changed in place.
type Homes []Home

// Index returns the place of the home with this name, or -1.
func (homes Homes) Index(name Region) int {
	return slices.IndexFunc(homes, func(h Home) bool { return h.Name == name })
}

// Named returns a home, or ErrNoHome.
func (homes Homes) Named(name Region) (Home, error) {
	if i := homes.Index(name); i >= 0 {
		return homes[i], nil
	}
	if len(homes) == 0 {
		return Home{}, fmt.Errorf(`%w: the cluster has no homes; an operator gives them with "cascade homes add"`, ErrNoHome)
	}
	names := make([]string, len(homes))
	for i, h := range homes {
		names[i] = strconv.Quote(string(h.Name))
	}
	return Home{}, fmt.Errorf("%w: %.64q is not one of %s", ErrNoHome, name, strings.Join(names, ", "))
}

// Tag returns an id's tag in the home with this name.
func (homes Homes) Tag(name Region, id string) (string, error) {
	if id == "" || len(id) > MaxTagIDBytes || strings.ContainsAny(id, "{}") {
		return "", fmt.Errorf("an id must have 1 to %d bytes, and no brace", MaxTagIDBytes)
	}
	home, err := homes.Named(name)
	if err != nil {
		return "", err
	}
	return home.Tag(id), nil
}

// ByShard returns each shard's home, which is zero for a free shard. After a restore into
// another number of shards, one may have slots of several. It goes to the home with the most.
func (homes Homes) ByShard(shards int) []Home {
	owners := make([]Home, shards)
	for _, h := range homes {
		for id, last := h.Shards(shards); id <= last; id++ {
			if owners[id].Name == "" || h.SlotsIn(id, shards) > owners[id].SlotsIn(id, shards) {
				owners[id] = h
			}
		}
	}
	return owners
}

// Has reports that one of these homes gives the same tags as another.
func (homes Homes) Has(other Home) bool {
	i := homes.Index(other.Name)
	return i >= 0 && homes[i].First == other.First && homes[i].Last == other.Last
}

// Keeps reports that these homes give every tag that the others give.
func (homes Homes) Keeps(others Homes) bool {
	return !slices.ContainsFunc(others, func(other Home) bool { return !homes.Has(other) })
}

// Check returns the reason that no cluster can have these homes, or nil.
func (homes Homes) Check() error {
	for i, h := range homes {
		if h.Name == "" || h.Region == "" || h.First > h.Last || h.Last >= MaxShards {
			return fmt.Errorf("the home %q needs a name, a region, and a run of slots from 0 to %d", h.Name, MaxShards-1)
		}
		if j := slices.IndexFunc(homes[:i], h.Clashes); j >= 0 {
			return fmt.Errorf("the homes %q and %q share a name or a slot", homes[j].Name, h.Name)
		}
	}
	return nil
}
