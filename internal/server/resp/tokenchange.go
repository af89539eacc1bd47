package resp

import (
	"slices"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// A command is judged when it arrives, but subscriptions, tracking and watches outlast theirs. So they are judged again when
// AUTH or HELLO brings another token. One that allows them keeps them, as a client needs that renews its token.

// errNarrowerToken ends its connection. A client would not notice that only its subscriptions or its tracking had ended,
// and one that overlooked a mere refusal would go on with the wider token.
var errNarrowerToken = wire.Refuse(wire.NoPerm, "this token may not have the connection's subscriptions or invalidations, "+
	"so the connection is closed; end those before AUTH, or use a new connection")

var errWiderToken = wire.Refuse(wire.NoPerm, "this token may read keys that the target of the connection's REDIRECT may not know of, "+
	"so the connection is closed; give the target its token first, or use a new connection")

// changeToken returns why the connection cannot take a token, or nil once it has.
// An open server takes any, so that a program runs unchanged against a development cluster.
func (c *conn) changeToken(token string) *wire.Refusal {
	if c.login.authorize == nil {
		return nil
	}
	rights := c.login.authorize(token)
	if rights.Access == auth.None {
		return errBadToken
	}
	if !c.channelsSuit(rights) || !c.invalidationsSuit(rights) {
		c.done = true
		return errNarrowerToken
	}
	c.logInWith(token, rights)
	if c.subscriber != nil {
		c.subscriber.confineTo(rights.Within)
	}
	if c.tracker != nil {
		c.tracker.source.within.Store(rights.Within)
	}
	// Both ends of a redirection may be changing their tokens. Each shows its own before it looks at the other's.
	c.updateCard()
	if !c.invalidationsSuit(rights) {
		c.done = true
		return errNarrowerToken
	}
	if !c.targetSuits(rights) {
		c.done = true
		return errWiderToken
	}
	if slices.ContainsFunc(c.multi.watches, func(watch shard.Op) bool { return !rights.Within.HasKey(watch.Key) }) {
		c.doom("watch", wire.ErrOutside(rights.Within)) // Otherwise EXEC would tell whether that key has changed.
	}
	return nil
}

func (c *conn) channelsSuit(rights *auth.Rights) bool {
	denied := func(channel shard.Channel) bool { return listeningDenial(rights, channel) != nil }
	return c.subscriber == nil || !slices.ContainsFunc(c.subscriber.Channels(), denied)
}

// invalidationsSuit judges the connection's own tracking, and that of others who have redirected to it, which outlasts even RESET.
func (c *conn) invalidationsSuit(rights *auth.Rights) bool {
	var sources []*source
	if in := c.card.lazyInbox.Load(); in != nil {
		sources = in.allSources()
	}
	if c.tracker != nil {
		sources = append(sources, c.tracker.source)
	}
	return !slices.ContainsFunc(sources, func(s *source) bool { return !s.suits(rights) })
}

// targetSuits reports that the connection to which this one redirects may know of every key that it can track with some rights.
func (c *conn) targetSuits(rights *auth.Rights) bool {
	t := c.tracker
	if t == nil || t.source.target.Load() == t.source.own {
		return true
	}
	theirs := c.login.authorize(t.source.target.Load().card.identity.Load().token)
	maySpanTags := t.mode == broadcast && rights.ReadsShards() // A later SELECT takes its prefixes to database 0.
	// A target without a token is sent nothing, and is judged when it brings one.
	return theirs.Access == auth.None || t.source.suits(theirs) && (!maySpanTags || theirs.ReadsShards())
}

// suits reports that a token may know of every key that the source may name.
func (s *source) suits(rights *auth.Rights) bool {
	if s.spansTags.Load() && !rights.ReadsShards() {
		return false
	}
	tracked := s.within.Load()
	if tracked == nil {
		return rights.Within == nil
	}
	return rights.Within.HasKey(slices.Concat(tracked.Database.Prefix(), []byte(tracked.Prefix)))
}
