package resp

import (
	"testing"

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
