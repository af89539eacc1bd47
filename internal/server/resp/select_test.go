package resp

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/lab/devcluster/devclustertest"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/shard"
)

// In each of these, @ stands for a database of the run's own, and % for what its stored keys start with.
var databasePlays = map[string]string{
	"any keys together": `
		SELECT @                      => +OK
		MSET a 1 b 2 {x}c 3 {y}d 4    => +OK
		MULTI                         => +OK
		INCR a                        => +QUEUED
		RENAME b e                    => +QUEUED
		DEL {x}c                      => +QUEUED
		KEYS [a-e]                    => +QUEUED
		DBSIZE                        => +QUEUED
		EXEC                          => [:2 +OK :1 ['a' 'e'] :3]
		ZADD z 1 m                    => :1
		ZMPOP 2 none z MIN            => ['z' [['m' '1']]]
		EVAL "return {KEYS[1],redis.call('get','e')}" 1 a      => ['a' '2']
		EVAL_RO "return redis.call('keys','{*')" 0             => ['{y}d']
		SCAN 0 MATCH {y}* COUNT 100   => ['0' ['{y}d']]
		CS.SCAN "" FROM a LIMIT 1     => [['e' '2'] # #]
		SET "" nameless               => +OK
		CS.SCAN "" LIMIT 1            => [['' 'nameless'] # #]
		CS.SCAN "" FROM "" LIMIT 1    => [['a' '2'] # #]
		CS.SCAN "" FROM "" REV        => [[] # #]
		DEL ""                        => :1
		CS.BATCH SET f 5 DEL e        => [[:1 :1] # #]
		CS.MGET 2 f e                 => [['5' # # #] [$-1 # # :0]]
		CS.READ f DO GETRANGE f 0 0   => ['5' # #]
		CS.CHANGES DB @ AFTER 0       => [[...[# 'set' 'f' '5' :0 :@]...] # #]
		CLIENT INFO                   => '... db=@ ...'
		EVAL "redis.call('flushdb') redis.call('set','g',1) return redis.call('keys','*')" 0 => ['g']
		MULTI                         => +OK
		FLUSHDB                       => +QUEUED
		DBSIZE                        => +QUEUED
		EXEC                          => [+OK :0]
		CS.CHANGES DB @ AFTER 0       => [[[# 'flushdb' '' $-1 :0 :@]] # #]`,
	"no way from one to another": `
		SET k@ zero                   => +OK
		SELECT @                      => +OK
		GET k@                        => $-1
		SET k@ own                    => +OK
		SET %k@ nested                => +OK
		MGET k@ %k@                   => ['own' 'nested']
		CS.DELTAG x                   => -ERR a tag is given without braces, and can be deleted only in database 0...
		COPY k@ j DB 0                => -ERR COPY stays within one database...
		MULTI                         => +OK
		SELECT 0                      => -ERR a transaction stays in one database...
		EXEC                          => -EXECABORT ...
		SELECT 0                      => +OK
		GET k@                        => 'zero'
		GET %k@                       => -ERR a key of this form is Cascade's own...
		MGET k@ %k@                   => -ERR a key of this form...
		DEL %k@                       => -ERR a key of this form...
		HLEN %k@                      => -ERR a key of this form...
		WATCH %k@                     => -ERR a key of this form...
		UNWATCH                       => +OK
		CS.GET %k@                    => -ERR a key of this form...
		CS.MGET 1 %k@                 => -ERR a key of this form...
		CS.SCAN %                     => -ERR a key of this form...
		CS.DEL %k@                    => -ERR a key of this form...
		CS.BATCH DEL %k@              => -ERR a key of this form...
		CS.READ %k@ DO GET %k@        => -ERR a key of this form...
		EVAL "return 1" 1 %k@         => -ERR a key of this form...
		EVAL "return redis.call('get',ARGV[1])" 1 k@ %k@ => -ERR a key of this form...
		SCAN 0 MATCH %* COUNT 10000   => ['...' []]
		KEYS *                        => -ERR database 0 is spread over all shards...
		FLUSHDB                       => -ERR database 0 is spread over all shards...
		SELECT 4096                   => -ERR DB index is out of range
		SELECT @                      => +OK
		FLUSHDB                       => +OK
		RESET                         => +RESET
		GET k@                        => 'zero'`,
	"a collection with the empty name": `
		SELECT @    => +OK
		HSET "" f v => :1
		DBSIZE      => :1
		KEYS a      => []
		SET a 1     => +OK
		DBSIZE      => :2
		KEYS a      => ['a']`,
	"the longest key": `
		SELECT @ => +OK
		HSET ` + strings.Repeat("k", shard.MaxKeyBytes) + ` f ` + strings.Repeat("v", 2000) + ` => :1
		HSTRLEN ` + strings.Repeat("k", shard.MaxKeyBytes) + ` f => :2000
		MEMORY USAGE ` + strings.Repeat("k", shard.MaxKeyBytes) + ` => :41...
		MEMORY USAGE none => $-1
		GET ` + strings.Repeat("k", shard.MaxKeyBytes+1) + ` => -TOOLARGE a key has 1025 bytes...`,
}

func TestDatabasesInARealCluster(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Followers: 1, Shards: testShards, GatewaysPerRegion: 1})
	gateway, next := cluster.Gateways[0].RESP, shard.Database(shard.Databases)
	own := func(play string) string {
		next--
		return strings.NewReplacer("@", fmt.Sprint(next), "%", string(next.Prefix())).Replace(play)
	}
	for _, addr := range []string{cluster.Nodes[3].RESP, cluster.Nodes[3].Addr, gateway} {
		for name, play := range databasePlays {
			t.Run(name, func(t *testing.T) {
				connect := func(mode string) *client {
					c := dial(t, addr)
					c.send(encode(mode)) // The cluster port knows a Redis client by this form.
					c.expect(mode, c.receive(), "+OK")
					return c
				}
				connect("READWRITE").play(own(play))
				connect("READONLY").play(own(play))
				connect("READONLY").playAtOnce(own(play))
			})
		}
	}
	t.Run("a list is that of one position", func(t *testing.T) { listWhileRenaming(t, gateway) })
	t.Run("a list has no key whose time has come", func(t *testing.T) {
		c := dial(t, gateway)
		c.play("SELECT 2 => +OK")
		for range 10 {
			c.play("SET due v PX 5 => +OK")
			time.Sleep(20 * time.Millisecond) // A primary sweeps only every 50.
			c.play("KEYS * => []\nDBSIZE => :0")
		}
	})
}

// listWhileRenaming moves keys from one end of a database to the other. It takes several pages of a walk.
func listWhileRenaming(t *testing.T, addr string) {
	const keys = 40_000
	c := dial(t, addr)
	c.play("SELECT 1 => +OK\nMSET a1 v a2 v => +OK")
	for first := 0; first < keys; first += 5000 {
		c.play(fmt.Sprintf(`EVAL "for i=%d,%d do redis.call('set','m'..i,1) end" 0 => $-1`, first, first+4999))
	}
	var moving, listing sync.WaitGroup
	stop := make(chan struct{})
	for i := 1; i <= 2; i++ {
		moving.Go(func() {
			c := dial(t, addr)
			for c.play("SELECT 1 => +OK"); ; {
				select {
				case <-stop:
					return
				default:
					c.play(fmt.Sprintf("RENAME a%d z%[1]d => +OK\nRENAME z%[1]d a%[1]d => +OK", i))
				}
			}
		})
	}
	for _, play := range []string{
		fmt.Sprintf("DBSIZE => :%d\n", keys+2), `EVAL_RO "return #redis.call('keys','[az]?')" 0 => :2` + "\n",
		fmt.Sprintf("MULTI => +OK\nSET m1 2 => +QUEUED\nDBSIZE => +QUEUED\nEXEC => [+OK :%d]\n", keys+2),
	} {
		listing.Go(func() { dial(t, addr).play("SELECT 1 => +OK\n" + strings.Repeat(play, 15)) })
	}
	listing.Wait()
	close(stop)
	moving.Wait()
}

func TestATokensRightsHoldInADatabase(t *testing.T) {
	rights := map[string]auth.Access{"reader": auth.ReadOnly, "writer": auth.ReadWrite}
	_, addr := newFake().serve(t, Options{Level: func() shard.Level { return shard.Level5 }, Authorize: withoutTerms(func(token string) auth.Access { return rights[token] })})
	dial(t, addr).play(`
		SELECT 1                                => -NOAUTH ...
		AUTH writer                             => +OK
		SCAN 0                                  => -NOPERM ...
		SCAN 0 MATCH cascade:restoring:{}0001}* => -NOPERM ...
		SELECT 1                                => +OK
		SCAN 0                                  => ['0' []]
		FLUSHDB                                 => +OK
		AUTH reader                             => +OK
		KEYS *                                  => []
		FLUSHDB                                 => -NOPERM ...
		EVAL "return redis.call('flushdb')" 0   => -ERR Write commands are not allowed...`)
}

func TestWhatIsRefusedIsCountedUnderFewNames(t *testing.T) {
	c := newFake().connect(t)
	c.pipeline("PFADD l 1", "pfadd l 2", "hunter2", "hunter3", "CLIENT hunter2", "MSET a 1 b 2", "MULTI", "GET a", "GET b", "EXEC", "KEYS *",
		"MGET"+strings.Repeat(" k", shard.MaxBatchKeys+1))
	want := "'# Refused|refused_client:1|refused_keys:1|refused_mget:1|refused_mset:1|refused_multi:1|refused_other:2|refused_pfadd:2|'"
	if got := strings.ReplaceAll(c.do("INFO refused"), "\r\n", "|"); got != want {
		t.Errorf("got %s", got)
	}
}

func TestAScriptThatEndsWithARefusalIsCounted(t *testing.T) {
	_, addr := newFake().serve(t, Options{Level: func() shard.Level { return shard.Level5 }})
	c := dial(t, addr)
	c.play(`
		EVAL "return redis.call('pfadd',KEYS[1],1)" 1 l  => -ERR Unknown command called from script...
		EVAL_RO "return redis.call('get','{b}')" 1 {a}   => -ERR the script's keys are in another shard...
		EVAL "return redis.call('get','k')" 0            => -ERR the script has declared no key...
		EVAL "error('its own')" 0                        => -ERR ...
		EVAL "return 'in another shard than'" 0          => 'in another shard than'`)
	if got := strings.ReplaceAll(c.do("INFO refused"), "\r\n", "|"); got != "'# Refused|refused_eval:3|refused_other:0|'" {
		t.Errorf("got %s", got)
	}
}
