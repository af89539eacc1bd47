package resp

import (
	"bytes"
	"context"
	"slices"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file has CLIENT TRACKING, CACHING, GETREDIR and TRACKINGINFO. Their errors are worded as in Redis.

// trackingMode says which keys a connection hears of.
type trackingMode uint8

const (
	everyRead trackingMode = iota
	optIn
	optOut
	broadcast
)

type trackingOptions struct {
	mode     trackingMode
	noLoop   bool
	redirect int64 // The id of the connection that gets the invalidations, or zero.
	prefixes args  // As the client has given them.
}

func parseTracking(words args) (o trackingOptions, _ *wire.Refusal) {
	var modes [broadcast + 1]bool
	for ; len(words) > 0; words = words[1:] {
		switch word := keyword(words[0]); {
		case word == "redirect" && len(words) > 1 && o.redirect != 0:
			return o, invalid("A client can only redirect to a single other client")
		case word == "redirect" && len(words) > 1:
			var ok bool
			words = words[1:]
			if o.redirect, ok = parseInt(words[0]); !ok {
				return o, command.ErrNotInteger
			} else if o.redirect <= 0 {
				return o, errNoTarget
			}
		case word == "prefix" && len(words) > 1:
			words = words[1:]
			o.prefixes = append(o.prefixes, bytes.Clone(words[0]))
		case word == "noloop":
			o.noLoop = true
		case word == "optin":
			o.mode, modes[optIn] = optIn, true
		case word == "optout":
			o.mode, modes[optOut] = optOut, true
		case word == "bcast":
			o.mode, modes[broadcast] = broadcast, true
		default:
			return o, command.ErrSyntax
		}
	}
	switch {
	case len(o.prefixes) > 0 && !modes[broadcast]:
		return o, invalid("PREFIX option requires BCAST mode to be enabled")
	case modes[broadcast] && (modes[optIn] || modes[optOut]):
		return o, invalid("OPTIN and OPTOUT are not compatible with BCAST")
	case modes[optIn] && modes[optOut]:
		return o, invalid("You can't specify both OPTIN mode and OPTOUT mode")
	case len(o.prefixes) > wire.MaxPrefixes || !fitChannels(o.prefixes):
		return o, wire.Refuse(wire.TooLarge, "a client may have %d prefixes, of %d bytes each", wire.MaxPrefixes, shard.MaxKeyBytes)
	case modes[broadcast] && len(o.prefixes) == 0:
		o.prefixes = args{{}}
	}
	return o, nil
}

// follows returns why the options cannot take the place of a connection's present ones, or nil. It adds the prefixes of those.
func (o *trackingOptions) follows(old trackingOptions) *wire.Refusal {
	switch {
	case (o.mode == broadcast) != (old.mode == broadcast):
		return invalid("You can't switch BCAST mode on/off before disabling tracking for this client, and then re-enabling it with a different mode.")
	case o.mode != old.mode && o.mode != everyRead && old.mode != everyRead:
		return invalid("You can't switch OPTIN/OPTOUT mode before disabling tracking for this client, and then re-enabling it with a different mode.")
	}
	o.prefixes = slices.Concat(old.prefixes, o.prefixes)
	slices.SortFunc(o.prefixes, bytes.Compare)
	o.prefixes = slices.CompactFunc(o.prefixes, bytes.Equal)
	for i := 1; i < len(o.prefixes); i++ {
		if bytes.HasPrefix(o.prefixes[i], o.prefixes[i-1]) {
			return invalid("Prefix '%.*s' overlaps with another prefix '%.*s'. Prefixes for a single client must not overlap.",
				maxQuotedBytes, o.prefixes[i], maxQuotedBytes, o.prefixes[i-1])
		}
	}
	return nil
}

// setTracking is CLIENT TRACKING. After an error, the connection has what it had, and perhaps further prefixes.
func (c *conn) setTracking(words args) *wire.Refusal {
	o, bad := parseTracking(words[1:])
	switch {
	case bad != nil:
		return bad
	case c.midReply:
		return invalid("CLIENT TRACKING is not allowed inside a transaction")
	case is(words[0], "off"):
		c.stopTracking()
		return nil
	case !is(words[0], "on"):
		return command.ErrSyntax
	}
	old, wasOn := trackingOptions{mode: o.mode}, c.tracker != nil
	if wasOn {
		old = c.tracker.trackingOptions
	}
	if bad := o.follows(old); bad != nil {
		return bad
	}
	target, bad := c.inboxFor(o.redirect)
	if bad != nil {
		return bad
	}
	if !wasOn {
		c.startTracking()
	}
	if bad := c.broadcastIn(c.database, o.prefixes); bad != nil {
		if !wasOn {
			c.stopTracking()
		}
		return bad
	}
	c.tracker.trackingOptions = o
	if target == c.card.inbox() {
		c.stream.pace()
	}
	c.redirectTo(target)
	c.stamp()
	return nil
}

// broadcastIn has the connection hear of the keys under some prefixes in a database.
func (c *conn) broadcastIn(database shard.Database, prefixes args) (bad *wire.Refusal) {
	if len(prefixes) == 0 {
		return nil
	}
	starts, ok := database.StoreAll(prefixes)
	if !ok {
		return wire.ErrOtherDatabase
	}
	if c.login.within != nil {
		return wire.ErrOutside(c.login.within)
	}
	if slices.ContainsFunc(starts, func(start []byte) bool { return shard.Tag(start) == nil }) {
		if !c.login.rights.ReadsShards() {
			return wire.ErrWide
		}
		c.tracker.source.spansTags.Store(true)
	}
	ctx, cancel := context.WithTimeout(c.server.ctx, c.server.opts.Timeout)
	defer cancel()
	c.pause()
	c.await(func() {
		for i := 0; i < len(starts) && bad == nil; i++ {
			bad = c.tracker.Broadcast(ctx, starts[i])
		}
	})
	return bad
}

func isCaching(cmd *handler, a args) bool {
	return cmd.name == "client" && len(a) == 3 && is(a[1], "caching")
}

// startClient answers CLIENT CACHING without a wait for the flow, since a client sends it before each read that it caches.
func (c *conn) startClient(a args) {
	if isCaching(commands["client"], a) {
		bad := c.setCaching(a[2])
		c.replyInTurn(func(o *output) { o.okUnless(bad) })
	} else {
		c.runAlone(commands["client"], a)
	}
}

func (o *output) okUnless(bad *wire.Refusal) {
	if bad != nil {
		o.refusal(bad)
	} else {
		o.OK()
	}
}

func (c *conn) setCaching(word []byte) *wire.Refusal {
	switch t := c.tracker; {
	case t == nil:
		return invalid("CLIENT CACHING can be called only when the client is in tracking mode with OPTIN or OPTOUT mode enabled")
	case is(word, "yes") && t.mode != optIn:
		return invalid("CLIENT CACHING YES is only valid when tracking is enabled in OPTIN mode.")
	case is(word, "no") && t.mode != optOut:
		return invalid("CLIENT CACHING NO is only valid when tracking is enabled in OPTOUT mode.")
	case !is(word, "yes") && !is(word, "no"):
		return command.ErrSyntax
	}
	c.tracker.opted = true
	return nil
}

// redirection is what CLIENT GETREDIR answers.
func (t *tracker) redirection() int64 {
	if t == nil {
		return -1
	}
	return t.redirect
}

func (c *conn) describeTracking() {
	t, o, flags := c.tracker, &c.out, []string{"off"}
	var prefixes args
	if t != nil {
		flags, prefixes = []string{"on", [...]string{optIn: "optin", optOut: "optout", broadcast: "bcast"}[t.mode]}, t.prefixes
		if t.opted {
			flags = append(flags, [...]string{optIn: "caching-yes", optOut: "caching-no", broadcast: ""}[t.mode])
		}
		if t.noLoop {
			flags = append(flags, "noloop")
		}
		if t.source.target.Load().isClosed() {
			flags = append(flags, "broken_redirect")
		}
		flags = slices.DeleteFunc(flags, func(flag string) bool { return flag == "" })
	}
	o.Map(3)
	o.Text("flags")
	if o.Dialect == shard.RESP3 {
		o.Header('~', int64(len(flags)))
	} else {
		o.Array(len(flags))
	}
	for _, flag := range flags {
		o.Text(flag)
	}
	o.Text("redirect")
	o.Integer(t.redirection())
	o.Text("prefixes")
	o.Array(len(prefixes))
	for _, prefix := range prefixes {
		o.Bulk(prefix)
	}
}
