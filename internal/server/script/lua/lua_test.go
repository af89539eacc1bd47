package lua

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"
)

// generous is a host without globals that never stops a run.
type generous struct{}

func (generous) Spend(int) bool      { return true }
func (generous) Global(string) Value { return nil }

var bare = &Environment{Globals: FrozenTable(nil, nil)}

func newMachine(steps Steps) *Machine { return NewMachine(bare, generous{}, Limits{steps, 1 << 30}) }

// Package script compares the language with Valkey's. Here no source may panic, or leave the stack uneven.
func FuzzCompileAndRun(f *testing.F) {
	f.Add("local a,t=1,{1,2;x=3,[4]=...} for i=1,#t do a=a+t[i]*2^-i%3 end t[a],a=a..'x',nil return t,a<=2 or not a")
	f.Add("local function f(n,...) if n==0 then return ... elseif n>9 then return arg else return f(n-1,n,...) end end return f(5)")
	f.Add("local t={} function t:m() repeat local z=self until function() return z end end t:m() while t do break end")
	f.Add("for k,v in function(s,i) return i<s and i+1 or nil end,3,0 do local s=[==[\n]]]==]..\"\\065\\n\" --[[x]] end --y")
	f.Fuzz(func(t *testing.T, source string) {
		program, err := Compile(source, "source", bare, func(int) bool { return true })
		if _, refused := errors.AsType[CompileError](err); refused {
			return
		}
		m := newMachine(20_000)
		thrown, stopped := m.Run(func() { m.Invoke(program.Function(), Number(1), nil) })
		if thrown == nil && !stopped && (len(m.stack) > 0 || len(m.callers) > 0) {
			t.Errorf("%d values and %d calls are left", len(m.stack), len(m.callers))
		}
	})
}

func TestATableIsAMap(t *testing.T) {
	random, m := rand.New(rand.NewPCG(1, 1)), newMachine(math.MaxInt)
	for range 300 {
		table, want, keys, removed := m.NewTable(random.IntN(4), random.IntN(4)), map[Value]Value{}, 1+random.IntN(80), random.Float64()
		for range 300 {
			n := Number(random.IntN(keys))
			key := []Value{n, n, n, n + 0.5, String(Describe(n)), Bool(n > 5)}[random.IntN(6)]
			want[key] = Number(random.Int())
			if random.Float64() < removed {
				delete(want, key)
			}
			m.RawSet(table, key, want[key])
			if length := m.Length(table); length > 0 && want[Number(length)] == nil || want[Number(length+1)] != nil {
				t.Fatalf("%d is no length of %v", length, want)
			}
		}
		for key, value := range m.All(table) {
			if value != want[key] || m.RawGet(table, key) != value {
				t.Fatalf("%v has %v, and not %v", key, value, want[key])
			}
			delete(want, key)
			m.RawSet(table, key, nil)
		}
		if len(want) > 0 {
			t.Fatalf("the table lacks %v", want)
		}
	}
}

func TestRootsOfPowersAreExact(t *testing.T) {
	m := newMachine(math.MaxInt)
	for n := 1.0; n < 5000; n++ {
		if cube, root := m.Power(n*n, 1.5), m.Power(n*n*n*n, 0.25); cube != n*n*n || root != n {
			t.Fatalf("for %v, got %v and %v", n, cube, root)
		}
	}
}
