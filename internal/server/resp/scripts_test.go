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
	"github.com/cascade-kv/cascade/internal/wire"
)

// luaPlays shows what a server adds to package script. In each, @ stands for a tag of the run's own.
var luaPlays = map[string]string{
	"by source and by digest": `
		EVAL "return redis.call('incrby',KEYS[1],ARGV[1])" 1 @n 5 => :5
		EVALSHA bd18f0273198fcc820af78d95709e503e66cbf43 1 @n 5  => :10
		EVALSHA BD18F0273198FCC820AF78D95709E503E66CBF43 1 @n 5  => :15
		EVALSHA_RO bd18f0273198fcc820af78d95709e503e66cbf43 1 @n 5 => -ERR Write commands are not allowed from read-only scripts...
		EVALSHA ffffffffffffffffffffffffffffffffffffffff 0       => -NOSCRIPT ...
		SCRIPT LOAD "return 1"                                   => 'e0e1f9fabfc9d4800c877a703b823ac0578ff8db'
		EVALSHA e0e1f9fabfc9d4800c877a703b823ac0578ff8db 0       => :1
		SCRIPT EXISTS e0e1f9fabfc9d4800c877a703b823ac0578ff8db x => [:1 :0]
		SCRIPT LOAD "return +"                                   => -ERR Error compiling script...
		SCRIPT KILL                                              => -NOTBUSY ...
		EVAL "return 1" 2 @n                                     => -ERR Number of keys can't be greater than number of args
		TIME                                                     => ['...' '...']`,
	"keys": `
		EVAL "redis.call('hset',ARGV[1],'f','v') return redis.call('hgetall',ARGV[1])" 1 @a @h => ['f' 'v']
		EVAL_RO "return {redis.call('hget',ARGV[1],'f'),redis.call('get',ARGV[2])}" 1 @a @h @none => ['v' $-1]
		EVAL "return redis.call('get','{b}')" 1 {a}  => -ERR the script's keys are in another shard than "{b}"...
		EVAL "return 1" 2 {a} {b}                    => -ERR the keys are in different shards...
		EVAL "return redis.call('get','k')" 0        => -ERR the script has declared no key...
		EVAL "return redis.call('publish',KEYS[1],1)" 1 @channel => :0`,
	"an error keeps earlier changes, and the budget keeps none": `
		EVAL "redis.call('set',KEYS[1],1) error('late')" 1 @e          => -ERR user_script:1: late...
		EVAL "redis.call('set',KEYS[1],2) while true do end" 1 @e      => -TOOLARGE ...a script needs more time or memory...
		EVAL "for i=1,5e5 do end return redis.call('incr',ARGV[1])" 1 @other @e => :2
		EVAL_RO "while true do end" 1 @e                               => -TOOLARGE ...
		EVAL_RO "for i=1,5e5 do end return redis.call('get',KEYS[1])" 1 @e => '2'`,
	"in a transaction": `
		MULTI                                                  => +OK
		EVAL "return 7" 0                                      => +QUEUED
		SET @m 1                                               => +QUEUED
		EVAL "return redis.call('incr',KEYS[1])" 1 @m          => +QUEUED
		EVAL "return redis.call('sadd',KEYS[1],1)" 1 @m        => +QUEUED
		EVAL_RO "return redis.call('get',KEYS[1])" 1 @m        => +QUEUED
		EVALSHA ffffffffffffffffffffffffffffffffffffffff 0     => +QUEUED
		GET @m                                                 => +QUEUED
		EXEC => [:7 +OK :2 -WRONGTYPE ... '2' -NOSCRIPT ... '2']
		MULTI                                                  => +OK
		EVAL_RO "return redis.call('get',KEYS[1])" 1 @m        => +QUEUED
		EVAL_RO "return 8" 0                                   => +QUEUED
		EXEC                                                   => ['2' :8]`,
	"with a position": `
		CS.WRITE @p DO EVAL "return redis.call('incr',KEYS[1])" 1 @p       => [:1 # #]
		CS.WRITE @p DO EVAL "redis.call('incr',KEYS[1]) error('x')" 1 @p   => -ERR user_script:1: x...
		CS.READ @p DO EVAL_RO "return redis.call('get',KEYS[1])" 1 @p      => ['1' # #]`,
}

func TestScriptsInARealCluster(t *testing.T) {
	t.Parallel()
	cluster := devclustertest.Start(t, devcluster.Options{Nodes: 4, Followers: 1, Shards: testShards, GatewaysPerRegion: 1})
	gateway := cluster.Gateways[0].RESP
	for i, addr := range []string{cluster.Nodes[3].RESP, gateway} {
		for name, play := range luaPlays {
			t.Run(name, func(t *testing.T) {
				dial(t, addr).play(strings.ReplaceAll(play, "@", fmt.Sprintf("{one%d}", i)))
				dial(t, addr).playAtOnce(strings.ReplaceAll(play, "@", fmt.Sprintf("{all%d}", i)))
			})
		}
	}
	t.Run("a read never shows an undeclared key whose time has come", func(t *testing.T) {
		c := dial(t, gateway)
		for range 10 {
			c.play("SET {due}k v PX 5 => +OK")
			time.Sleep(20 * time.Millisecond) // A primary sweeps only every 50.
			c.play(`EVAL_RO "return redis.call('get',ARGV[1])" 1 {due} {due}k => $-1`)
		}
	})
	t.Run("a read sees undeclared keys at one position", func(t *testing.T) { readWhileMoving(t, gateway) })
}

// readWhileMoving has scripts move a mark between keys that they do not declare, and others count the marks.
func readWhileMoving(t *testing.T, addr string) {
	const (
		move = `EVAL "local n = redis.call('incr',KEYS[1]) redis.call('del','{mark}'..n%30) redis.call('hset','{mark}'..(n+1)%30,'f',('x'):rep(n%2*2000))` +
			` return 1" 1 {mark}moves => :1`
		count = `EVAL_RO "local n = 0 for i=0,29 do n = n + #redis.call('hkeys','{mark}'..i) end return n" 1 {mark}none => :1`
	)
	dial(t, addr).play(move)
	var all sync.WaitGroup
	for _, play := range []string{move, move, move, move, count, count} {
		all.Go(func() { dial(t, addr).play(strings.Repeat(play+"\n", 300)) })
	}
	all.Wait()
	dial(t, addr).play("GET {mark}moves => '1201'")
}

func TestAReadOnlyTokenRunsScriptsAsReads(t *testing.T) {
	f := newFake()
	f.intercept = func(*wire.Request) *wire.Refusal { return invalid("a write was sent") }
	_, addr := f.serve(t, Options{
		Level: func() shard.Level { return shard.Level5 }, Authorize: func(string) *auth.Rights { return auth.ReadOnly.Rights() },
	})
	dial(t, addr).play(`
		EVAL "return 1" 0                              => -NOAUTH ...
		AUTH token                                     => +OK
		EVAL "return redis.call('get',KEYS[1])" 1 k    => $-1
		EVAL "return redis.call('set',KEYS[1],1)" 1 k  => -ERR Write commands are not allowed...
		EVAL "return redis.call('publish','k',1)" 1 k  => -ERR Write commands are not allowed...
		CS.READ k DO EVAL "return 1" 1 k               => -ERR CS.WRITE is for ...
		SCRIPT FLUSH                                   => -NOPERM ...`)
}

func TestEachTokenHasItsOwnLoadedScripts(t *testing.T) {
	_, addr := newFake().serve(t, Options{
		Level: func() shard.Level { return shard.Level5 },
		Authorize: func(token string) *auth.Rights {
			if token == "admin" {
				return auth.Admin.Rights()
			}
			return auth.ReadWrite.Rights()
		},
	})
	dial(t, addr).play(strings.ReplaceAll(`
		AUTH one               => +OK
		SCRIPT LOAD "return 1" => '@'
		AUTH other             => +OK
		SCRIPT EXISTS @        => [:0]
		SCRIPT SHOW @          => -NOSCRIPT ...
		EVALSHA @ 0            => -NOSCRIPT ...
		SCRIPT FLUSH           => +OK
		AUTH one               => +OK
		EVALSHA @ 0            => :1
		SCRIPT FLUSH           => +OK
		SCRIPT EXISTS @        => [:0]
		EVAL "return 1" 0      => :1
		SCRIPT EXISTS @        => [:1]
		AUTH admin             => +OK
		SCRIPT FLUSH           => +OK
		AUTH one               => +OK
		SCRIPT EXISTS @        => [:0]`, "@", "e0e1f9fabfc9d4800c877a703b823ac0578ff8db"))
}
