package resp

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

func TestAHashWhoseLastFieldExpiresJustBeforeASetIsAnnounced(t *testing.T) {
	bug := knownbug.Sometimes(t, "set-hides-the-expiry-of-a-last-field", "were announced")
	const hashes = 10
	addr := startWithGateway(t).Gateways[0].RESP
	c, subscriber := dial(t, addr), dial(t, addr)
	subscriber.do("SUBSCRIBE __keyevent@1__:expired")
	c.do("SELECT 1")
	for range hashes {
		c.pipeline("DEL k", "HSET k f v", "HPEXPIRE k 10 FIELDS 1 f")
		time.Sleep(20 * time.Millisecond)
		c.play("SET k v => +OK")
	}
	c.play("SET end v PX 10 => +OK")
	announced := 0
	for subscriber.receive() != "['message' '__keyevent@1__:expired' 'end']" {
		announced++
	}
	if announced < hashes {
		bug.Errorf("%d of %d hashes were announced", announced, hashes)
	}
}
