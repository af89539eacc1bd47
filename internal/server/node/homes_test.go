package node

import (
	"net"
	"sync"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/admit"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/link"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestACheckOfHomesHoldsUpNoRead(t *testing.T) {
	n, model := nodeWithSet(t, []byte("set")), fleet(t, planned(t, 63, 1))
	layout := model.layout.Load()
	layout.RegionHomes = shard.Homes{{Name: "region0", Region: "region0"}}
	n.layout.Store(layout)
	n.router.connect = model.router.connect
	n.router.Close()   // The check will dial nobody,
	n.router.mu.Lock() // and it waits until the test lets it go on.
	letCheck := sync.OnceFunc(n.router.mu.Unlock)
	defer time.AfterFunc(20*time.Second, letCheck).Stop() // Only a failing run needs this.

	here, there := net.Pipe()
	defer there.Close()
	n.documents = admit.NewLine()
	c := &client{ctx: t.Context(), node: n, conn: link.NewConn(here), rights: auth.ReadWrite.Rights(), turn: admit.NewLine().Turn()}
	frame := (&wire.Request{Call: 1, Verb: wire.Revise, Version: layout.Version}).Append(nil)
	read := &wire.Request{Call: 2, Verb: wire.Get, Keys: [][]byte{[]byte("k")}, MaxAge: shard.MaxAge}
	go func() {
		_, _ = c.serveFrame(frame), c.serveFrame(read.Append(nil))
		_ = c.leaveWorkspace()
	}()
	answers := link.NewConn(there)
	next := func() (answer wire.Response) {
		frame, err := answers.ReadFrame()
		succeed(t, err)
		_, err = answer.Decode(frame)
		succeed(t, err)
		return answer
	}
	if first := next(); first.Call != read.Call || first.Code != wire.OK {
		t.Fatalf("the first answer is not the read's: %+v", first)
	}
	letCheck()
	if second := next(); second.Verb != wire.Revise || second.Code != wire.Unavailable {
		t.Errorf("with no primary in reach, the check ended with %+v", second)
	}
}
