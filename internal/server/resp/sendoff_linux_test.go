package resp

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/server/slots"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// dialAsIoredis returns a client that has used a key of n0, and that key.
func (p *ownerPair) dialAsIoredis(t *testing.T) (*client, string) {
	c, key := p.dial(t, 0), p.keyOf("n0")
	c.play("CLIENT SETINFO LIB-NAME ioredis => +OK\nSET " + key + " start => +OK")
	return c, key
}

func TestAStoppingNodeWaitsForIoredisToLeave(t *testing.T) {
	t.Parallel()
	node := devclustertest.Start(t, devcluster.Options{Nodes: 4, Shards: 1}).Nodes[0]
	c := dial(t, node.Addr)
	c.send(encode("info") + encode("set", "a", "1")) // As from a version that gives no name.
	c.expect("the write", c.receiveMany(2)[1], "+OK")
	var stopping sync.WaitGroup
	began := clock.Now()
	stopping.Go(node.Terminate)
	defer stopping.Wait()
	defer c.Close()
	if c.expectClosed(); clock.Now().Sub(began) < sendOffTime { // A slow machine only makes it longer.
		t.Error("it closed the connection under its client")
	}
}

func TestAStoppingOwnerHandsBackTheWritesOfAClientThatNeverReads(t *testing.T) {
	t.Parallel()
	p := newOwnerPair(t, shard.Level4)
	c, key := p.dialAsIoredis(t)
	before := p.servers["n0"].opts.Owners.Ranges()
	p.servers["n0"].SendOff()
	got := c.pipeline("SET "+key+" 1", "SET other 2", "SET "+key+" 3")
	var slot int
	var addr string
	if _, err := fmt.Sscanf(got[0], "-MOVED %d %s", &slot, &addr); err != nil || got[1] != got[0] || got[2] != got[0] {
		t.Fatalf("the pipeline got %q", got)
	}
	if owner := rangeOf(before, slot).Owner; owner.ID != "n1" || owner.Addr != addr {
		t.Errorf("%s changes a slot of %s", got[0], owner.ID)
	}
	p.connect(t).play("GET " + key + " => 'start'")
}

func TestAStoppingOwnerHandsBackNoPartOfAPipeline(t *testing.T) {
	t.Parallel()
	const command = "SET a 12345678\r\n" // A whole number of them fills a read.
	u, input := newUnserved(t, Options{}), strings.Repeat(command, minReadBytes/len(command)+1)
	u.send(input)
	eventually(t, "the input has come", func() bool { return link.Prompt(u.socket) == len(input) })
	node := u.accept()
	node.logOut()
	node.serveBatch()
	node.referredAt = clock.Now().Add(-referralTime)
	node.sendOff.due.Store(true)
	u.server.departure.Store(&departure{at: node.referredAt})
	if !node.inPipeline() {
		t.Fatal("the rest of the pipeline would get MOVED")
	}
	node.nextBatch()
	node.runBatch()
	u.send(command)
	eventually(t, "more has come before the replies", func() bool { return link.Prompt(u.socket) > 0 })
	if node.finishBatch(); !node.inPipeline() {
		t.Fatal("what the client's kernel held would get MOVED")
	}
	node.nextBatch()
	node.runBatch()
	u.send(command)
	eventually(t, "yet more has come", func() bool { return link.Prompt(u.socket) > 0 })
	node.sendOff.batchEnd -= crowdedReadBytes
	if node.finishBatch(); !node.inPipeline() {
		t.Fatal("what follows a large read would get MOVED")
	}
	if node.serveBatch(); !node.overstays() {
		t.Error("the next pipeline would run")
	}
}

// Each batch is large, and has more behind it.
func TestAStoppingOwnerSendsABusyClientAwayWhereItPaused(t *testing.T) {
	t.Parallel()
	const command = "SET a 12345678\r\n"
	u := newUnserved(t, Options{})
	node := u.accept()
	node.logOut()
	node.sendOff.due.Store(true)
	send := func() {
		u.send(command)
		eventually(t, "a command has come", func() bool { return link.Prompt(u.socket) > 0 })
	}
	send()
	for batch, want := range []bool{false, false, true} {
		if node.nextBatch(); node.overstays() != want {
			t.Fatalf("batch %d would get MOVED: %v", batch, !want)
		}
		node.runBatch()
		send()
		node.sendOff.batchEnd -= crowdedReadBytes
		node.finishBatch()
		node.referredAt = clock.Now().Add(-referralTime)
		u.server.departure.Store(&departure{at: node.referredAt})
	}
}

func TestAStoppingOwnerNamesItsSuccessor(t *testing.T) {
	t.Parallel()
	p := newOwnerPair(t, shard.Level3)
	_, key := p.dialAsIoredis(t)
	p.servers["n0"].depart()
	c := p.dial(t, 0)
	c.play(asGoRedis)
	eventually(t, "a read is referred", func() bool {
		return c.do("GET %s", key) == fmt.Sprintf("-MOVED %d %s", slots.SlotOf([]byte(key)), p.layout.Load().Nodes[1].Addr)
	})
	if c.play("SET " + key + " 1 => +OK"); p.asked.Load() > 0 {
		t.Error("a node that may be of an older release was told")
	}
}

func TestAStopDoesNotWaitForOtherLibraries(t *testing.T) {
	p := newOwnerPair(t, shard.Level4)
	if p.dial(t, 0).play(asGoRedis + "\nset a 1 => +OK"); p.servers["n0"].depart() {
		t.Error("it would wait")
	}
}

// The client sends nothing while its owner stops. It then picks a node at random for each write.
func TestAClientThatWasIdleDuringAStopKeepsItsOrder(t *testing.T) {
	t.Parallel()
	bug := knownbug.Always(t, "closed-owner-scatters-writes", "ended as 'first'")
	p := newOwnerPair(t, shard.Level4, "n2")
	idle, key := p.dialAsIoredis(t)
	p.servers["n0"].depart()
	go p.servers["n0"].Close()
	idle.expectClosed()
	_ = idle.Close()
	h, one, other := p.holdEarlier(), p.dial(t, 1), p.dial(t, 2)
	one.send("SET " + key + "other earlier\r\n")
	<-h.arrived
	one.send("SET " + key + " first\r\n")
	other.play("SET " + key + " second => +OK")
	close(h.passed)
	one.expect("the writes", strings.Join(one.receiveMany(2), " "), "+OK +OK")
	if got := p.connect(t).do("GET %s", key); got != "'second'" {
		bug.Errorf("the key ended as %s", got)
	}
}
