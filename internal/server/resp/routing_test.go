package resp

import (
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/shard"
)

var upgraded = Options{Level: func() shard.Level { return shard.Level2 }}

func TestFcallStandsForACommandOfCascadesOwn(t *testing.T) {
	newFake().connect(t).playAtOnce(`FCALL CS.SET 1 {a}1 {a}1 x => [# :1]
		fcall cs.batch 1 {a}1 ID one CHECK {a}1 IFVERSION 1 INCRBY {a}n 2 => [[:1 :2] # :2]
		FCALL CS.MGET 1 {a}1 2 {a}1 b => [['x' # :2 :1] [$-1 # # :0]]
		FCALL CS.CHANGES 1 a TAG a AFTER 1 => [[[:2 'set' '{a}n' '2' :0]] # :2]
		FCALL CS.SET 1 b {a}1 y => -ERR the key of FCALL must be...
		FCALL CS.SET 1 {a}1 y IFEXISTS => -ERR the key of FCALL must be...
		FCALL CS.CHANGES 1 b TAG a AFTER 0 => -ERR the key of FCALL must be...
		FCALL CS.SET 2 {a}1 {a}1 y => -ERR FCALL takes...
		FCALL SET 1 {a}1 {a}1 y => -ERR FCALL takes...
		FCALL FCALL 1 a CS.GET 1 a a => -ERR FCALL takes...
		FCALL CS.BATCH 1 a => -ERR wrong number of arguments for 'cs.batch' command
		FCALL CS.GET 1 => -ERR wrong number of arguments for 'fcall' command
		MULTI => +OK
		FCALL CS.SET 1 {a}1 {a}1 y => -ERR Command 'cs.set' not allowed inside a transaction
		EXEC => -EXECABORT ...
		GET {a}1 => 'x'`)
}

func TestFcallNeedsTheAccessOfItsCommand(t *testing.T) {
	_, addr := newFake().serve(t, Options{Authorize: func(string) auth.Access { return auth.ReadOnly }})
	dial(t, addr).play(`FCALL CS.GET 1 a a => -NOAUTH ...
		FCALL nothing 1 a a => -NOAUTH ...
		AUTH reader => +OK
		FCALL CS.GET 1 a a => [$-1 # # :0]
		FCALL CS.SET 1 a a 1 => -NOPERM ...
		FCALL nothing 1 a a => -ERR FCALL takes...`)
}

func TestTheClusterPortRefusesWhatALibraryWouldMisroute(t *testing.T) {
	r := newRegion(t, upgraded)
	// Each has its key one place further on, as far as any library is concerned.
	byPlace := [][]string{
		{"CS.ORDER SHARD"},
		{"CS.SET key v", "CS.GET key", "CS.TOKEN key", "CS.SCAN {key}", "CS.DELTAG key"},
		{"CS.BATCH SET key v", "CS.MGET 1 key", "CS.CHANGES TAG key AFTER 0"},
		{"CS.BATCH ID one SET key v"},
	}
	for name, finds := range map[string]int{"ioredis": 0, "go-redis(,go1.26)": 1, "unheard-of": 1, "": 2, "redis-py": 3, "node-redis": 3} {
		cluster, standalone := dial(t, r.addr), r.connect(t)
		if name != "" {
			cluster.do("CLIENT SETINFO LIB-NAME %s", name)
			standalone.do("CLIENT SETINFO LIB-NAME %s", name)
		}
		for place, commands := range byPlace {
			for _, command := range commands {
				command = strings.ReplaceAll(command, "key", r.own)
				verb, rest, _ := strings.Cut(command, " ")
				if got := cluster.do("%s", command); (got[0] == '-') != (place > finds) || got[0] == '-' && !strings.Contains(got, "send FCALL "+verb) {
					t.Errorf("from %q, %s got %s", name, command, got)
				}
				for _, got := range []string{cluster.do("FCALL %s 1 %s %s", verb, r.own, rest), standalone.do("%s", command)} {
					if got[0] == '-' {
						t.Errorf("from %q, %s got %s as an FCALL or on the other port", name, command, got)
					}
				}
			}
		}
	}
}

func TestBothSpellingsWorkUntilTheUpgradeHasEnded(t *testing.T) {
	r := newRegion(t, Options{Level: func() shard.Level { return shard.Level1 }})
	dial(t, r.addr).playAtOnce("CLIENT SETINFO LIB-NAME ioredis => +OK\nCS.SET k 1 => [# #]\nFCALL CS.SET 1 k k 2 => [# #]")
}

// ioredis may renew its map between WATCH and MULTI, and send the transaction to the new owner.
func TestAWatchThatMightGuardNothingIsRefused(t *testing.T) {
	r := newRegion(t, upgraded)
	dial(t, r.addr).playAtOnce(`CLIENT SETINFO LIB-NAME ioredis => +OK
		WATCH k => -ERR the cluster client of ioredis...IFVERSION
		MULTI => +OK
		SET k mine => +QUEUED
		EXEC => -EXECABORT ...`)
	dial(t, r.addr).play("CLIENT SETINFO LIB-NAME redis-py => +OK\nWATCH k => +OK")
	r.connect(t).play("CLIENT SETINFO LIB-NAME ioredis => +OK\nWATCH k => +OK")
}

func TestGlideMayWatchOnlyOnAConnectionOfItsOwn(t *testing.T) {
	const named = "CLIENT SETINFO LIB-NAME GlideJS => +OK\n"
	r := newRegion(t, upgraded)
	dial(t, r.addr).playAtOnce(named + `PING => +PONG
		SET k 1 => +OK
		WATCH k => -ERR the cluster client of GLIDE...IFVERSION
		MULTI => +OK
		SET k mine => +QUEUED
		EXEC => -EXECABORT ...`)
	dial(t, r.addr).play(named + "WATCH k => +OK\nPING => +PONG\nWATCH k => +OK")
	r.connect(t).play(named + "PING => +PONG\nWATCH k => +OK")
}

func TestAGlideScopeThatBeginsWithAPingMayWatch(t *testing.T) {
	bug := knownbug.Always(t, "glide-scope-that-pings-cannot-watch", "-ERR the cluster client of GLIDE")
	scope := dial(t, newRegion(t, upgraded).addr)
	scope.play("CLIENT SETINFO LIB-NAME GlideJS => +OK\nPING => +PONG")
	if got := scope.do("WATCH k"); got != "+OK" {
		bug.Errorf("its watch got %s", got)
	}
}

func TestALoneFcallIsRedirectedByItsKey(t *testing.T) {
	namedAndNameless(t, func(c *client, keyed func(string) string) {
		c.play(keyed("FCALL CS.MGET 1 key 1 key => -MOVED ... target"))
	})
}
