package resp

import (
	"context"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func (c *conn) newSession() *route.Session {
	return route.NewSession(c.server.opts.Cluster, c.server.opts.Shards)
}

func (c *conn) csToken(a args) { c.replyToken(c.shardsOf(a[1:])) }

// shardsOf takes names in the connection's present database.
func (c *conn) shardsOf(names args) (ids []shard.ID) {
	for _, name := range names {
		key, _ := c.database.Store(name)
		ids = append(ids, shard.Of(key, c.server.opts.Shards))
	}
	return ids
}

// replyToken gives one for some shards, or for all if none is named.
func (c *conn) replyToken(only []shard.ID) {
	c.stamp()
	session, resumed := c.server.backend.session, c.view.resumed
	ownAge := c.view.plainAge()
	age := ownAge
	if resumed != nil {
		age = resumed.Cap(age, c.view.arrival)
	}
	caughtUp := c.catchUp(only, age)
	if !caughtUp && ownAge < shard.MaxAge {
		c.out.Text(session.BarrierToken())
		return
	}
	if resumed != nil {
		session = c.newSession()
		// Positions take the place of a barrier, which a pool would pass from cookie to cookie for ever.
		if session.Merge(c.server.backend.session); caughtUp {
			session.MergePositions(resumed)
		} else {
			session.Merge(resumed)
		}
	}
	c.out.Text(session.ShortToken(only...))
}

// catchUp raises the node's session to all that a read of some age would have to show
// of these shards, or of all if none is named. It reports false if it could not.
func (c *conn) catchUp(only []shard.ID, maxAge time.Duration) bool {
	b, bare := c.server.backend, view{arrival: c.view.arrival, maxAge: maxAge}
	if bare.maxAge == shard.MaxAge { // Every read anywhere is that young.
		return true
	}
	var jobs []*job
	for id := range shard.ID(b.shards) {
		if len(only) == 0 || slices.Contains(only, id) {
			jobs = append(jobs, &job{kind: ownRequest, shard: id})
		}
		if len(jobs) > maxTokenShards {
			return false
		}
	}
	ctx, cancel := context.WithTimeout(c.server.ctx, maxTokenWait)
	defer cancel()
	c.runLanes(jobs, func(l *lane) {
		req := wire.Request{Verb: wire.Get, Shard: l.shard, Keys: [][]byte{shard.KeyIn(l.shard, b.shards)}, MaxAge: bare.maxAge}
		l.jobs[0].result.refusal = b.read(ctx, &req, &bare, false).refusal
	})
	return !slices.ContainsFunc(jobs, func(j *job) bool { return j.result.refusal != nil })
}

func (c *conn) csResume(a args) {
	resumed := c.view.resumed
	if resumed == nil {
		resumed = c.newSession()
	}
	if err := resumed.Resume(string(a[1])); err != nil {
		c.out.Failure(err.Error())
		return
	}
	c.view.resumed, c.view.tokenEnd = resumed, c.stream.cursor()
	c.out.OK()
}
