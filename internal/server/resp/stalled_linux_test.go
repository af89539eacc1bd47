package resp

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/shard"
)

// The gateway has stood still for a moment, and then turns to the later of two connections first.
func TestAWriteThatWasGivenUpInAShortStallDoesNotLandOverALaterOne(t *testing.T) {
	bug := knownbug.Open(t, "stalled-gateway-lands-abandoned-write")
	u := newUnserved(t, Options{Gateway: true, MaxAge: shard.MaxAge, SpoolDir: t.TempDir()})
	leaver, later := u.accept(), newUnserved(t, Options{})
	leaver.presence.answered = true
	go newConn(u.server, later.socket, 2).serve()
	u.send("SET a old\r\n")
	u.hangUp(t)
	_ = u.Close()
	later.play("SET a later => +OK")
	leaver.serve()
	if got := later.do("GET a"); got != "'later'" {
		bug.Errorf("the key went back to %s", got)
	}
}
