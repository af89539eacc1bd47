package resp

import (
	"bytes"
	"unsafe"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// MGET, EXISTS, TOUCH, DEL and UNLINK may name more keys than a request has. In database 0 such a command is done in parts, each of which
// is like a command of its own. So no node sees a large request, and a server holds only the command's bytes and a few parts.
// For keys of one shard see manykeysatonce.go, and for the reasons journal/many-keys.md.

const (
	// maxPartedKeys is the most keys of such a command.
	maxPartedKeys = 1 << 17
	// partedBytesPerKey let a reply pass maxSpreadBytes. It waits in a spool until the last part has been read, since any part may fail.
	partedBytesPerKey = maxSpoolBytes/maxPartedKeys - 1
	// partShrink divides the keys of a part whose values are too large.
	partShrink = 8
)

// runsInParts takes a command's name.
func runsInParts(name []byte) bool {
	c := command.Named(name)
	return c != nil && c.Keys == command.OnlyKeys && c.HasPlan()
}

// keyList is keys as they came in RESP, which the parser has checked.
type keyList []byte

// cut returns up to n keys.
func (l keyList) cut(n int) (keys [][]byte, rest keyList) {
	var p parser
	for len(l) > 0 && len(keys) < n {
		length, size, _ := p.header(l, '$', maxArgBytes)
		keys, l = append(keys, l[size:][:length:length]), l[size+length+len("\r\n"):]
	}
	return keys, l
}

// dispatchInParts takes a command's name and its keyList.
func (c *conn) dispatchInParts(a args) {
	if c.queuing {
		c.reject(keyword(a[0]), errLargeTransaction)
		return
	}
	c.dispatch(a)
}

// startInParts checks all the keys before it uses any.
func (c *conn) startInParts(cmd *handler, all keyList) {
	count := 0
	for rest := all; len(rest) > 0; {
		var keys [][]byte
		keys, rest = rest.cut(shard.MaxBatchKeys)
		if _, bad := c.stored(keys); bad != nil {
			c.fail(bad)
			return
		}
		count += len(keys)
	}
	c.settle()
	if cmd.onKeys.Has(command.Writes) {
		c.deleteInParts(cmd, all)
	} else {
		c.readInParts(cmd, all, count)
	}
}

func (c *conn) planPart(cmd *handler, keys [][]byte) command.Plan {
	keys, _ = c.stored(keys)
	plan, _ := command.Call{Command: cmd.onKeys, Keys: keys}.Plan() // These commands have nothing to refuse but their keys.
	return plan
}

// deleteInParts lets the shards go side by side, even on a connection that keeps the order across them. Keys have none within a command.
func (c *conn) deleteInParts(cmd *handler, all keyList) {
	const keyBytes = int(unsafe.Sizeof(job{}) + 2*unsafe.Sizeof(shard.Op{}))
	order, sum := c.order, deletionSum{}
	c.shared.end()
	c.order = withinShards
	for part := 0; len(all) > 0 && sum.refusal == nil && !c.done; part++ {
		var keys [][]byte
		keys, all = all.cut(shard.MaxBatchKeys)
		jobs, bad := c.splitDeletes(c.planPart(cmd, keys).Ops)
		if bad != nil {
			sum.refusal = bad
			break
		}
		c.commandBytes = len(keys) * keyBytes
		c.push(&ticket{jobs: jobs, laterPart: part > 0, reply: func(*output) { sum.add(jobs) }})
	}
	c.settle()
	c.order = order
	for _, l := range c.troubles.lanes { // What has failed now holds back the writes of other shards.
		l.doubted = len(l.doubts) > 0
		c.remember(l)
	}
	if !c.done {
		sum.reply(&c.out)
	}
}

// partedReply joins the replies of a read's keys, which are numbers or else arrays.
type partedReply struct {
	sum       int64
	items     spool
	mostBytes int
	scratch   command.Writer
}

func (p *partedReply) add(plan command.Plan, found []result) *wire.Refusal {
	for i := range found {
		p.scratch.Buf = p.scratch.Buf[:0]
		plan.Reply(&p.scratch, command.Found{Rows: found[i].rows})
		first, item, _ := bytes.Cut(p.scratch.Buf, []byte("\r\n"))
		n, _ := parseInt(first[1:])
		p.sum += n
		if p.items.size()+len(item) > p.mostBytes {
			return wire.Refuse(wire.TooLarge, "the values have more than %d bytes; ask for fewer keys", p.mostBytes)
		} else if p.items.add(item) != nil {
			return wire.Refuse(wire.Overloaded, "the server has no room on its disk for so large a reply")
		}
	}
	return nil
}

func (c *conn) readInParts(cmd *handler, all keyList, count int) {
	reply := partedReply{
		items: spool{folder: &c.server.spools}, mostBytes: max(maxSpreadBytes, count*partedBytesPerKey), scratch: command.Writer{Dialect: c.out.Dialect},
	}
	defer reply.items.discard()
	for size := shard.MaxBatchKeys; len(all) > 0 && !c.done; {
		keys, rest := all.cut(size)
		plan := c.planPart(cmd, keys)
		found, bad := c.readSpread(plan.Reads, readOptions{maxAge: c.view.plainAge(), shared: !c.view.readOnly})
		c.held.read = 0
		if tooLarge(bad) && size > 1 {
			size = max(1, size/partShrink)
			continue
		}
		if bad == nil {
			bad = reply.add(plan, found)
		}
		if bad != nil {
			c.fail(bad)
			return
		}
		all = rest
		c.stamp()
	}
	switch reply.scratch.Buf = nil; {
	case c.done:
	case reply.items.size() == 0:
		c.out.Integer(reply.sum)
	default:
		c.unload()
		c.out.Array(count)
		c.replyFrom(&reply.items)
	}
}

// replyFrom sends what a spool holds, at the pace of the client.
func (c *conn) replyFrom(s *spool) {
	chunk := make([]byte, spoolChunkBytes)
	for s.size() > 0 && !c.done {
		n, err := s.take(chunk)
		if err != nil {
			c.drop()
		}
		c.out.Buf = append(c.out.Buf, chunk[:n]...)
		c.flushIfFull()
	}
}
