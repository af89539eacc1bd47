package wire

import "github.com/cascade-kv/cascade/internal/shard"

// Listen is Follow for the messages on the channels of Interest. Its Entries hold nothing else.
// It waits for a message only if the Interest is unchanged. A node that does not know the Interest's Base answers Conflict.
// With no Listener, it only returns a Position that meets After and MaxAge.
const Listen Verb = 33

// ListenKeys is Listen for keys in place of channels. Each key that has changed gets one message, at the last position in the
// answer that changed it, with a command.KeyNews as its payload. It needs shard.Level5.
const ListenKeys Verb = 35

// Listens reports that a request with this verb has an Interest.
func (v Verb) Listens() bool { return v == Listen || v == ListenKeys }

// IsFeed reports that the verb reads the log from After on, and waits for news.
func (v Verb) IsFeed() bool { return v == Follow || v.Listens() || v == Trace }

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
