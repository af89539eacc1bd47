package resp

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/wire"
)

// scripts hold on any cluster of testShards shards. No two share a key or a tag.
var scripts = map[string]string{
	"strings": `
		GET a                    => $-1
		SET a 1                  => +OK
		set a 2 nx               => $-1
		SET a 3 XX GET           => '1'
		SET b 1 XX               => $-1
		SETNX b ""               => :1
		GET b                    => ''
		MGET a nothing b a       => ['3' $-1 '' '3']
		EXISTS a a b nothing     => :3
		STRLEN a                 => :1
		TYPE a                   => +string
		GETSET a "x\r\n\x00y"    => '3'
		STRLEN a                 => :5
		GETDEL b                 => ''
		DEL b                    => :0
		MSET a 1 b 2             => -ERR the keys are in different shards...
		STRLEN a                 => :5
		DEL a b                  => :1
		STRLEN a                 => :0
		MSET {s}1 1 {s}2 2       => +OK
		UNLINK {s}1 {s}1 {s}2    => :2
		SET a 1 NX XX            => -ERR syntax error
		GET                      => -ERR wrong number of arguments for 'get' command
		"LPUSH\r\n+OK" a 1       => -ERR unknown command 'LPUSH  +OK'...`,
	"counters": `
		INCR n                          => :1
		INCRBY n 9223372036854775806    => :9223372036854775807
		INCR n                          => -ERR increment or decrement would overflow
		DECRBY n 9223372036854775807    => :0
		SET n 01                        => +OK
		DECR n                          => -ERR value is not an integer or out of range
		SET n 7                         => +OK
		DECR n                          => :6`,
	"expiry": `
		TTL e                    => :-2
		SET e 1 EX 0             => -ERR invalid expire time in 'set' command
		SET e 1 EXAT 9000000000  => +OK
		SET e 2 KEEPTTL          => +OK
		PEXPIRETIME e            => :9000000000000
		EXPIRE e 500 GT          => :0
		EXPIRE e 500 LT          => :1
		TTL e                    => #
		PERSIST e                => :1
		PERSIST e                => :0
		PTTL e                   => :-1
		EXPIRE e -1              => :1
		EXISTS e                 => :0`,
	"multi": `
		SET {m}text x     => +OK
		MULTI             => +OK
		INCR {m}n         => +QUEUED
		INCR {m}text      => +QUEUED
		GET {m}n          => +QUEUED
		SET {m}n 5 BAD    => +QUEUED
		PING              => +QUEUED
		SET {m}n 9 GET    => +QUEUED
		EXEC              => [:1 -ERR value is not an integer or out of range '1' -ERR syntax error +PONG '1']
		MULTI             => +OK
		SET {m}n 10       => +QUEUED
		SET b 1           => -ERR the keys are in different shards...
		EXEC              => -EXECABORT Transaction discarded because of previous errors.
		WATCH {m}n        => +OK
		INCR {m}n         => :10
		MULTI             => +OK
		DEL {m}text       => +QUEUED
		EXEC              => *-1
		WATCH {m}n        => +OK
		MULTI             => +OK
		DEL {m}text       => +QUEUED
		EXEC              => [:1]
		WATCH {m}n b      => -ERR the keys are in different shards...
		MULTI             => +OK
		DEL {m}n          => +QUEUED
		EXEC              => -EXECABORT ...
		GET {m}n          => '10'
		MULTI             => +OK
		DEL {m}n          => +QUEUED
		EXEC now          => -EXECABORT ...
		GET {m}n          => '10'
		EXEC              => -ERR EXEC without MULTI`,
	"positions": `
		CS.GET {p}1                             => [$-1 # # :0]
		CS.SET {p}1 one IFVERSION 0             => [# #]
		CS.SET {p}1 two IFVERSION 0             => -CONFLICT ...
		CS.INCRBY {p}n 5 ID once                => [:5 # #]
		CS.INCRBY {p}n 5 ID once                => [:5 # #]
		CS.BATCH ID once SET {p}2 2 DEL {p}1    => -ERR this ID was used for a different write...
		CS.BATCH SET {p}2 2 CHECK {p}1 IFVERSION 0          => -CONFLICT ...
		CS.BATCH SET {p}2 set EX 900 INCRBY {p}n 1 DEL {p}9 => [[:1 :6 :0] # #]
		CS.BATCH SET {p}2 2 SET b 1             => -ERR the keys are in different shards...
		CS.BATCH ID only                        => -ERR syntax error...
		CS.EXPIRE {p}2 PERSIST                  => [:1 # #]
		CS.MGET 2 {p}1 none MAXAGE 0            => [['one' # # #] [$-1 # # :0]]
		CS.SCAN {p} LIMIT 2                     => [['{p}1' 'one' '{p}2' 'set'] # #]
		CS.SCAN {p} FROM {p}2 REV               => [['{p}1' 'one'] # #]
		CS.SCAN {p} FROM {p}n                   => [[] # #]
		CS.SCAN p                               => -ERR a scan's prefix must hold a whole {tag}
		CS.GET {p}1 MAXAGE 5001                 => -ERR MAXAGE must be from 0 to 5000 ms
		CS.GET {p}1 AFTER -1                    => -ERR AFTER must be...
		CS.DEL {p}1                             => [# #]
		CS.CHANGES TAG p AFTER 0                => [[[# 'set' '{p}1' 'one' :0] ... [# 'del' '{p}1' $-1 :0]] # #]
		CS.DELTAG p                             => [# #]
		CS.SCAN {p}                             => [[] # #]
		CS.CHANGES TAG p AFTER 0                => [[...[# 'deltag' 'p' $-1 :0]] # #]
		CS.RESUME nonsense                      => -ERR the session token is malformed`,
	"handshake": `
		HELLO 4                  => -NOPROTO ...
		HELLO 3 SETNAME me       => {'server' 'cascade' ... 'proto' :3 ...}
		GET nothing              => _
		CLIENT GETNAME           => 'me'
		CLIENT SETINFO lib-name x => +OK
		SELECT -1                => -ERR DB index is out of range
		SELECT 0                 => +OK
		ECHO 'it\'s'             => 'it's'
		INFO persistence         => '...loading:0...'
		COMMAND INFO get no      => [['get' :2 [+readonly] :1 :1 :1 [] [] [] []] _]
		COMMAND INFO cs.batch    => [['cs.batch' :-3 [+write] :2 :2 :1 [] [] [] []]]
		COMMAND INFO cs.deltag   => [['cs.deltag' :-2 [+write] :1 :1 :1 [] [] [] []]]
		CS.BATCH SET {i}k v ID r => [[:1] ...
		CONFIG GET save          => {'save' ''}
		RESET                    => +RESET
		GET nothing              => $-1
		QUIT                     => +OK`,
}

func TestScripts(t *testing.T) {
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			newFake().connect(t).play(script)
			remote := newFake()
			remote.ownCopy = wire.NoCopy
			remote.connect(t).playAtOnce(script)
		})
	}
}

func TestReadRule(t *testing.T) {
	f := newFake()
	_, addr := f.serve(t, Options{ReadOnly: true})
	writer, reader := dial(t, addr), dial(t, addr)
	lastRead := func() (req wire.Request) {
		f.locked(func() { req = f.lastRead })
		return req
	}
	writer.play(`CS.SET k v => [# :1]`)
	reader.play(`CS.GET k AFTER 99 => -BEHIND ...
		GET k => 'v'`)
	if got := lastRead(); got.After != 1 {
		t.Errorf("After = %d; want 1: another connection's write binds, and AFTER does not", got.After)
	}

	newcomer := dial(t, addr)
	newcomer.play(`GET k => 'v'`)
	newer := lastRead().MaxAge
	if reader.play(`GET k => 'v'`); lastRead().MaxAge <= newer {
		t.Errorf("a new connection allows the age %v, and an older one %v", newer, lastRead().MaxAge)
	}

	f.locked(func() { f.ownCopy, f.forwarded = wire.Stale, 0 })
	reader.play(`CS.GET k LOCAL => -STALE here
		CS.MGET 2 k b LOCAL => -STALE here
		GET k => 'v'`)
	f.locked(func() {
		if f.forwarded != 1 {
			t.Errorf("forwarded %d reads; want only the plain GET", f.forwarded)
		}
	})
}

func TestResumeBindsOneConnection(t *testing.T) {
	ahead := newFake().connect(t)
	ahead.play(`SET k v => +OK`)
	token := ahead.do("CS.TOKEN k")

	_, addr := newFake().serve(t, Options{})
	dial(t, addr).play(`CS.RESUME ` + token + ` => +OK
		CS.TOKEN => ` + token + `
		GET k => -BEHIND ...
		GET k => $-1`)
	dial(t, addr).play(`GET k => $-1`)
}

func TestTokens(t *testing.T) {
	var withdrawn atomic.Bool
	_, addr := newFake().serve(t, Options{Authorize: withoutTerms(func(token string) auth.Access {
		if withdrawn.Load() {
			return auth.None
		}
		return map[string]auth.Access{"reader": auth.ReadOnly, "writer": auth.ReadWrite}[token]
	})})
	c := dial(t, addr)
	c.play(`
		GET k                     => -NOAUTH ...
		HELLO 3                   => -NOAUTH ...
		AUTH wrong                => -NOAUTH ...
		AUTH reader               => +OK
		SET k v                   => -NOPERM ...
		CS.DELTAG k               => -NOPERM ...
		MULTI                     => +OK
		GETDEL k                  => -NOPERM ...
		EXEC                      => -EXECABORT ...
		GET k                     => $-1
		HELLO 2 AUTH any writer   => [...]
		SET k v                   => +OK
		RESET                     => +RESET
		GET k                     => -NOAUTH ...
		AUTH default writer       => +OK`)
	long := encode("SET", "k", strings.Repeat("x", 4*maxStrangerBytes))
	stranger, member := dial(t, addr), dial(t, addr)
	stranger.send(long[:len(long)/2])
	member.send(encode("AUTH", "writer") + long)
	if got := stranger.receive() + member.receive() + member.receive(); got != "-NOAUTH Authentication required.+OK+OK" {
		t.Errorf("long commands without and with a token got %q", got)
	}
	withdrawn.Store(true)
	eventually(t, "a withdrawn token stops working", func() bool { return strings.HasPrefix(c.do("GET k"), "-NOAUTH") })
}

func TestGoRedis(t *testing.T) {
	_, addr := newFake().serve(t, Options{})
	exerciseGoRedis(t, addr)
}

func exerciseGoRedis(t *testing.T, addr string) {
	for _, version := range []int{2, 3} {
		ctx, db := t.Context(), redis.NewClient(&redis.Options{Addr: addr, Protocol: version})
		defer db.Close()
		if err := db.Set(ctx, "{go}n", 0, 0).Err(); err != nil {
			t.Fatal(err)
		}
		var sum *redis.IntCmd
		err := db.Watch(ctx, func(tx *redis.Tx) error {
			_, err := tx.TxPipelined(ctx, func(p redis.Pipeliner) error {
				p.Incr(ctx, "{go}n")
				sum = p.IncrBy(ctx, "{go}n", 2)
				return nil
			})
			return err
		}, "{go}n")
		if err != nil || sum.Val() != 3 {
			t.Errorf("RESP%d: a transaction gave %v, %v; want 3", version, sum, err)
		}
		if got, err := db.MGet(ctx, "{go}n", "absent").Result(); err != nil || got[0] != "3" || got[1] != nil {
			t.Errorf("RESP%d: MGET gave %v, %v", version, got, err)
		}
		if got, err := db.Command(ctx).Result(); err != nil || !got["get"].ReadOnly {
			t.Errorf("RESP%d: COMMAND gave %v", version, err)
		}
	}
}
