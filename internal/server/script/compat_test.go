//go:build compat

package script

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/wait"
)

var (
	comparedScripts = flag.Int("scripts", 4000, "how many random scripts are compared with Valkey's")
	comparedSeed    = flag.Uint64("seed", 0, "their seed")
)

// startValkey returns a function that runs a script on an empty Valkey, and returns the reply in RESP.
func startValkey(t *testing.T) func(source string) string {
	path := filepath.Join(t.TempDir(), "s")
	ctx, stop := context.WithCancel(t.Context())
	cmd := exec.CommandContext(ctx, "valkey-server", "--port", "0", "--unixsocket", path, "--save", "", "--dir", t.TempDir())
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	var socket net.Conn
	t.Cleanup(func() {
		stop()
		_ = cmd.Wait() // It has been killed.
	})
	wait.Poll{Every: time.Millisecond, For: time.Minute}.Until(t, "Valkey listens", func() bool {
		var err error
		socket, err = net.Dial("unix", path)
		return err == nil
	})
	const flushed, end = "+OK\r\n", "$7\r\nthe end\r\n"
	return func(source string) string {
		request := fmt.Sprintf("FLUSHALL\r\n*%d\r\n", len(wordsOf(source)))
		for _, word := range wordsOf(source) {
			request += fmt.Sprintf("$%d\r\n%s\r\n", len(word), word)
		}
		_ = socket.SetDeadline(time.Now().Add(time.Minute))
		_, err := socket.Write([]byte(request + "ECHO 'the end'\r\n"))
		reply, piece := "", make([]byte, 4096)
		for n := 0; err == nil && !strings.HasSuffix(reply, end); reply += string(piece[:n]) {
			n, err = socket.Read(piece)
		}
		if err != nil {
			t.Fatal(err)
		}
		return reply[len(flushed) : len(reply)-len(end)]
	}
}

func TestTheRecordedRepliesAreValkeys(t *testing.T) {
	valkey := startValkey(t)
	for _, c := range recordedCases(t) {
		if got := valkey(c[0]); got != c[1] {
			t.Errorf("%s\n gives %q\nand not %q", c[0], got, c[1])
		}
	}
}

// grammar has choices for each word in angle brackets. The first two of each end soon.
// The "or" keeps Lua from folding a product into the constant -0. It has one slot for both zeros, and gives each use the first.
var grammar = map[string]string{
	"script": "local a,b,s,t,g=1,2,'s',{},function() return 0 end a,b,s,t=<n>,<n>,<s>,<list> <do> <do> <do> return {show(a),show(b),show(s),show(<any>),show(t)}",
	"do": "a=<n>;;s=<s>;;a,b=b,<n>;;t[#t+1]=<n>;;t[1],t[2],a=<n>,t[1] or 0,#t;;if <bool> then <do> else <do> end;;for i=1,3 do a=a+i <do> end;;" +
		"table.insert(t,1,<n>);;table.remove(t);;table.remove(t,1);;for i,v in ipairs(t) do b=b+v*i end;;local a=<n> b=a;;" +
		"pcall(function() <do> error('x') end);;do local function f(...) <do> return ... end b=f(<n>,<n>) end;;" +
		"a=(<bool>) and (<bool>) and b or a;;local c=<bool> a=c and a or b;;t[1]=(<bool>) and a or <bool> and 1 or 2;;while (<bool>) and #s<9 do s=s..'x' end;;" +
		"for i=1,2 do if <bool> then local kept=<n> g=function() return kept end break end <do> end;;do local x,y=1,2 b=g()+x+y end;;" +
		"while true do if <bool> then <do> end break end;;for _ in ipairs(t) do if false then a=0 elseif <bool> then break end b=b+1 end;;" +
		"repeat local z=<n> <do> until z==z or true;;s=s..<n>;;a=<bool> and <n> or <n>;;for k,v in s:gmatch('(.)(.?)') do a=a+#v end",
	"any": "<n>;;<s>;;<bool>;;{(<s>):find(<pattern>,<small>)};;{(<s>):match(<pattern>)};;{(<s>):gsub(<pattern>,<with>,3)};;{(<s>):byte(<small>,<small>)};;" +
		"cjson.decode(cjson.encode(<list>));;{cmsgpack.unpack(cmsgpack.pack(<list>,<s>,<n>))};;tonumber(<s>);;{select(<small>,1,2,3)};;" +
		"{struct.unpack(<layout>,('\\1\\200\\0\\77'):rep(9))};;{unpack(t,<small>,<small>)};;redis.call('echo',<finite>);;cjson.decode(<json>..<json>..<json>)",
	"n": "<finite>;;<small>;;a;;b;;#s;;#t;;(<n>+<n>);;(<n>-<n>);;(<n> or 1)*<n>;;(<n> or 1)/<finite>;;<n>%<finite>;;(- <finite>);;-a;;(<bool> and <n> or <n>);;(<finite>)^<small>;;math.floor(<n>);;math.max(<n>,<n>);;" +
		"math.fmod(<n>,<finite>);;bit.bxor(<finite>,<finite>);;bit.rol(<finite>,<small>);;(<numeral>+0);;math.abs(<n>)",
	"small":   "1;;2;;0;;3;;5;;-1;;-2;;-7",
	"finite":  "1;;0.1;;7;;-3.5;;255;;65536;;1e15;;123456789.125;;1e-7;;4294967297;;-1700000000123;;3e22;;0.30000000000000004",
	"numeral": "'12';;' 0x1f ';;'1e2';;'.5';;'-07'",
	"bool":    "true;;a<b;;<n>==<n>;;<s><=<s>;;not (<bool>);;(<bool>) and (<bool>);;(<bool>) or (<bool>);;(<bool> or nil);;(false or <bool> and a);;(<bool>)==(<bool>);;<n>>=<n>;;s~=<s>",
	"s": "'ab:12 c_d';;'';;s;;'(a(b)c)\\n%x\\255';;<numeral>;;(<s>..<s>);;(<n> ..'');;(<s>):sub(<small>,<small>);;(<s>):upper();;(<s>):rep(<small>);;" +
		"string.format('%'..<flags>..<verb>,<finite>);;string.format('%'..<flags>..'s|%q',<s>,<s>);;cjson.encode(<s>);;cjson.encode(<list>);;" +
		"cmsgpack.pack(<finite>);;struct.pack(<layout>,<finite>,<finite>,<finite>);;table.concat(<list>,<s>);;((<s>):gsub(<pattern>,<with>));;bit.tohex(<finite>,<small>)",
	"flags":   "'';;'5';;'-8';;'08';;'+';;'.3';;' 12.0';;'+09.2';;'.20'",
	"verb":    "'d';;'f';;'g';;'e';;'x';;'G';;'o';;'i';;'u'",
	"list":    "{};;{<finite>};;{<finite>,<small>,<finite>};;{[2]=<small>,[1]=<finite>}",
	"pattern": "<piece>;;<piece>..<piece>;;<piece>..<piece>..<piece>;;'^'..<piece>..<piece>;;'('..<piece>..')'..<piece>..'$'",
	"piece":   "'a';;'.';;'%d+';;'%a*';;'.-';;'[^%s:]+';;'(%w)';;'()';;'%b()';;'%f[%w]';;'c?';;'[a-c_]';;'%W';;'%%';;'(.)%1';;'[]]';;'%';;'(';;'%p-'",
	"with":    "'<%0>';;'%1%1';;'';;{a='A'};;string.upper;;'%2'",
	"layout":  "'>i2';;'<I3b';;'>dB';;'!4 b i4';;'<h x f';;'>l'",
	"json":    "'[';;']';;'1';;',';;'\"a\\\\n\"';;'{}';;' ';;'null';;'-2.5e1';;'{\"k\":';;'}';;'true'",
}

var placeholder = regexp.MustCompile(`<[a-z]+>`)

func drawScript(random *rand.Rand, word string, depth int) string {
	choices := strings.Split(grammar[word], ";;")
	if depth > 4 {
		choices = choices[:min(2, len(choices))]
	}
	return placeholder.ReplaceAllStringFunc(choices[random.IntN(len(choices))], func(inner string) string {
		return drawScript(random, strings.Trim(inner, "<>"), depth+1)
	})
}

// show tells all the digits of a number.
const show = `local function show(v) if type(v)=='number' then return v~=v and 'nan' or ('%.17g'):format(v) end
if type(v)~='table' then return tostring(v) end local r={} for i=1,9 do r[i]=show(v[i]) end return table.concat(r,',') end `

func TestRandomScriptsAgreeWithValkey(t *testing.T) {
	valkey, b, random := startValkey(t), newBench(t), rand.New(rand.NewPCG(*comparedSeed, 1))
	failures, differences := 0, 0
	for range *comparedScripts {
		source := drawScript(random, "script", 0)
		got, _ := b.eval(show + source)
		want := valkey(show + source)
		switch {
		case got[0] == '-' && want[0] == '-': // Lua's own errors name the variable at fault.
			failures++
		case got != want:
			t.Errorf("%s\n got %q\nwant %q", source, got, want)
			if differences++; differences == 8 {
				t.FailNow()
			}
		}
	}
	if failures > *comparedScripts/2 {
		t.Errorf("%d scripts failed in both", failures)
	}
}
