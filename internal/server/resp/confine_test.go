//go:build !race

package resp

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/net/auth/authtest"
	"github.com/cascade-kv/cascade/internal/shard"
)

// limitedClient has a token that may make 100 writes a second. It runs in virtual time.
func limitedClient(t *testing.T) *client {
	master := authtest.Init(t)
	if err := master.AddToken("limited", auth.ReadWrite, auth.Terms{WritesPerSecond: 100}); err != nil {
		t.Fatal(err)
	}
	_, connect := newFake().serveVirtually(t, Options{Level: atLevel(shard.Level5), Authorize: Authorizer(authtest.Load(t, master.Server(auth.Node)))})
	c := connect()
	c.play("AUTH " + authtest.Load(t, master.Client("limited")).Token() + " => +OK")
	return c
}

func TestAQuotaLetsADeletionInPartsEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := limitedClient(t)
		c.play("SET key:2999 v => +OK")
		c.expect("DEL", c.withKeys("DEL", manyKeys(3000)), ":1")
		time.Sleep(20 * time.Second)
		c.play("SET k v => -OVERLOADED this token may make 100 writes...") // It still owes for those keys.
		time.Sleep(10 * time.Second)
		c.play("SET k v => +OK")
	})
}

func TestAQuotaCountsEachKeyOfADeletionAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := limitedClient(t)
		c.play("SELECT 3 => +OK")
		c.expect("DEL", c.withKeys("DEL", manyKeys(3000)), ":0")
		time.Sleep(20 * time.Second)
		c.play("SET k v => -OVERLOADED this token may make 100 writes...")
	})
}

func TestAQuotaCountsNoReadOfAnOldValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, began := limitedClient(t), time.Now()
		for range 100 {
			c.do("GETSET k v")
		}
		if took := time.Since(began); took > 500*time.Millisecond {
			t.Errorf("a second's writes waited for %v", took)
		}
	})
}
