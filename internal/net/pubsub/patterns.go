package pubsub

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/glob"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A node sends the messages whose channels start as some pattern does, and the hub matches the rest. See journal/patterns.md.

// maxMatchSteps is for one pattern and one name. A usual pattern takes a step or two for each byte.
const maxMatchSteps = 16 * shard.MaxKeyBytes

var (
	errSlowPattern  = refuse(wire.TooLarge, "a pattern takes too long to match")
	errManyPatterns = refuse(wire.TooLarge, fmt.Sprintf("a server may have %d patterns in one shard, with %d bytes before their wildcards", wire.MaxPrefixes, wire.MaxPrefixBytes))
)

// startOf returns what the names of all channels that a subscription matches start with, and whether that is all of the one name.
func startOf(c shard.Channel) (start []byte, whole bool) {
	if !c.Pattern {
		return []byte(c.Name), true
	}
	start = glob.Prefix([]byte(c.Name))
	return start, len(start) == len(c.Name)
}

// Confined reports that the messages of a channel or a pattern all lie in one shard. Any other may show names of every tag.
func Confined(c shard.Channel) bool {
	_, confined := keyOf(c)
	return confined && c.Hash() != shard.AllExpiries.Hash() // A node is told only the hash, which a sharded channel may share.
}

func keyOf(c shard.Channel) (key []byte, confined bool) {
	if c.Sharded {
		return []byte(c.Name), true
	}
	return shard.ChannelsKey(startOf(c))
}

// shardsOf returns the shards from first to end that may have messages for a channel or a pattern.
func (h *Hub) shardsOf(c shard.Channel) (first, end shard.ID) {
	key, confined := keyOf(c)
	if !confined {
		return 0, shard.ID(h.opts.Shards)
	}
	first = shard.Of(key, h.opts.Shards)
	return first, first + 1
}

// pattern is one that some subscriber of a feed has.
type pattern struct {
	shard.Channel
	text, start []byte
	whole       bool // It has no wildcard, so a node is asked for its hash.
}

func (f *feed) addPattern(c shard.Channel) {
	p := pattern{Channel: c, text: []byte(c.Name)}
	p.start, p.whole = startOf(c)
	f.patterns = append(f.patterns, p)
	f.notePattern(p, +1)
}

func (f *feed) removePattern(c shard.Channel) {
	i := slices.IndexFunc(f.patterns, func(p pattern) bool { return p.Channel == c })
	f.notePattern(f.patterns[i], -1)
	f.patterns = slices.Delete(f.patterns, i, i+1)
}

func (f *feed) notePattern(p pattern, change int) {
	f.interest.Renew()
	if p.whole {
		f.interest.Want(p.Hash(), wire.Audience{Patterns: change})
	} else {
		f.prefixBytes += change * len(p.start)
	}
}

// prefixes returns the starts of the feed's patterns, but for those that another one covers.
func (f *feed) prefixes() (all [][]byte) {
	for _, p := range f.patterns {
		if !p.whole {
			all = append(all, p.start)
		}
	}
	slices.SortFunc(all, bytes.Compare)
	var least [][]byte
	for _, start := range all {
		if len(least) == 0 || !bytes.HasPrefix(start, least[len(least)-1]) {
			least = append(least, start)
		}
	}
	return least
}

// matching returns the feed's patterns that fit a channel's name. It ends the subscriptions of one that cannot tell.
func (f *feed) matching(name []byte) (fitting []shard.Channel) {
	var slow []shard.Channel
	for _, p := range f.patterns {
		switch fits, steps := glob.Match(p.text, name, maxMatchSteps); {
		case steps > maxMatchSteps:
			slow = append(slow, p.Channel)
		case fits:
			fitting = append(fitting, p.Channel)
		}
	}
	for _, c := range slow {
		f.endAudience(c, errSlowPattern)
	}
	return fitting
}
