package resp

import (
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// ownRead is what a gateway holds of a quick CS.GET or CS.SCAN, besides its key. The zero value is neither.
type ownRead struct {
	verb    wire.Verb
	options readOptions
	page    shard.Range
}

// holdOwn is holdGet for those two.
func (c *conn) holdOwn(a args) bool {
	if !c.server.opts.Gateway || c.flow.busy() || !c.view.readOnly {
		return false
	}
	var read ownRead
	var bad *wire.Refusal
	switch {
	case is(a[0], "cs.get"):
		read.verb = wire.Get
		read.options, bad = c.parseReadOptions(a[2:], nil)
	case is(a[0], "cs.scan"):
		read.verb, read.page = wire.Scan, shard.Range{Prefix: a[1], Limit: defaultScanLimit}
		read.options, bad = c.parseReadOptions(a[2:], &read.page)
	}
	if bad != nil || read.options.maxAge == 0 || read.options.local {
		return false
	}
	c.ownReads = append(c.ownReads, read)
	c.hold(a[1:2], heldRead{own: &c.ownReads[len(c.ownReads)-1]})
	return true
}

// narrow makes the Get of the read's key what the read asks for.
func (r *ownRead) narrow(req *wire.Request) {
	req.Verb, req.Range, req.After, req.MaxAge = r.verb, r.page, r.options.after, min(req.MaxAge, r.options.maxAge)
	if r.verb == wire.Scan {
		req.Keys = nil
	}
}

func (r *ownRead) reply() func(*output, *result) {
	if r.verb == wire.Scan {
		return replyPage
	}
	return replyVersionedString
}

// startOwn starts a read that no fetch has answered.
func (c *conn) startOwn(read *ownRead, key *shard.Key) {
	c.requestKey(key)
	read.narrow(&c.request)
	c.startRead(read.options, read.reply())
}
