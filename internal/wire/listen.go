package wire

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Listen is Follow for the messages on the channels of Interest. Its Entries hold nothing else.
// It waits for a message only if the Interest is unchanged. A node that does not know the Interest's Base answers Conflict.
// With no Listener, it only returns a Position that meets After and MaxAge.
const Listen Verb = 33

// ListenKeys is Listen for keys in place of channels. Each key that has changed gets one message, at the last position in the
// answer that changed it, with a command.KeyNews as its payload. It needs shard.Level5.
const ListenKeys Verb = 35

// ListenWidely is Listen with the Audiences and the Prefixes of its Interest. It needs Level5.
const ListenWidely Verb = 36

// ListenChanges is ListenWidely for the changes of keys. Its Interest has the hashes of stored keys and of tags, and prefixes of stored keys.
// Its Entries hold a Delete for each change of such a key, and each DeleteTag that may concern one. The answer has an Age and Unswept. It needs Level5.
const ListenChanges Verb = 37

// CountListeners asks one node for each Listener of Shard, with its audiences for the Add of Interest, as JSON in Document. It needs Level5.
const CountListeners Verb = 38

// Listener is what a node knows of one that has lately asked it for messages.
type Listener struct {
	ID        ListenerID      `json:"id"`
	Version   InterestVersion `json:"version"`
	Audiences []Audience      `json:"audiences,omitempty"` // Empty ones at the end are left out.
}

// Audience counts the subscribers that a listener has for a channel's name.
type Audience struct {
	Plain    int `json:"plain,omitempty"`
	Sharded  int `json:"sharded,omitempty"`
	Patterns int `json:"-"` // Those without a wildcard. It is not sent.
}

// Plus returns the sum.
func (a Audience) Plus(b Audience) Audience {
	return Audience{a.Plain + b.Plain, a.Sharded + b.Sharded, a.Patterns + b.Patterns}
}

// Of returns the subscribers of one of the name's channels.
func (a Audience) Of(c shard.Channel) int {
	if c.Sharded {
		return a.Sharded
	}
	return a.Plain
}

// Bounds on all the Prefixes of an Interest.
const (
	MaxPrefixes    = 1024
	MaxPrefixBytes = 64 << 10
)

// Listens reports that a request with this verb has an Interest.
func (v Verb) Listens() bool { return v == Listen || ListenKeys <= v && v <= ListenChanges }

// IsFeed reports that the verb reads the log from After on, and waits for news.
func (v Verb) IsFeed() bool { return v == Follow || v.Listens() || v == Trace }

// Shown returns the position that a session's later reads must reach, once it has had this answer to a read after a position.
// That is zero for a feed which has not moved, since its answer only echoes the client's word.
func (r *Response) Shown(verb Verb, after shard.Position) shard.Position {
	if verb.IsFeed() && r.Position <= after {
		return 0
	}
	return r.Position
}

// MaxClientFeeds is how many feeds may wait on one connection to a node or a gateway.
const MaxClientFeeds = 24 << 10

// MaxInterest bounds the channels that one listener has in one shard.
const MaxInterest = 1 << 19

// ListenerID is drawn at random by whoever listens to a shard.
type ListenerID uint64

// InterestVersion counts the changes of a listener's channels, from 1.
type InterestVersion uint64

// Interest is the channels of one listener. A node remembers them for some seconds, so a request names only what has changed.
type Interest struct {
	Listener  ListenerID
	Version   InterestVersion
	Base      InterestVersion // What Drop and then Add apply to. Zero has no channels.
	Add, Drop []shard.ChannelHash

	// Only ListenWidely and ListenChanges have these.
	Audiences []Audience // One for each of Add.
	Prefixes  [][]byte   // Names that start with one are wanted too. Each request has them all.
	// Until, if it is not zero, ends the wait once the node has looked as far as that.
	Until shard.Position

	// Token names the one that the request came with. It is not sent, but set by the server that admits the request.
	Token string
}

// IsWide reports that the request may be sent names of any tag.
func (r *Request) IsWide() bool {
	if !r.Verb.Listens() {
		return false
	}
	wide := func(prefix []byte) bool {
		if r.Verb == ListenChanges {
			return shard.Tag(prefix) == nil
		}
		_, confined := shard.ChannelsKey(prefix, false)
		return !confined
	}
	return slices.ContainsFunc(r.Interest.Prefixes, wide) || slices.Contains(r.Interest.Add, shard.AllExpiries.Hash())
}

// ErrWide refuses such a request, or the command behind it.
var ErrWide = Refuse(NoPerm, "that would show names of every tag, which needs the admin token; start with a whole {tag}, or use a numbered database")

func (c *codec) wideInterest(in *Interest) {
	c.interest(in)
	list(c, &in.Audiences, MaxInterest)
	for i := range in.Audiences {
		number(c, &in.Audiences[i].Plain)
		number(c, &in.Audiences[i].Sharded)
	}
	list(c, &in.Prefixes, MaxPrefixes)
	for i := range in.Prefixes {
		c.bytes(&in.Prefixes[i])
	}
	number(c, &in.Until)
}

// PrefixBytes returns the size of its Prefixes.
func (in *Interest) PrefixBytes() (size int) {
	for _, prefix := range in.Prefixes {
		size += len(prefix)
	}
	return size
}

func (c *codec) interest(in *Interest) {
	number(c, &in.Listener)
	number(c, &in.Version)
	number(c, &in.Base)
	c.channels(&in.Add)
	c.channels(&in.Drop)
}

func (c *codec) channels(hashes *[]shard.ChannelHash) {
	list(c, hashes, MaxInterest)
	for i := range *hashes {
		number(c, &(*hashes)[i])
	}
}

// ages sends Age and Unswept as one number, each rounded up to milliseconds. Unswept takes the digits below a millisecond.
// A node of Level5 leaves those zero, and to a server of that level they only make the Age some microseconds greater.
func (c *codec) ages(r *Response) {
	const ms = time.Millisecond
	var both time.Duration
	if r.Age > 0 {
		both = (r.Age+ms-1)/ms*ms + (min(r.Unswept, shard.MaxAge)+ms-1)/ms
	}
	number(c, &both)
	if c.decoding {
		r.Age, r.Unswept = both/ms*ms, both%ms*ms
	}
}

// detail returns a part that few requests have, and that would make all of them larger. Decoding makes a new one.
func detail[T any](c *codec, part **T) *T {
	if c.decoding {
		*part = new(T)
	}
	if *part == nil {
		return new(T)
	}
	return *part
}

// ErrManyChannels refuses a Listen whose further channels a node has no room for.
var ErrManyChannels = Refuse(Overloaded, "this node has no memory for more subscriptions")

// ListenerLife is how long after its last request a listener still counts.
const ListenerLife = 3 * time.Second
