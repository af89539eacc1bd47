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

const (
	// maxMatchSteps is for one pattern and one name. A usual pattern takes a step or two for each byte.
	maxMatchSteps = 16 * shard.MaxKeyBytes
	// maxSubscriberSteps is for all of a subscription's patterns and one name, and takes about a millisecond.
	maxSubscriberSteps = 16 * maxMatchSteps
)

var (
	errSlowPattern  = refuse(wire.TooLarge, "the subscriber's patterns take too long to match; give them a literal start, or use fewer")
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
	key, confined := []byte(c.Name), true
	if !h.opts.OfKeys {
		key, confined = keyOf(c)
	}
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

// matching returns the feed's patterns that fit a channel's name. All subscribers wait for it. So it ends the subscriptions
// of a pattern that takes too long, and any subscription whose patterns do together.
func (f *feed) matching(name []byte) (fitting []shard.Channel) {
	var slow []shard.Channel
	var charged []*Subscription
	for _, p := range f.patterns {
		if !bytes.HasPrefix(name, p.start) {
			continue
		}
		payer := f.payerOf(p.Channel)
		if payer == nil {
			continue
		}
		fits, steps := glob.Match(p.text, name, maxMatchSteps)
		if payer.matchSteps == 0 {
			charged = append(charged, payer)
		}
		payer.matchSteps += steps
		if steps > maxMatchSteps {
			slow = append(slow, p.Channel)
		} else if fits {
			fitting = append(fitting, p.Channel)
		}
	}
	for _, c := range slow {
		f.endAudience(c, errSlowPattern)
	}
	for _, s := range charged {
		if s.matchSteps > maxSubscriberSteps {
			s.end(errSlowPattern)
		}
		s.matchSteps = 0
	}
	return fitting
}

// payerOf returns the oldest subscription of a pattern that has steps left, or nil.
func (f *feed) payerOf(c shard.Channel) *Subscription {
	for _, l := range f.audiences[c] {
		if l.matchSteps <= maxSubscriberSteps {
			return l.Subscription
		}
	}
	return nil
}
