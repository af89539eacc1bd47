package resp

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

func TestATokenWithoutPositionsMakesTheNextReadLinearizable(t *testing.T) {
	f := newFake()
	s, addr := f.serve(t, Options{ReadOnly: true})
	c := dial(t, addr)
	c.playAtOnce("CS.RESUME " + s.backend.session.BarrierToken() + " => +OK\nGET k => $-1")
	f.locked(func() {
		if f.lastRead.MaxAge != 0 {
			t.Errorf("the read had age %v", f.lastRead.MaxAge)
		}
	})
}

func TestATokenCoversAWriteThroughAnotherNode(t *testing.T) {
	for _, command := range []string{"CS.TOKEN a", "CS.TOKEN"} {
		for _, mode := range []string{"READWRITE", "READONLY"} {
			f := newFake()
			f.connect(t).play("SET a 1 => +OK")
			token := f.connect(t).pipeline(mode, command)[1]
			newFake().connect(t).play("CS.RESUME " + token + " => +OK\nCS.GET a => -BEHIND ...")
		}
	}
}

func TestATokenOfAShardThatGivesNoAnswerCoversEverything(t *testing.T) {
	f := newFake()
	s, addr := f.serve(t, Options{Local: waitingCopy{f, func(req *wire.Request, _ shard.Instant, read func()) {
		req.After++ // No copy has that.
		read()
	}}})
	dial(t, addr).play("CS.TOKEN a => '" + s.backend.session.BarrierToken() + "'")
}

func TestATokenWithoutPositionsIsNotHandedOn(t *testing.T) {
	for _, command := range []string{"CS.TOKEN a", "CS.TOKEN"} {
		f := newFake()
		s, addr := f.serve(t, Options{ReadOnly: true})
		f.connect(t).play("SET a 1 => +OK")
		token := dial(t, addr).pipeline("CS.RESUME "+s.backend.session.BarrierToken(), command)[1]
		next := route.NewSession("test", testShards)
		if err := next.Resume(strings.Trim(token, "'")); err != nil || next.BehindBarrier() || next.After(shardOfA) != f.Applied(shardOfA) {
			t.Errorf("%s gave position %d of %d, a barrier: %t, %v", command, next.After(shardOfA), f.Applied(shardOfA), next.BehindBarrier(), err)
		}
	}
}

func TestThePositionsThatReplaceABarrierAreReadBehindIt(t *testing.T) {
	f := newFake()
	s, _ := f.serve(t, Options{})
	f.connect(t).play("SET a 1 => +OK")
	socket, _ := net.Pipe()
	c := newConn(s, socket, 1)
	c.birth, c.view.readOnly = route.Birth{}, true // It was born long ago.
	began := time.Now()
	c.csResume(args{nil, []byte(s.backend.session.BarrierToken())})
	c.csToken(args{nil, []byte("a")})
	if s.backend.session.After(shardOfA) != f.Applied(shardOfA) || f.lastRead.MaxAge > time.Since(began) {
		t.Errorf("it learned position %d of %d, by a read of age %v", s.backend.session.After(shardOfA), f.Applied(shardOfA), f.lastRead.MaxAge)
	}
}

func TestAForgedTokenFailsOnlyOneScan(t *testing.T) {
	forged := route.NewSession("test", testShards)
	forged.Observe(shardOfA, 1<<40)
	_, addr := newFake().serve(t, Options{Level: func() shard.Level { return shard.NewestLevel }})
	dial(t, addr).play("CS.RESUME " + forged.Token() + " => +OK\nSCAN 0 MATCH {a}* => -BEHIND ...\nSCAN 0 MATCH {a}* => ['0' []]")
}
