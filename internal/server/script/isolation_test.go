package script

import (
	"strings"
	"sync"
	"testing"

	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
)

// reachAll calls visit with each table that a script can reach without making it.
const reachAll = `local function reachAll(visit) local seen={}
local function reach(t,path) if type(t)~='table' or seen[t] then return end seen[t]=true
visit(t,path) reach(getmetatable(t),path..'^') for k,v in next,t do reach(v,path..'.'..k) end end
reach(_G,'_G') reach(getmetatable(''),'""') end `

// survey returns all that a script can see, with the address of each function.
const survey = reachAll + `local all={cjson.encode_number_precision(),tostring(cjson.encode_sparse_array()),type(redis.call('get',KEYS[1]))}
reachAll(function(t,path) for k,v in next,t do all[#all+1]=path..'.'..k..'='..(type(v)=='table' and 'table' or tostring(v)) end end)
return table.concat(all,' ')`

// hostile tries each way to write on each table, and hands each library function those tables. It returns how many it has found.
const hostile = reachAll + `local tables,functions={},{}
reachAll(function(t) tables[#tables+1]=t for _,f in next,t do if type(f)=='function' then functions[#functions+1]=f end end end)
local function evil() return 'evil' end
for _,t in ipairs(tables) do
	for _,k in ipairs{next(t),'new',1} do
		pcall(function() t[k]=evil end)
		pcall(function() t[k]=nil end)
		pcall(function() local a a,t[k]=1,evil end)
		pcall(function() setmetatable({},{__newindex=t})[k]=evil end)
		pcall(function(p) local victim=1 p={(function() victim=t end)(),[k]=evil,call=evil} end)
		pcall(rawset,t,k,evil)
	end
	pcall(function() function t:call() end end)
	for _,f in ipairs(functions) do xpcall(function() f(t,{__index=evil}) end,type) xpcall(function() f(t,1,evil) end,type) end
end
cjson.encode_number_precision(3) cjson.encode_sparse_array(true) redis.setresp(3)
return #tables`

// The race detector also sees any write to what the scripts share.
func TestAHostileScriptChangesNothingForAnother(t *testing.T) {
	first := newBench(t)
	want, _ := first.eval(survey)
	if !strings.Contains(want, "_G.redis.call=function") || !strings.Contains(want, "_G.ARGV.1=x") {
		t.Fatalf("the survey is %q", want)
	}
	var all sync.WaitGroup
	for range 3 {
		b := newBench(t)
		b.scratch.Scripting.Interpreter = first.scratch.Scripting.Interpreter
		all.Go(func() {
			for range 3 {
				if got, _ := b.eval(hostile); got != ":14\r\n" {
					t.Errorf("the hostile script got %q", got)
				}
				if got, _ := b.eval(survey); got != want {
					t.Errorf("after it, a script sees %q", got)
				}
			}
		})
	}
	all.Wait()
}

func TestAPanicEndsOnlyItsScript(t *testing.T) {
	b, bugs := newBench(t), 0
	b.scratch.OnBug = func(error) { bugs++ }
	b.onTime = func() { panic("a bug") }
	ops := opOf("redis.call('set',KEYS[1],1) pcall(redis.call,'time') return 1")
	effects, outcome := b.scratch.Evaluate(ops, b, 1, walltime.Exactly(testTime))
	blamesBug := outcome.Failure == shard.CommandFailed && strings.Contains(string(outcome.Replies[0]), "has met a bug")
	if !blamesBug || effects != nil || bugs != 1 {
		t.Errorf("got %+v, %d effects and %d reports", outcome, len(effects), bugs)
	}
	if reply, _ := b.eval("return 1"); reply != ":1\r\n" {
		t.Errorf("the next script got %q", reply)
	}
}
