package resp

import (
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// This file takes reads from a connection's input into a turn. It leaves them in the input, and takes only those
// that dispatch would start without objection. Any command of the engine's table that only reads is one.

const (
	// A connection gives a turn up to maxHeldKeys. After a read that failed it gives fewer, since those behind
	// that one were parsed in vain. The number then grows again by holdGrowth with each turn.
	maxHeldKeys, leastHeldKeys, holdGrowth = 256, 4, 4
	// heldKeyBytes is about what a turn needs for each key.
	heldKeyBytes = 128
	// maxHeldBytes is the longest command that is held.
	maxHeldBytes = 16 << 10
)

// heldRead is a command of a turn. It reads rows, or a page, or has a query run on its keys.
type heldRead struct {
	cmd         *handler
	end         int // Of the command, in the read buffer.
	first, keys int // Places in the turn's keys. A page's prefix counts as its key.
	query       shard.Command
	page        *shard.Range

	after        shard.Position
	maxAge       time.Duration
	linearizable bool
	repeatable   bool // Two of them may have the same reply, as two random draws may not.

	// One of these words the reply. With byKey, that is an array, and reply words each key's element.
	planned      func(*command.Writer, command.Found)
	reply        func(*output, *result)
	timed, byKey bool

	replyEnd int            // In the output, once it is answered.
	unjudged bool           // Some row is from the cache, so the read rule has yet to be applied.
	deadline shard.WallTime // The earliest of those rows', or zero.
}

// holder fills in a read for a command whose arity is right, and returns its keys. It returns none to leave it to dispatch.
type holder func(t *turn, c *conn, cmd *handler, a args, r *heldRead) (keys [][]byte)

// nameCache spares a pipeline the lookup of the same name again and again. It also has the parser that looks ahead.
type nameCache struct {
	parser parser
	name   []byte
	cmd    *handler
	// plain is the plan of that command when its only word is one key, which is the same for any key. It is nil until the first such call.
	plain func(*command.Writer, command.Found)
	timed bool
}

func (n *nameCache) lookUp(name []byte) *handler {
	if string(name) != string(n.name) {
		n.name, n.cmd, n.plain = append(n.name[:0], name...), lookUp(name), nil
	}
	return n.cmd
}

// mayHold reports that the connection's state lets a turn answer its reads.
func (c *conn) mayHold() bool {
	fetchable := !c.server.opts.Gateway || c.server.opts.Fetcher != nil && !c.flow.busy()
	usual := !c.queuing && !c.onlyListens() && !c.parser.skipping && c.tracker.letsHold()
	return fetchable && usual && c.held.usual <= c.held.free && c.loginHolds()
}

// hold makes a member of a connection whose input starts with reads of the turn's kind, and reports whether it has.
// The first member gives the turn its kind.
func (t *turn) hold(c *conn, mostKeys int) bool {
	c.heedGrowth()
	if c.stream.cursor() == c.unheld || !c.mayHold() {
		return false
	}
	m := member{conn: c, first: len(t.reads)}
	buf, at, p := c.stream.buf, c.stream.start, &t.names.parser
	start := c.stream.cursor() - offset(at)
	for at < len(buf) && m.keys < mostKeys {
		used, status := p.next(buf[at:min(len(buf), at+maxHeldBytes)])
		if status != parsed {
			p.scanned, p.skipping = 0, false
			break
		}
		c.commandAt = start + offset(at)
		keys := t.holdOne(c, p.args, at+used)
		if keys == 0 {
			break
		}
		if m.n == 0 && mostKeys > 1 { // One of a run tells enough.
			c.noteSpelling(t.names.cmd, p.args)
		}
		at, m.n, m.keys = at+used, m.n+1, m.keys+keys
	}
	if m.whole = at == len(buf); m.n > 0 {
		t.members = append(t.members, m)
	}
	return m.n > 0
}

// keysToHold leaves room for their values, and to spare. Only an answer tells how large those are.
func (c *conn) keysToHold() int {
	if c.server.opts.Gateway && !c.held.known {
		return 1
	}
	return min(c.holdKeys, max(1, c.held.free/(heldKeyBytes+c.held.usual+c.held.usual/2)))
}

// holdOne adds a command that ends at a place in the read buffer, and returns the number of its keys, or else zero.
func (t *turn) holdOne(c *conn, a args, end int) int {
	if len(a) < 2 {
		return 0
	}
	cmd := t.names.lookUp(a[0])
	if cmd == nil || cmd.hold == nil || !cmd.takes(len(a)) || cmd.level != 0 && t.server.level() < cmd.level {
		return 0
	}
	first, count := len(t.keys), len(t.reads)
	t.reads = slices.Grow(t.reads, 1)[:count+1] // What lies past its end is zero.
	r := &t.reads[count]
	r.cmd = cmd
	r.end, r.first, r.maxAge, r.linearizable, r.repeatable = end, first, c.view.plainAge(), !c.view.readOnly, true
	keys := cmd.hold(t, c, cmd, a, r)
	if count == 0 {
		t.linearizable = r.linearizable
	}
	if r.keys = len(keys); r.linearizable != t.linearizable || !t.addKeys(c, r, keys) {
		t.reads[count] = heldRead{}
		clear(t.keys[first:])
		t.reads, t.keys = t.reads[:count], t.keys[:first]
		return 0
	}
	return len(keys)
}

// addKeys reports whether the turn can read them.
func (t *turn) addKeys(c *conn, r *heldRead, keys [][]byte) bool {
	gateway := t.server.opts.Gateway
	if len(keys) == 0 || len(keys) > maxHeldKeys || gateway && (r.linearizable || len(keys) > 1 && !c.held.known) {
		return false
	}
	if c.database != 0 && (r.page != nil || r.query != nil && len(keys) > 1) { // They have names beyond these.
		return false
	}
	for _, name := range keys {
		key, ok := t.store(c.database, name)
		id := shard.Of(key, t.server.opts.Shards)
		t.keys = append(t.keys, shard.Key{Shard: id, Key: key})
		oneShard := r.query != nil || r.after != 0
		if !ok || !c.login.within.HasKey(key) || len(name) > shard.MaxKeyBytes || oneShard && id != t.keys[r.first].Shard || c.flow.busy() && !c.mayPassFlow(r, id) {
			return false
		}
	}
	if t.ownCopy.cache != nil && r.hasCachedAnswer() {
		start := len(t.queries)
		t.queries = shard.AppendElementKey(t.queries, t.keys[r.first].Key, r.query)
		t.keys = append(t.keys, shard.Key{Shard: t.keys[r.first].Shard, Key: t.queries[start:]})
	}
	return true
}

// store is shard.Database.Store without an allocation.
func (t *turn) store(database shard.Database, name []byte) (key []byte, ok bool) {
	if database == 0 {
		return database.Store(name)
	}
	start := len(t.queries)
	t.queries = append(append(t.queries, database.Prefix()...), name...)
	return slices.Clip(t.queries[start:]), true
}

// hasCachedAnswer reports that a node's cache may have the whole reply. The key of that follows the read's own.
func (r *heldRead) hasCachedAnswer() bool { return r.query != nil && r.keys == 1 }

// mayPassFlow reports that a read can be made now, while earlier commands are under way.
func (c *conn) mayPassFlow(r *heldRead, id shard.ID) bool {
	f := &c.flow
	return c.order == withinShards && !r.linearizable && f.tracks[id] == nil && f.answerBytes < c.held.free
}

// holdCall is the holder of the engine's commands.
func holdCall(t *turn, c *conn, cmd *handler, a args, r *heldRead) [][]byte {
	if n := &t.names; n.plain != nil && len(a) == 2 {
		r.planned, r.timed = n.plain, n.timed
		return a[1:]
	}
	return t.holdAnyCall(c, cmd, a, r)
}

func (t *turn) holdAnyCall(c *conn, cmd *handler, a args, r *heldRead) [][]byte {
	call, bad := cmd.onKeys.Split(a[1:])
	if bad != nil {
		return nil
	}
	if !call.HasPlan() {
		t.holdQuery(c, call, r)
		r.reply = replyQuery
		return call.Keys
	}
	plan, bad := call.Plan()
	if bad != nil {
		return nil
	}
	r.planned, r.timed = plan.Reply, plan.Timed
	if len(a) == 2 && len(plan.Reads) == 1 {
		t.names.plain, t.names.timed = plan.Reply, plan.Timed
	}
	return plan.Reads
}

func (t *turn) holdQuery(c *conn, call command.Call, r *heldRead) {
	start := len(t.queries)
	t.queries = call.Append(t.queries, c.out.Dialect)
	r.query, r.repeatable = slices.Clip(t.queries[start:]), !call.Has(command.Draws)
}

// takeOptions takes those of a CS. read, and reports whether a turn can follow them.
func (r *heldRead) takeOptions(c *conn, words args, page *shard.Range) bool {
	options, bad := c.parseReadOptions(words, page)
	r.after, r.maxAge, r.linearizable = options.after, options.maxAge, options.shared
	return bad == nil && !options.local && (options.shared || options.maxAge > 0)
}

func holdGet(_ *turn, c *conn, _ *handler, a args, r *heldRead) [][]byte {
	if r.reply = replyVersionedString; !r.takeOptions(c, a[2:], nil) {
		return nil
	}
	return a[1:2]
}

func holdMGet(_ *turn, c *conn, _ *handler, a args, r *heldRead) [][]byte {
	keys, options, bad := splitMGet(a)
	if r.reply, r.byKey = replyVersioned, true; bad != nil || !r.takeOptions(c, options, nil) {
		return nil
	}
	return keys
}

func holdScan(t *turn, c *conn, _ *handler, a args, r *heldRead) [][]byte {
	t.pages = append(t.pages, shard.Range{Prefix: a[1], Limit: defaultScanLimit})
	r.reply, r.page = replyPage, &t.pages[len(t.pages)-1]
	if !r.takeOptions(c, a[2:], r.page) {
		return nil
	}
	shards := t.server.opts.Shards
	if (&wire.Request{Verb: wire.Scan, Shard: shard.Of(a[1], shards), Range: *r.page}).Check(shards) != nil {
		return nil
	}
	return a[1:2]
}

// holdRead is the holder of CS.READ.
func holdRead(t *turn, c *conn, _ *handler, a args, r *heldRead) [][]byte {
	call, options, bad := c.splitCall(a)
	if bad != nil || call.ReachesFurther() || !r.takeOptions(c, options, nil) { // Nobody should have to wait for a script.
		return nil
	}
	t.holdQuery(c, call, r)
	r.reply = replyPlacedQuery
	return call.Keys
}

// loginHolds reports that the connection may read, and that reviewLogin would find no cause to object. It never waits.
func (c *conn) loginHolds() bool {
	return c.login.access >= auth.ReadOnly && c.login.lapse.end == 0 && c.tokenHolds()
}
