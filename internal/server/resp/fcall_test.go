package resp

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/net/auth"
)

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
	_, addr := newFake().serve(t, Options{Authorize: func(string) *auth.Rights { return auth.ReadOnly.Rights() }})
	dial(t, addr).play(`FCALL CS.GET 1 a a => -NOAUTH ...
		FCALL nothing 1 a a => -NOAUTH ...
		AUTH reader => +OK
		FCALL CS.GET 1 a a => [$-1 # # :0]
		FCALL CS.SET 1 a a 1 => -NOPERM ...
		FCALL nothing 1 a a => -ERR FCALL takes...`)
}
