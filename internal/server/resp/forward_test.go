// See virtual_test.go.
//go:build !race

package resp

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// foreignChannel returns a name that lies in another shard than database 1.
func foreignChannel() string {
	home := shard.Of(shard.Database(1).Prefix(), testShards)
	return string(shard.KeyIn((home+1)%testShards, testShards))
}

func TestATransactionOrScriptInADatabasePublishesToAnyChannel(t *testing.T) {
	messageTest(t, func(connect func() *client) {
		c, other, subscriber := connect(), connect(), connect()
		play := func(script string) { c.play(strings.ReplaceAll(script, "@", foreignChannel())) }
		subscriber.pipeline("SUBSCRIBE "+foreignChannel(), "SSUBSCRIBE "+foreignChannel())
		other.play("SELECT 1 => +OK")
		play(`
			SELECT 1    => +OK
			MULTI       => +OK
			PUBLISH @ 1 => +QUEUED
			SET k v     => +QUEUED
			EVAL "redis.call('publish','@',2) return redis.call('incr','n')" 0 => +QUEUED
			PUBLISH @ 3 => +QUEUED
			GET k       => +QUEUED
			EXEC        => [:1 +OK :1 :1 'v']
			EVAL "redis.call('publish',KEYS[1],4) redis.call('spublish',KEYS[1],5) return {redis.call('incr','n')}" 1 @ => [:2]
			MULTI       => +OK
			GET k       => +QUEUED
			PUBLISH @ 6 => +QUEUED
			EXEC        => ['v' :1]
			MULTI       => +OK
			PUBLISH @ 7 => +QUEUED
			EXEC        => [:1]
			MULTI       => +OK
			EVAL "return redis.call('publish','@',8)" 0 => +QUEUED
			EXEC        => [:0]
			WATCH k     => +OK`)
		other.play("SET k changed => +OK")
		play(`
			MULTI           => +OK
			PUBLISH @ never => +QUEUED
			EXEC            => *-1
			EVAL "redis.call('publish','@',9) error('late')" 0 => -...late...`)
		for i := 1; i <= 9; i++ {
			subscriber.getsSoon(fmt.Sprintf("...'%d']", i))
		}
	})
}

func TestAWriteWhoseMessageCannotBePublishedSaysSo(t *testing.T) {
	blockingTest(t, func(n *newsCluster, _ *Server, c *client, _ func(string) *client) {
		n.refuseMessages()
		c.play(`
			SELECT 1 => +OK
			EVAL "redis.call('incr','n') redis.call('publish','` + foreignChannel() + `',1)" 0 => -UNKNOWN the writes were made...
			GET n    => '1'`)
	})
}

// refuseMessages fails every write that starts with a message.
func (n *newsCluster) refuseMessages() {
	n.onWrite(func(req *wire.Request) *wire.Refusal {
		if req.Write.Ops[0].Kind == shard.OpPublish {
			return wire.Refuse(wire.Unavailable, "down")
		}
		return nil
	})
}

func TestNoWriteSucceedsBehindAScriptWhoseMessageIsInDoubt(t *testing.T) {
	script := `EVAL "redis.call('publish','` + foreignChannel() + `',1)" 0 => -UNKNOWN...`
	blockingTest(t, func(n *newsCluster, _ *Server, c *client, _ func(string) *client) {
		n.refuseMessages()
		c.play("SELECT 1 => +OK\nRPUSH q job => :1")
		c.playAtOnce("INCR before => :1\n" + script + "\nINCR behind => -UN...")
		time.Sleep(time.Second)
		c.playAtOnce(script + "\nBLPOP q 0 => -UNAVAILABLE...\nLLEN q => :1")
		time.Sleep(time.Second)
		c.playAtOnce(script + "\nLPOP q => -UNAVAILABLE...\nLLEN q => :1")
		time.Sleep(time.Second)
		c.playAtOnce(script + "\nGETDEL before => -UNAVAILABLE...\nGET before => '1'")
	})
}

func TestAForwardedMessageKeepsItsPlaceAmongItsConnections(t *testing.T) {
	messageTest(t, func(connect func() *client) {
		c, subscriber, channel := connect(), connect(), foreignChannel()
		subscriber.pipeline("SUBSCRIBE " + channel)
		c.play("CS.ORDER SHARD => +OK\nSELECT 1 => +OK")
		publish := func(n int) string { return fmt.Sprintf("PUBLISH %s %d", channel, n) }
		script := func(n int) string { return fmt.Sprintf(`EVAL "redis.call('publish','%s',%d)" 0`, channel, n) }
		c.pipeline("MULTI", "INCR k", publish(1), "EXEC", publish(2), script(3), publish(4), "MULTI", script(5), "INCR k", "EXEC", publish(6))
		for i := 1; i <= 6; i++ {
			subscriber.getsSoon(fmt.Sprintf("...'%d']", i))
		}
	})
}
