package sim

import (
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// The primary's wall clock is right, but only the other one could confirm that the key's time has come.
func TestW1AKeyThatCameDueIsAbsentWhileTwoClocksDisagree(t *testing.T) {
	for name, end := range map[string]string{
		"the clock is put right":  "wall b 0s \n advance 500ms",
		"the slow clock shows it": "advance 1s",
		"a third host comes back": "wall b -1h \n store up \n start c \n advance 3s",
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, `
				cluster nodes=3
				kill c
				advance 7s
				store parks
				lease long=7             => confirmed
				put plain=7              => confirmed
				lend blind=7             => confirmed
				lend n=7                 => confirmed
				freeze a
				advance 3s
				wall b -3s
				resume a
				advance 500ms
				incr n                   => OVERLOADED
				create n=1               => OVERLOADED
				delete n                 => OVERLOADED
				incr long                => confirmed 8
				incr plain               => confirmed 8
				put blind=1              => confirmed
				incr blind               => confirmed 2
				`+end+`
				incr n                   => confirmed 1
			`)
		})
	}
}

// The write is read before any peer's frame, so the tie shows only while it is held.
func TestW1AHeldWriteUsesNoDisputedKey(t *testing.T) {
	tell(t, `
		cluster nodes=3
		kill c
		advance 7s
		store parks
		lend n=7                 => confirmed
		freeze a
		hold * a
		advance 3s
		wall a -3s
		resume a
		incr n                   => pending
		mend
		advance 500ms
		answer n                 => OVERLOADED
	`)
}

// The third host's last answer is from before the pause, and still young by the primary's clock.
func TestW1AnAnswerFromBeforeAPauseBreaksNoTie(t *testing.T) {
	tell(t, `
		cluster nodes=3
		lend n=7                 => confirmed
		kill c
		advance 500ms
		store parks
		freeze a,b
		advance 3s
		wall a -3s
		resume a,b
		advance 100ms
		incr n                   => OVERLOADED
		lease k=v                => OVERLOADED
		wall a 0s
		advance 500ms
		incr n                   => confirmed 1
	`)
}

func TestW3AThirdHostOutvotesAClockThatLeapsWithinARoundTrip(t *testing.T) {
	tell(t, `
		cluster nodes=3
		lease n=7                => confirmed
		wall b 8760h
		incr n
		advance 5ms
		incr n                   => confirmed
		lease k=v                => confirmed
	`)
}

// To the two hosts this looks like the pause, but the key is alive.
func TestW3ADisputedKeyOutlivesAClockThatIsAhead(t *testing.T) {
	for _, host := range []string{"a", "b"} {
		t.Run(host, func(t *testing.T) {
			tell(t, `
				cluster nodes=3
				lease n=7                => confirmed
				kill c
				advance 7s
				incr n                   => confirmed 8
				wall `+host+` 8760h
				advance 2s
				retry n                  => confirmed 8
				incr n                   => OVERLOADED
				start c
				advance 3s
				incr n                   => confirmed 9
			`)
		})
	}
}

func TestW3AWriteDoesNotLookAtAKeyThatItGivesADisputedDeadline(t *testing.T) {
	s := &story{requests: make(map[string]*request)}
	if err := s.begin([]string{"cluster", "nodes=3"}, 1, traceOutput(t)); err != nil {
		t.Fatal(err)
	}
	s.named("c")[0].kill()
	s.advance(7 * time.Second)
	putUntil := func(key string, left time.Duration) shard.Op {
		return shard.Op{Kind: shard.OpPut, Key: []byte(key), Value: []byte("7"), Expiry: shard.ExpiryAt, Number: int64(wallAt(s.now.add(left)))}
	}
	s.named("b")[0].wallSkew = time.Hour
	s.advance(time.Second)
	incr := shard.Op{Kind: shard.OpIncrement, Key: []byte("n"), Number: 1}
	for _, test := range []struct {
		put  shard.Op
		want string
	}{
		{putUntil("n", time.Minute), "OVERLOADED"},
		{putUntil("other", time.Minute), "confirmed 1"},
		{putUntil("n", 2*time.Hour), "confirmed 1"},
	} {
		if got := s.send(&request{write: s.newWrite(0, test.put, incr)}, nil); got != test.want || s.err != nil {
			t.Errorf("an increment after %v got %s, want %s: %v", test.put, got, test.want, s.err)
		}
	}
}

func TestW3AHostThatIsRenamedHasOneVote(t *testing.T) {
	for name, first := range map[string]string{"one host is down": "kill c \n advance 7s", "twice": "rename-host b x \n advance 500ms"} {
		t.Run(name, func(t *testing.T) {
			tell(t, `
				cluster nodes=3
				lease k=v                => confirmed
				wall b 24h
				advance 1s
				`+first+`
				rename-host b y
				advance 2s
				get a k 0s               => v
			`)
		})
	}
}
