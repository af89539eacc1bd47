package resp

import (
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// These tests are of cluster clients that send a pipeline in pieces, and all of it again at one MOVED.

// sendBehindWrite sends n0 a command while a write of the key commits there, and returns its reply.
func (p *ownerPair) sendBehindWrite(t *testing.T, c *client, key, command string, meanwhile func()) string {
	h := p.holdEarlier()
	c.send("set " + key + " earlier\r\n")
	<-h.arrived
	c.send(command + "\r\n")
	eventually(t, "the second piece has come", func() (come bool) {
		p.servers["n0"].eachConn(func(c *conn) { come = come || link.Unread(c.stream.socket) > 0 })
		return come
	})
	p.locked(func() { p.intercept = nil })
	meanwhile()
	close(h.passed)
	c.expect("the write", c.receive(), "+OK")
	return c.receive()
}

func TestAReadThatComesWhileItsPipelineCommitsIsNotAlone(t *testing.T) {
	t.Parallel()
	p := newOwnerPair(t, shard.Level4)
	c, key := p.dial(t, 0), p.keyOf("n1")
	c.play("CLIENT SETINFO LIB-NAME node-redis => +OK")
	c.expect("the read", p.sendBehindWrite(t, c, key, "get "+key, func() {}), "'earlier'")
	eventually(t, "a lone read is referred", func() bool { return strings.HasPrefix(c.do("get %s", key), "-MOVED") })
}

func TestAStoppingOwnerRunsWhatCameWhileAPipelineCommitted(t *testing.T) {
	t.Parallel()
	p := newOwnerPair(t, shard.Level4)
	c, key := p.dial(t, 0), p.keyOf("n0")
	c.play(asOldIoredis)
	c.expect("the second write", p.sendBehindWrite(t, c, key, "set "+key+" 2", p.servers["n0"].departAndWait), "+OK")
	c.play("set " + key + " 3 => -MOVED ...")
}

// departAndWait returns once clients have had their time to renew their maps.
func (s *Server) departAndWait() {
	s.depart()
	_ = clock.Sleep(s.ctx, referralTime)
}

// The client has sent its pipeline without reading, and the network has held the second piece.
func TestAPipelineThatPausesBetweenCommandsGetsNoMoved(t *testing.T) {
	t.Parallel()
	bug := knownbug.Always(t, "pause-splits-a-cluster-pipeline", "got -MOVED")
	p := newOwnerPair(t, shard.Level4)
	c, key := p.dialAsIoredis(t)
	c.send("SET " + key + " first\r\n")
	eventually(t, "the first piece is answered", func() bool { return link.Unread(c.Conn) > 0 })
	p.servers["n0"].departAndWait()
	c.send("SET " + key + " second\r\n")
	c.expect("the first piece", c.receive(), "+OK")
	if got := c.receive(); got != "+OK" {
		bug.Errorf("the rest of the pipeline got %s", got)
		p.connect(t).play("GET " + key + " => 'first'")
	}
}
