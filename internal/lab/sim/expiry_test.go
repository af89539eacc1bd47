package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
)

// The story's checks hold each deadline and each delete to the true time.
func TestW3OneWrongClockNeitherEndsNorStretchesALife(t *testing.T) {
	for _, skew := range []string{"8760h", "-8760h"} {
		for name, fault := range map[string]string{
			"primary":        "wall a %s",
			"secondary":      "wall b %s",
			"successor":      "wall b %s\nkill a\nwithin 2s primary=b writable=yes",
			"from its start": "wall a %s\nrestart *\nwithin 5s writable=yes",
		} {
			t.Run(name+skew, func(t *testing.T) {
				tell(t, fmt.Sprintf(`
					cluster
					lease long=v             => confirmed
					`+fault+`
					advance 200ms
					lend k=v                 => confirmed
					advance 800ms
					get b k 0s               => v
					advance 400ms
					get b k 0s               => absent
					get b long 0s            => v
				`, skew))
			})
		}
	}
}

// Keys that have a lifetime still end on time, and other writes go on.
func TestW3TwoClocksThatDisagreeStartNoLife(t *testing.T) {
	for _, fault := range []string{"a 8760h", "a -8760h", "b 8760h", "b -8760h"} {
		t.Run(fault, func(t *testing.T) {
			tell(t, `
				cluster nodes=3
				lease long=v             => confirmed
				kill c
				advance 7s
				lend k=v                 => confirmed
				wall `+fault+`
				advance 200ms
				lend late=v              => OVERLOADED
				put plain=v              => confirmed
				advance 600ms
				get b k 0s               => v
				advance 400ms
				get b k 0s               => absent
				get b long 0s            => v
				get a long 0s            => v
				get b late 0s            => absent
				start c
				advance 3s
				lend late=v              => confirmed
				advance 800ms
				get b late 0s            => v
				advance 400ms
				get b late 0s            => absent
			`)
		})
	}
}

// The pause stops both of the primary's clocks, and is too short to be found. The first member to answer shows it.
func TestW1AKeyThatCameDueInAShortPauseIsAbsent(t *testing.T) {
	tell(t, `
		cluster
		lend n=7                 => confirmed
		delay c a 20ms
		advance 940ms
		freeze a
		advance 90ms
		wall a -90ms
		resume a
		incr n                   => pending
		advance 100ms
		get b n 0s               => 1
	`)
}

func TestW1ToAWriteADueKeyIsAbsent(t *testing.T) {
	for late := 2 * time.Millisecond; late < 50*time.Millisecond; late += 15 * time.Millisecond {
		t.Run(late.String(), func(t *testing.T) {
			tell(t, fmt.Sprintf(`
				cluster
				lend n=7                 => confirmed
				advance %v
				incr n                   => confirmed 1
				advance 2s
				get f2 n 0s              => 1
			`, time.Second+late))
		})
	}
}

func TestW2AReusedIDIsRefusedByEveryLaterPrimary(t *testing.T) {
	s := &story{requests: make(map[string]*request)}
	if err := s.begin([]string{"cluster", "keep=1"}, 1, traceOutput(t)); err != nil {
		t.Fatal(err)
	}
	first := s.newWrite(0, shard.Op{Kind: shard.OpIncrement, Key: []byte("n"), Number: 1})
	first.Repeat = true // As for any id that a caller chooses.
	for range 4 {
		other := &write{Write: shard.Write{ID: first.ID, Repeat: true, Ops: []shard.Op{{Kind: shard.OpDelete, Key: []byte("n")}}}}
		if got := s.send(&request{write: first}, nil); got != "confirmed 1" {
			t.Fatalf("the first write got %s", got)
		}
		if got := s.send(&request{write: other}, nil); got != "ERR" {
			t.Fatalf("the other write got %s", got)
		}
		primary := s.named("primary")[0]
		primary.wipe()
		primary.start()
		if s.advance(5 * time.Second); s.err != nil {
			t.Fatal(s.err)
		}
	}
}

// The first pause voids the quick answers, and the second is too short to be noticed.
func TestW3AShortPauseIsNotMagnifiedBySlowAnswers(t *testing.T) {
	tell(t, `
		cluster
		store down
		delay * a 2s
		freeze a
		advance 3s
		resume a
		advance 6s
		freeze a
		advance 30ms
		resume a
		advance 100ms
		lease k=v                => pending
		advance 2500ms
		settle
		get b k 0s               => v
	`)
}

// The wall clock stands still with the other, so only a peer's ping shows the pause.
func TestW3APrimaryDoubtsTheTimeOnceAnyPeerShowsThatItWasPaused(t *testing.T) {
	tell(t, `
		cluster
		store down
		freeze a
		advance 10s
		wall a -10s
		drop * a TimeOfDay
		resume a
		advance 200ms
		lend k=v                 => UNAVAILABLE
		mend
		advance 500ms
		lend k=v                 => confirmed
		advance 800ms
		get b k 0s               => v
	`)
}

// The time that was agreed before the pause is behind by the pause, and so nearer to the wrong clock.
func TestW3APausedPrimaryDoesNotSideWithAWrongClock(t *testing.T) {
	for _, behind := range []string{"4s", "6s"} {
		t.Run(behind, func(t *testing.T) {
			tell(t, `
				cluster
				store down
				wall b -`+behind+`
				advance 1s
				freeze a
				advance 4s
				drop c a TimeOfDay
				resume a
				advance 200ms
				lease k=v                => UNAVAILABLE
				mend
				advance 500ms
				lease k=v                => confirmed
			`)
		})
	}
}

// The write waits in a socket, and is read before any peer's frame. Its life must count from no earlier than its sending.
func TestW3APrimaryThatWakesShortensNoLife(t *testing.T) {
	for _, pause := range []string{"60ms", "400ms", "6s"} {
		for name, wall := range map[string]string{"one clock": "0s", "both clocks": "-" + pause} {
			t.Run(pause+" of "+name, func(t *testing.T) {
				tell(t, `
					cluster
					store down
					advance 1s
					freeze a
					hold * a
					advance `+pause+`
					wall a `+wall+`
					resume a
					lend k=v                 => !confirmed
					mend
					advance 200ms
					retry k=v                => confirmed
					advance 700ms
					get b k 0s               => v
				`)
			})
		}
	}
}

// The primary's clock jumps by the pause, and the only other one is behind by as much.
func TestW3AClockThatIsBehindByThePauseDoesNotHideIt(t *testing.T) {
	tell(t, `
		cluster nodes=3
		kill c
		advance 7s
		store parks
		wall b -3s
		advance 1s
		freeze a
		advance 3s
		resume a
		advance 500ms
		expect timelag<10ms
	`+refusedUntilPutRight)
}

// refusedUntilPutRight ends a story in which b's wall clock is behind, and no third host is heard.
const refusedUntilPutRight = `
	lease k=v                => OVERLOADED
	put other=v              => confirmed
	wall b 0s
	advance 500ms
	lease k=v                => confirmed
`

// Each key is named so often that it alone passes the bound.
func TestW1DueKeysCountTowardTheBoundOnLookups(t *testing.T) {
	s := &story{requests: make(map[string]*request)}
	if err := s.begin([]string{"cluster", "nodes=3"}, 1, traceOutput(t)); err != nil {
		t.Fatal(err)
	}
	const life = 1003 * time.Millisecond
	deadline := s.now.add(life)
	var puts, deletes []shard.Op
	for _, key := range []string{"a", "b", "c"} {
		puts = append(puts, shard.Op{
			Kind: shard.OpPut, Key: []byte(key), Value: make([]byte, shard.MaxValueBytes), Expiry: shard.ExpiryAt, Number: int64(wallAt(deadline)),
		})
		deletes = append(deletes, slices.Repeat([]shard.Op{{Kind: shard.OpDelete, Key: []byte(key)}}, 100)...)
	}
	s.send(&request{write: s.newWrite(0, puts...)}, nil)
	s.advance(deadline.sub(s.now))
	primary := s.named("primary")[0].process
	s.send(&request{write: &write{Write: shard.Write{Ops: deletes}}}, nil)
	if s.err != nil || primary.lookedUp > shard.MaxLookupBytes*5/4 {
		t.Errorf("the primary looked up %d bytes: %v", primary.lookedUp, s.err)
	}
}

// As above, but the other machine is paused too, so its monotonic clock shows nothing.
func TestW3AHostThatWasPausedTooBreaksNoTie(t *testing.T) {
	tell(t, `
		cluster nodes=3
		kill c
		advance 7s
		store parks
		freeze b
		advance 1s
		freeze a
		advance 3s
		wall b -3s
		resume a,b
		advance 500ms
		expect timelag<10ms
	`+refusedUntilPutRight)
}

// Both of the other machine's clocks stand still for just as long as the primary's monotonic one.
func TestW3TwoHostsThatArePausedTogetherShortenNoLife(t *testing.T) {
	tell(t, `
		cluster nodes=3
		kill c
		advance 7s
		store parks
		freeze a,b
		advance 3s
		wall b -3s
		resume a,b
		advance 500ms
	`+refusedUntilPutRight)
}

func TestW3AHeldWriteHoldsUpOnlyItsOwnKeyAndKeepsItsDeadline(t *testing.T) {
	tell(t, `
		cluster
		hold b,c a
		lease {t}k=first         => pending
		put {t}k=second          => pending
		put {t}other=v           => pending
		log a                    => {t}other=v !{t}k=first !{t}k=second
		mend
		advance 300ms
		get b {t}k 0s            => second
	`)
	s := &story{requests: make(map[string]*request)}
	if err := s.begin([]string{"cluster"}, 1, traceOutput(t)); err != nil {
		t.Fatal(err)
	}
	late := s.newWrite(0, shard.Op{Kind: shard.OpPut, Key: []byte("k"), Expiry: shard.ExpiryAfter, Number: 1000})
	late.StartBy = s.named("primary")[0].process.now()
	if got := s.send(&request{write: late}, nil); got != "UNAVAILABLE" {
		t.Errorf("a write that was held past its deadline got %s", got)
	}
}

// The wrong clock answers first. It is near enough to the vote to pass for right, and shows less than the whole pause.
func TestW3AClockThatIsSlightlyBehindHidesNoShortPause(t *testing.T) {
	for _, behind := range []string{"40ms", "300ms", "530ms"} {
		t.Run(behind, func(t *testing.T) {
			tell(t, `
				cluster nodes=3
				wall b -`+behind+`
				delay c a 5ms
				advance 2s
				freeze a
				advance 70ms
				resume a
				lease k=v                => confirmed
			`)
		})
	}
}
