package route

import (
	"context"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// The network holds the first attempt, and the primary judges it by its deadline when it comes.
func TestAHeldAttemptIsRefusedAndRepeatedOnlyIfItIsStillWanted(t *testing.T) {
	for wanted, name := range map[bool]string{true: "its caller waits", false: "its caller has left"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFakeCluster(t)
			r := f.dialDirect(t, Options{})
			must(t, r, put("k"))
			overdue := make(chan bool, 1)
			f.nodes[0].behave(func(req *wire.Request, response *wire.Response) bool {
				if req.Verb != wire.Change || isProbe(req) {
					return true
				}
				if time.Sleep(briefAttempt * 3 / 2); req.Deadline < clock.Now() {
					response.Refusal = *wire.Refuse(wire.Unavailable, "overdue")
				}
				select {
				case overdue <- response.Code != wire.OK:
				default:
				}
				return true
			})
			result := r.Do(t.Context(), put("k"), Plan{Timeout: 2 * patient, Wanted: func() bool { return wanted }})
			if (result.Err == nil) != wanted {
				t.Errorf("got %v", result.Err)
			}
			if !<-overdue {
				t.Error("the held attempt could still start")
			}
		})
	}
}

func TestAQuickRepeatIsAskedForOnlyIfThePlanSaysSo(t *testing.T) {
	f := newFakeCluster(t)
	r := f.dialDirect(t, Options{})
	must(t, r, put("k"))
	f.nodes[0].behave(silent)
	for _, always := range []bool{false, true} {
		id, _ := begin(r, put("k"), Plan{Timeout: patient, AskAlways: always, Wanted: func() bool { return false }})
		r.mu.Lock()
		c := r.calls.get(id)
		if c == nil || c.sentAt == 0 {
			t.Error("the first attempt was not made")
		} else if got := c.unwanted(c.began); got != always {
			t.Errorf("with AskAlways %t, the repeat is unwanted: %t", always, got)
		}
		r.unlock()
		r.Cancel(id, context.Canceled)
	}
}

func TestAnAttemptHasTimeForThoseThatAreAheadOfIt(t *testing.T) {
	f := newFakeCluster(t)
	r := f.dialDirect(t, Options{})
	must(t, r, put("k"))
	f.nodes[0].behave(silent)
	large := put("k")
	large.Write.Ops[0].Value = make([]byte, 4*briefAttempt/byteTime)
	plan := Plan{Timeout: patient, Wanted: func() bool { return true }}
	timeGiven := func() time.Duration {
		id, _ := begin(r, put("k"), plan)
		defer r.Cancel(id, context.Canceled)
		r.mu.Lock()
		defer r.unlock()
		c := r.calls.get(id)
		return c.startBy.Sub(c.sentAt)
	}
	ahead, _ := begin(r, large, plan)
	if got := timeGiven(); got < 4*briefAttempt {
		t.Errorf("behind a large write, an attempt has %v", got)
	}
	if r.Cancel(ahead, context.Canceled); timeGiven() > 2*briefAttempt {
		t.Error("a write that has ended still counts")
	}
}

func TestAForwarderEarnsAttemptsMoreTimeOnlyIfItHearsThePrimary(t *testing.T) {
	for hears, name := range map[bool]string{true: "the primary is slow", false: "the forwarder is cut off"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFakeCluster(t)
			r := f.dial(t, Options{})
			way := f.node(through(t, r))
			f.nodes[0].behave(silent)
			if hears {
				way.forwarder.mu.Lock()
				way.forwarder.peers["n0"].conn.upload.movedAt = clock.Now().Add(time.Hour)
				way.forwarder.unlock()
			}
			req, handedBack := put("k"), make(waiter, 1)
			req.Deadline = clock.Now().Add(briefAttempt)
			way.forwarder.Forward(req, handedBack)
			result := <-handedBack

			way.behave(silent)
			id, _ := begin(r, put("k"), Plan{Timeout: MaxWriteTimeout, Wanted: func() bool { return true }})
			r.mu.Lock()
			defer r.unlock()
			c, response := r.calls.get(id), result.Reply(id)
			now := c.startBy
			r.answered(c.attempts[0].peer, &response, now)
			if r.sendWrite(c, now); (c.startBy == c.deadline) != hears {
				t.Errorf("after %q, the repeat has %v", response.Reason, c.startBy.Sub(now))
			}
		})
	}
}
