package script

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
)

const (
	testBytes = 24 << 20
	testTime  = 1_700_000_000_000
	stopped   = "stopped"
)

// bench evaluates scripts against an empty shard, as a primary does.
type bench struct {
	command.Elements
	scratch command.Scratch
	onTime  func() // It runs when a script asks for the time.
}

func newBench(t testing.TB) *bench {
	b, in := &bench{onTime: func() {}}, New(testBytes, 1<<20)
	b.scratch.OnBug = func(err error) { t.Errorf("a panic: %v", err) }
	b.scratch.Scripting = command.Scripting{Interpreter: in, Guard: b, Shards: 16}
	return b
}

func (*bench) Row([]byte) shard.Row                             { return shard.Row{} }
func (*bench) DeletedFrom([]byte, shard.Position) bool          { return false }
func (*bench) Reach([]byte)                                     {}
func (*bench) ReachAll(shard.Database)                          {}
func (*bench) ListKeys(shard.Database, func([]byte, bool) bool) {}
func (b *bench) UseTime(bool)                                   { b.onTime() }

// wordsOf returns the command by which every test runs a script.
func wordsOf(source string) []string { return []string{"eval", source, "2", "{t}a", "{t}b", "x", "4"} }

func opOf(source string) []shard.Op {
	var words [][]byte
	for _, word := range wordsOf(source) {
		words = append(words, []byte(word))
	}
	call, bad := command.Parse(words)
	if bad != nil {
		panic(bad)
	}
	op := call.Op(shard.RESP2)
	op.Optional = true
	return []shard.Op{op}
}

func (b *bench) eval(source string) (reply string, effects []shard.Effect) {
	effects, outcome := b.scratch.Evaluate(opOf(source), b, 1, walltime.Exactly(testTime))
	switch {
	case outcome.Failure != shard.NoFailure:
		return stopped, effects
	case outcome.Replies == nil:
		return fmt.Sprintf(":%d\r\n", outcome.Results[0]), effects
	}
	return string(outcome.Replies[0]), effects
}

// recordedCases returns scripts with the replies that Valkey gives them. In the file, ¶ stands for a line's end.
func recordedCases(t testing.TB) (cases [][2]string) {
	text, err := os.ReadFile("testdata/cases.txt")
	if err != nil {
		t.Fatal(err)
	}
	lines := strings.Split(strings.TrimSpace(string(text)), "\n")
	for i := 0; i < len(lines); i += 2 {
		reply, err := strconv.Unquote(strings.TrimSpace(lines[i+1]))
		if err != nil {
			t.Fatal(lines[i+1], err)
		}
		cases = append(cases, [2]string{strings.ReplaceAll(lines[i], "¶", "\n"), reply})
	}
	return cases
}

func TestScriptsReplyAsInValkey(t *testing.T) {
	b := newBench(t)
	for _, c := range recordedCases(t) {
		if got, _ := b.eval(c[0]); got != c[1] {
			t.Errorf("%s\n got %q\nwant %q", c[0], got, c[1])
		}
	}
}

// hogs would each take minutes or gigabytes, were some operation not charged.
var hogs = map[string]string{
	"loop":             "while true do end",
	"caught":           "while true do pcall(function() while true do end end) end",
	"handled":          "local function f() while true do end end while true do xpcall(f,f) end",
	"errors":           "while true do pcall(error) end",
	"deep errors":      "local function f() return 1+f() end while true do pcall(f) end",
	"tail calls":       "local function f(n) if n==0 then error('x') end return f(n-1) end while true do pcall(f,1e6) end",
	"long errors":      "local k=('x'):rep(4e6) while true do pcall(function() return (nil)[k] end) pcall(error,k) end",
	"doubling":         "local s='x' while true do s=s..s end",
	"rep":              "return ('x'):rep(2^40)",
	"growing array":    "local t={} for i=1,1e9 do t[i]=i end",
	"growing map":      "local t={} for i=1,1e9 do t[-i]=i end",
	"sparse arrays":    "local t={} for i=1,1e9 do t[i]={[6e7]=1} t[i][5e7]=1 end",
	"nested tables":    "local t while true do t={t,a=1} end",
	"closures":         "local f while true do local g=f f=function() return g end end",
	"local functions":  "local f while true do local g=f local function h() return g end f=h end",
	"comparing":        "local a,b=('x'):rep(4e6),('x'):rep(4e6) while a<=b and a==b do end",
	"hashing":          "local k,t=('x'):rep(4e6),{} for i=1,20 do t[i..'']=1 end while true do local _=t[k] end",
	"parsing":          "local s=('1'):rep(4e6) while true do local _=s+1 end",
	"tiny numbers":     "while true do tonumber('4.9406564584124654e-324') end",
	"printing":         "while true do local _=('%.99f'):format(1e308) end",
	"printing tiny":    "while true do local _=('%.99e'):format(1e-308) end",
	"long flags":       "local s='%'..('0'):rep(4e6) for i=1,300 do pcall(string.format,s,1) end",
	"long width":       "local s='%'..('1'):rep(4e6) for i=1,300 do pcall(string.format,s,1) end",
	"fmod":             "while true do math.fmod(1e308,3e-300) end",
	"powers":           "while true do local _=1.001^1001 end",
	"varargs":          "local function f(...) while true do select('#',...) end end f(unpack({},1,7000))",
	"many results":     "local function f(n) if n==0 then return unpack({},1,7000) end return 1,f(n-1) end while true do f(900) end",
	"removed keys":     "local t={} for i=1,5e4 do t[-i]=1 t[-i]=nil end while true do next(t) end",
	"index chain":      "local t={} for i=1,10 do t=setmetatable({},{__index=t}) end while true do local _=t.x end",
	"shifting":         "local t={} for i=1,3e5 do t[i]=1 end while true do table.insert(t,1,1) table.remove(t,1) end",
	"sorting":          "local t={} for i=1,3e5 do t[i]=-i end while true do table.sort(t) end",
	"joining":          "local s,t=('x'):rep(1e6),{} for i=1,1e4 do t[i]=s end return table.concat(t)",
	"backtracking":     "return ('a'):rep(70):find(('a*'):rep(20)..'b')",
	"long set":         "return ('a'):rep(1e6):find('['..('b'):rep(1e6)..']')",
	"searching":        "local s=('a'):rep(4e6) while true do s:find('ab',1,true) end",
	"near misses":      "local u='ab'..('x'):rep(15) return u:rep(2e5):find(u:rep(1e5)..'z',1,true)",
	"replacing":        "return ('a'):rep(1e6):gsub('a',('b'):rep(1e6))",
	"compiling":        "local s=('local _=1 '):rep(150) while true do loadstring(s) end",
	"json out":         "local t={} for i=1,60 do t={t,t} end return cjson.encode(t)",
	"json in":          "local s='['..('{},'):rep(1e6)..'1]' return cjson.decode(s)",
	"json spaces":      "local s=(' '):rep(4e6)..'1' while true do cjson.decode(s) end",
	"msgpack out":      "local t={} for i=1,15 do t={t,t,t,t,t,t} end return cmsgpack.pack(t)",
	"msgpack in":       "return cmsgpack.unpack('\\221\\255\\255\\255\\255'..('\\144'):rep(4e6))",
	"struct":           "local f=(' '):rep(4e6) while true do struct.size(f) end",
	"digests":          "local s=('x'):rep(4e6) while true do redis.sha1hex(s) end",
	"reply":            "local t={} for i=1,60 do t={t,t} end return t",
	"commands":         "while true do redis.call('get',KEYS[1]) end",
	"failing commands": "while true do redis.pcall('get','elsewhere') end",
	"large values":     "redis.call('set',KEYS[1],('x'):rep(1e6)) local t={} while true do t[#t+1]=redis.call('get',KEYS[1]) end",
	"many writes":      "for i=1,1e9 do redis.call('set','{t}'..i,('x'):rep(1000)) end",
	"many functions":   "local _ while true do " + strings.Repeat("_=function()end ", 15_000) + "end",
	"many constants":   "while true do local _={" + numbered("%d,", 35_000) + "} end",
	"long chain":       "local a=1 while true do local _=" + strings.Repeat("a+", 100_000) + "1 end",
	"deep chains":      "local function f() return f()" + strings.Repeat(".a", 50_000) + " end f()",
	"deep throws":      "local function f(n) if n==0 then error() end f(n-1) end while true do pcall(f,5000) end",
	"deep varargs":     "local function f(...) f(...) end f(unpack({},1,7000))",
	"many locals":      "local function f() if false then local " + numbered("a%d,", 190) + "z end end while true do f() end",
	"many loop names":  "for " + numbered("a%d,", 190) + "z in type,1 do end",
	"coming and going": "local t={} for i=1,4096 do t[-i]=1 end for i=4097,1e9 do t[-i]=1 t[4096-i]=nil end",
	"beside an array":  "local t={} for i=1,1e5 do t[i]=1 end for i=1,1e9 do t[-i]=1 t[-i]=nil end",
	"far lengths":      "local t={} for i=0,29 do t[2^i]=1 end while true do local _=#t end",
	"far inserts":      "table.insert({},-2^50,1)",
	"roots":            "while true do local _=1.001^0.3 end",
	"bad handlers":     "while true do xpcall(error,error) end",
	"bad sources":      "while true do loadstring('(') end",
	"tiny numerals":    "local s=('a=4.9406564584124654e-324 '):rep(99) while true do loadstring(s) end",
	"addresses":        "local t={} while true do tostring(t) end",
	"bad arguments":    "while true do pcall(string.rep) end",
	"open upvalues":    "local function f(n) " + numbered("local a%d ", 20) + "local function g() return " + numbered("a%d,", 20) + "1 end if n>0 then f(n-1) end while true do local _=function() return n end end end f(900)",
}

func numbered(format string, count int) (all string) {
	var b strings.Builder
	for i := range count {
		fmt.Fprintf(&b, format, i)
	}
	return b.String()
}

// The budget bounds all that a script allocates, and not only what it keeps. BenchmarkHogs shows the times.
func TestNoScriptPassesItsBudget(t *testing.T) {
	const garbageBytes = 512 << 20 // Numbers, errors and commands leave some that is charged as time.
	b := newBench(t)
	for name, source := range hogs {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		reply, effects := b.eval("redis.call('set',KEYS[2],1) " + source)
		runtime.ReadMemStats(&after)
		if reply != stopped || effects != nil {
			t.Errorf("%s: %.200q, and %d effects", name, reply, len(effects))
		}
		if allocated := after.TotalAlloc - before.TotalAlloc; allocated > garbageBytes {
			t.Errorf("%s: %d MiB were allocated", name, allocated>>20)
		}
		if reply, _ := b.eval("return select(2,pcall(type,KEYS))"); reply != "$5\r\ntable\r\n" {
			t.Errorf("after %s, the next script got %q", name, reply)
		}
	}
}

// The stack of the goroutine counts too.
func TestAScriptKeepsLittleMoreThanItsMemory(t *testing.T) {
	for _, source := range []string{
		"local t={} for i=1,N do t[i]=i+.5 end NOW",
		"local t={} for i=1,N do t[i]={i+.5} end NOW",
		"local t={} for i=1,N do t[-i]=i+.5 end NOW",
		"local t={} for i=1,N do t[i]={a=1,b=1,c=1,d=1,e=1,f=1,g=1,h=1,[0]=1} end NOW",
		"local t={} for i=1,N do t[i]=function() return i end end NOW",
		"local t={} for i=1,N do t[i]=('x'):gmatch('(.)') end NOW",
		"local t={} for i=1,N do t[i]=loadstring(('a.b,a=-a()+1,{1};'):rep(9)) end NOW",
		"local function f(n) if n==0 then NOW else return f(n-1)" + strings.Repeat("+1", 99) + " end return 1 end f(N)",
		"local function f(n) if n==0 then NOW else return " + strings.Repeat("{type(", 20) + "f(n-1)" + strings.Repeat(")}", 20) + " end return 1 end f(N)",
	} {
		b, kept := newBench(t), uint64(0)
		for n := 100; ; n += n / 2 {
			before := inUse()
			b.onTime = func() { kept = max(inUse(), before) - before }
			reply, _ := b.eval(strings.NewReplacer("NOW", "redis.call('time')", "N", strconv.Itoa(n)).Replace(source))
			if reply == stopped {
				break
			} else if reply[0] == '-' {
				t.Fatal(source, reply)
			}
		}
		if kept == 0 || kept > 3*testBytes/2 {
			t.Errorf("%s keeps %d MiB", source, kept>>20)
		}
	}
}

func inUse() uint64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return stats.HeapAlloc + stats.StackInuse
}

func BenchmarkHogs(b *testing.B) {
	for name, source := range hogs {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for bench := newBench(b); b.Loop(); {
				bench.eval(source)
			}
		})
	}
}

func TestWhatAScriptCannotDo(t *testing.T) {
	b := newBench(t)
	for source, want := range map[string]string{
		"return redis.call('get','elsewhere')":                                    "in another shard than \"elsewhere\"",
		"return redis.call('publish','elsewhere','x')":                            "in another shard than \"elsewhere\"",
		"return redis.call('del','cascade:restoring:{t}')":                        "cascade:restoring:",
		"return redis.call('get','{t}'..('k'):rep(1024))":                         "TOOLARGE a key has",
		"return redis.call('set','{t}',('v'):rep(2^20+1))":                        "TOOLARGE a value has",
		"return redis.call('eval','return 1',0)":                                  "Unknown command",
		"return redis.call('cs.deltag','t')":                                      "Unknown command",
		"redis.set_repl(redis.REPL_NONE)":                                         "replicates every write",
		"return io":                                                               "nonexistent global",
		"return require":                                                          "nonexistent global",
		"return dofile":                                                           "nonexistent global",
		"return debug":                                                            "nonexistent global",
		"return setfenv":                                                          "nonexistent global",
		"return _G['(set)']":                                                      "nonexistent global",
		"return os.execute('true')":                                               "attempt to call field 'execute'",
		"getmetatable(_G).__index=nil":                                            "readonly table",
		"setmetatable(redis,{})":                                                  "readonly table",
		"local a a,string.rep=1,2":                                                "readonly table",
		"local function f() return 1+f() end f()":                                 stopped,
		"local function f() assert(pcall(f)) end f()":                             stopped,
		"return " + strings.Repeat("{", 9000):                                     "Error compiling",
		"return " + strings.Repeat("1^", 9000) + "1":                              "too many syntax levels",
		"local function f() return 1+f() end pcall(f)":                            stopped,
		"local t={} setmetatable(t,{__index=t}) pcall(function() return t.x end)": stopped,
		"return " + strings.Repeat("'x'..", 9000) + "1":                           "Error compiling",
		"goto x ::x::":                                                            "Error compiling",
		"return cjson.decode(('['):rep(1e5))":                                     "too many nested",
		"return cmsgpack.unpack(('\\145'):rep(1e5))":                              "nested too deeply",
		"return ('a'):rep(1e5):find(('a?'):rep(1e5)..'(b)')":                      stopped,
	} {
		if got, _ := b.eval(source); !strings.Contains(got, want) {
			t.Errorf("%.80s: got %.300q, want %q", source, got, want)
		}
	}
}

// Each of these gave a wrong result, or ended the process, when the sizes overflowed a compiler's instructions.
func TestLargeProgramsRun(t *testing.T) {
	b := newBench(t)
	for source, want := range map[string]int{
		"local a=0 for i=1,2 do " + strings.Repeat("a=a*1+1 ", 30_000) + "end return a":    60_000,
		"local a=0 repeat " + strings.Repeat("a=a*1+1 ", 30_000) + "until a>4e4 return a":  60_000,
		"return #{" + strings.Repeat("7,", 26_000) + "}":                                   26_000,
		"return #{" + numbered("%d,", 35_000) + "}":                                        35_000,
		"return #{" + strings.Repeat("7,", 50) + "unpack(ARGV)}":                           52,
		"return ({" + strings.Repeat("7,", 50) + "size=#ARGV})[1]":                         7,
		"return select('#'," + strings.Repeat("7,", 219) + "7)":                            220,
		"return " + strings.Repeat("1+", 9000) + "1":                                       9001,
		"local function f(n) if n==0 then return 0 end return 1+f(n-1) end return f(5000)": 5000,
	} {
		if got, _ := b.eval(source); got != fmt.Sprintf(":%d\r\n", want) {
			t.Errorf("%.80s: got %.200q, want %d", source, got, want)
		}
	}
}

func TestAScriptCostsTheSameWhetherOrNotItIsCached(t *testing.T) {
	b, source := newBench(t), "local a "+strings.Repeat("a=1 ", 2000)
	b.eval(source)
	first := b.scratch.Spent()
	b.eval(source)
	if second := b.scratch.Spent(); second != first {
		t.Errorf("it cost %d visits, and then %d", first, second)
	}
	b.scratch.Evaluate(slices.Repeat(opOf(source), 10), b, 1, walltime.Exactly(testTime))
	if ten := b.scratch.Spent(); ten > 2*first {
		t.Errorf("one run cost %d visits, and a transaction of ten %d", first, ten)
	}
}

func TestChangesBeforeAnErrorStay(t *testing.T) {
	reply, effects := newBench(t).eval("redis.call('set','{t}other',1) error('late')")
	if !strings.Contains(reply, "late") || len(effects) != 1 || string(effects[0].Key) != "{t}other" {
		t.Errorf("got %q and %v", reply, effects)
	}
}

func TestScriptsOfOneMillisecondGetDifferentTimes(t *testing.T) {
	b := newBench(t)
	for micros := range 3 {
		if got, _ := b.eval("return table.concat(redis.call('time'),' ')"); !strings.HasSuffix(got, fmt.Sprintf("1700000000 %d\r\n", micros)) {
			t.Errorf("script %d got %q", micros, got)
		}
	}
}

func FuzzScriptsNeverPanic(f *testing.F) {
	for _, c := range recordedCases(f) {
		f.Add(c[0])
	}
	for author, i := newAuthor(f, 0), 0; i < 50; i++ {
		f.Add(prelude + author.script())
	}
	f.Fuzz(func(t *testing.T, source string) {
		b := newBench(t)
		b.scratch.Visits = 2000
		if reply, _ := b.eval(source[:min(len(source), command.MaxScriptBytes)]); strings.Contains(reply, "runtime error") {
			t.Error(reply)
		}
	})
}

// BenchmarkLimiter runs the script of rate-limiter-flexible.
func BenchmarkLimiter(b *testing.B) {
	bench, ops := newBench(b), opOf(`redis.call('set', KEYS[1], 0, 'EX', ARGV[2], 'NX')
		local consumed = redis.call('incrby', KEYS[1], ARGV[2])
		local ttl = redis.call('pttl', KEYS[1])
		if ttl == -1 then redis.call('expire', KEYS[1], ARGV[2]) ttl = 1000 * ARGV[2] end
		return {consumed, ttl}`)
	bench.scratch.Visits = 1000 // As in a primary's step.
	b.ReportAllocs()
	for b.Loop() {
		bench.scratch.Evaluate(ops, bench, 1, walltime.Exactly(testTime))
	}
	b.ReportMetric(float64(bench.scratch.Spent()), "visits/op")
}
