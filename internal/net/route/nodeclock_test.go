package route

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// clockPair is a client's clock and a node's, which are sampled over a link of 10 ms each way.
type clockPair struct{ ours, theirs shard.Instant }

func (p *clockPair) pass(d time.Duration) { p.ours, p.theirs = p.ours.Add(d), p.theirs.Add(d) }

func (p *clockPair) sample() (s sample) {
	s.asked = p.ours
	p.pass(10 * time.Millisecond)
	s.read = p.theirs
	p.pass(10 * time.Millisecond)
	s.answered = p.ours
	return s
}

func TestANodesClockIsBoundedCloselyAfterEachSample(t *testing.T) {
	for name, upset := range map[string]func(*clockPair){
		"nothing happened":           func(*clockPair) {},
		"the client idled for a day": func(p *clockPair) { p.pass(24 * time.Hour) },
		"the node's clock stopped":   func(p *clockPair) { p.ours = p.ours.Add(time.Minute) },
		"the client's clock stopped": func(p *clockPair) { p.theirs = p.theirs.Add(time.Minute) },
	} {
		p := clockPair{shard.Instant(time.Hour), shard.Instant(100 * time.Hour)}
		k := newNodeClock(p.sample())
		p.pass(sampleEvery)
		upset(&p)
		k.observe(p.sample())
		if early := p.theirs.Sub(k.best.earliest(p.ours)); early < 0 || early > sampleSlack {
			t.Errorf("%s: deadlines are %v early", name, early)
		}
		if strict := k.older.latest(p.ours).Sub(p.theirs); strict < 0 || strict > sampleSlack {
			t.Errorf("%s: reads are %v stricter than asked", name, strict)
		}
	}
}

func TestASampleForReadsIsOlderThanAnyProofThatServes(t *testing.T) {
	p := clockPair{shard.Instant(time.Hour), shard.Instant(100 * time.Hour)}
	k := newNodeClock(p.sample())
	p.pass(sampleEvery)
	for range 100 {
		k.observe(p.sample())
		if age := p.theirs.Sub(k.older.read); age < sampleEvery {
			t.Fatalf("reads need a proof from the last %v", age)
		}
		p.pass(time.Second)
	}
}
