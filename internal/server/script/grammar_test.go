package script

import (
	"math/rand/v2"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/protocol/command"
)

// prelude declares the names of testdata/grammar.txt. log keeps all the digits of a number, and no address. tick ends all loops.
const prelude = `local lines,fuel={},150
local function show(v,depth)
if type(v)=='number' then return v~=v and 'nan' or ('%.17g'):format(v) end
if type(v)=='string' or type(v)=='boolean' then return type(v):sub(1,1)..tostring(v) end
if type(v)~='table' or depth==2 then return type(v) end
local all={} for k,item in next,v do all[#all+1]=show(k,2)..'='..show(item,depth+1) end
table.sort(all) return '{'..table.concat(all,',')..'}' end
local function log(...) local all={...} for i=1,select('#',...) do all[i]=show(all[i],0) end lines[#lines+1]=table.concat(all,' ') return ... end
local function out(...) log(...) return lines end
local function tick() fuel=fuel-1 if fuel<0 then error('no fuel',0) end end
local a,b,c,s,u,t,h,r,x,y,kept=1,2,3,'s','7',{4,5},{},{k=1},nil,false,{}
local f,g=function(...) return ... end,function() end
r.f,r.m=f,f
local function bump() a=a+1 return a end
local function object(handlers) for _,event in ipairs{'add','sub','mul','div','mod','concat','lt','call'} do
if handlers['__'..event]==nil then handlers['__'..event]=function(a,b) log(event,type(a),type(b)) return fuel end end end
return setmetatable({},handlers) end
local o=object{__index=r,__eq=log,__unm=log} local p=setmetatable({},getmetatable(o))
`

// author draws programs from the grammar.
type author struct {
	choices map[string][][]piece
	random  *rand.Rand
	text    strings.Builder
}

// piece is some text, and then perhaps a word to draw, up to some number of times.
type piece struct {
	text, word string
	most       int
}

// place is where in a program a word is drawn.
type place struct {
	depth           int
	inLoop, hasDots bool
}

func newAuthor(t testing.TB, seed uint64) *author {
	text, err := os.ReadFile("testdata/grammar.txt")
	if err != nil {
		t.Fatal(err)
	}
	a := &author{choices: map[string][][]piece{}, random: rand.New(rand.NewPCG(seed, 1))}
	pieces, word := regexp.MustCompile(`(?s)(.*?)(?:<([a-z]+)(?:\*(\d+))?>|$)`), ""
	for line := range strings.SplitSeq(string(text), "\n") {
		choice, isChoice := strings.CutPrefix(line, "\t")
		if !isChoice {
			word = line
			continue
		}
		var all []piece
		for _, match := range pieces.FindAllStringSubmatch(strings.ReplaceAll(choice, "¶", "\n"), -1) {
			most, _ := strconv.Atoi(match[3])
			all = append(all, piece{match[1], match[2], most})
		}
		a.choices[word] = append(a.choices[word], all)
	}
	return a
}

// script returns a program that lacks the prelude.
func (a *author) script() string {
	a.text.Reset()
	a.draw("script", place{hasDots: true})
	if a.text.Len()+len(prelude) > command.MaxScriptBytes {
		return a.script()
	}
	return a.text.String()
}

func (a *author) draw(word string, at place) {
	const deepest = 7
	switch word {
	case "loop":
		word, at.inLoop = "block", true
	case "body", "varbody":
		word, at.inLoop, at.hasDots = "block", false, word == "varbody"
	case "break":
		a.text.WriteString(map[bool]string{true: "break", false: "return a"}[at.inLoop])
		return
	case "dots":
		a.text.WriteString(map[bool]string{true: "...", false: "g(1)"}[at.hasDots])
		return
	}
	choices := a.choices[word]
	at.depth++
	if at.depth > deepest {
		choices = choices[:2]
	}
	for _, p := range choices[a.random.IntN(len(choices))] {
		a.text.WriteString(p.text)
		if p.most == 0 && p.word != "" {
			a.draw(p.word, at)
		}
		for range a.random.IntN(p.most + 1) {
			a.draw(p.word, at)
		}
	}
}

// damage cuts a few bytes out of a source, or puts a token in.
func (a *author) damage(source string) string {
	tokens := strings.Fields(`end ( ) [ ] [[ ]] [= { } = == . .. ... , ; : ' " \ \300 -- --[[ 1 1e 0x 1..2 x ~ ! @ goto :: ` +
		"and break do else elseif for function if in local nil not repeat return then until while")
	tokens = append(tokens, "\n", "\r", "\r\n", "\n(", "\f", "\v", "\x01", "\xc3")
	at := a.random.IntN(len(source))
	if a.random.IntN(2) == 0 {
		return source[:at] + source[min(at+1+a.random.IntN(6), len(source)):]
	}
	return source[:at] + tokens[a.random.IntN(len(tokens))] + source[at:]
}
