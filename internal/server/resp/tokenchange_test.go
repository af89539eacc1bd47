//go:build !race

package resp

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/net/auth"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
	"github.com/cascade-kv/cascade/internal/wire"
)

// talkingCluster is a fakeCluster that shows its listeners all of the log.
type talkingCluster struct{ *fakeCluster }

func (f talkingCluster) Read(ctx context.Context, req *wire.Request, at shard.Instant) *wire.Response {
	if req.Interest == nil {
		return f.fakeCluster.Read(ctx, req, at)
	}
	_ = clock.Sleep(ctx, newsLag)
	answer := f.fakeCluster.Read(ctx, &wire.Request{Verb: wire.Follow, Shard: req.Shard, After: req.After}, at)
	answer.Age = newsLag
	return answer
}

// rightsOfToken has an admin, a token that may not read whole shards, and one for the keys and channels that start with each other name.
func rightsOfToken(token string) *auth.Rights {
	switch token {
	case "admin":
		return auth.Admin.Rights()
	case "plain":
		return auth.ReadWrite.Rights()
	case "":
		return auth.None.Rights()
	}
	return &auth.Rights{Access: auth.ReadWrite, Name: token, Terms: auth.Terms{Within: &shard.Confinement{Prefix: token, Channels: &token}}}
}

// tokenTest runs in virtual time. Each connection speaks RESP3.
func tokenTest(t *testing.T, test func(connectAs func(token string) *client)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // For the listeners to take their leave.
		f := talkingCluster{newFake()}
		_, connect := f.serveVirtually(t, Options{Local: f, Level: atLevel(shard.Level5), Authorize: rightsOfToken})
		test(func(token string) *client {
			c := connect()
			c.play("HELLO 3 AUTH default " + token + " => {...}")
			return c
		})
	})
}

func TestANarrowerTokenEndsAConnectionThatWouldHearTooMuch(t *testing.T) {
	for _, test := range []struct{ first, command, next string }{
		{"admin", "SUBSCRIBE secret", "mine"},
		{"admin", "SSUBSCRIBE secret", "mine"},
		{"m", "SUBSCRIBE more", "mine"},
		{"{a}", "PSUBSCRIBE {a}*", "{a}mine"},
		{"admin", "PSUBSCRIBE mine*", "plain"},
		{"admin", "SUBSCRIBE __keyevent@0__:expired", "plain"},
		{"admin", "CLIENT TRACKING ON BCAST", "plain"},
		{"plain", "CLIENT TRACKING ON BCAST PREFIX {a}", "mine"},
		{"plain", "CLIENT TRACKING ON", "mine"},
		{"m", "CLIENT TRACKING ON", "mine"},
	} {
		for _, login := range []string{"AUTH", "HELLO 3 AUTH default"} {
			tokenTest(t, func(connectAs func(string) *client) {
				c := connectAs(test.first)
				if got := c.do("%s", test.command); got[0] == '-' {
					t.Fatalf("%s gave %s", test.command, got)
				}
				c.expect(test.command, c.do("%s %s", login, test.next), "-NOPERM this token may not have the connection's subscriptions...")
				c.expectClosed()
			})
		}
	}
}

func TestATokenThatAllowsThemKeepsSubscriptionsAndTracking(t *testing.T) {
	tokenTest(t, func(connectAs func(string) *client) {
		c, publisher := connectAs("admin"), connectAs("admin")
		c.play(`
			SUBSCRIBE mine:news            => ...
			SUBSCRIBE __redis__:invalidate => ...
			AUTH ""                        => -NOAUTH ...
			AUTH mine                      => +OK
			CLIENT TRACKING ON             => +OK
			AUTH mine                      => +OK
			AUTH m                         => +OK
			CLIENT GETREDIR                => :0`)
		publisher.play("PUBLISH __redis__:invalidate secret => #")
		rest()
		publisher.play("PUBLISH mine:news hello => :1")
		c.gets(">['message' 'mine:news' 'hello']")
		c.play("AUTH mine => -NOPERM ...") // It may have tracked other keys meanwhile.
	})
}

func TestInvalidationsThatAreRedirectedDoNotReachANarrowerToken(t *testing.T) {
	tokenTest(t, func(connectAs func(string) *client) {
		target, tracker := connectAs("admin"), connectAs("admin")
		target.play("SUBSCRIBE __redis__:invalidate => ...")
		tracker.play("CLIENT TRACKING ON REDIRECT " + strings.TrimPrefix(target.do("CLIENT ID"), ":") + " => +OK")
		target.play("RESET => +RESET\nAUTH mine => -NOPERM ...")
		target.expectClosed()
	})
}

func TestAWiderTokenRedirectsNothingToANarrowerOne(t *testing.T) {
	tokenTest(t, func(connectAs func(string) *client) {
		target, tracker := connectAs("mine"), connectAs("mine")
		target.play("SUBSCRIBE __redis__:invalidate => ...")
		redirect := "CLIENT TRACKING ON REDIRECT " + strings.TrimPrefix(target.do("CLIENT ID"), ":")
		connectAs("admin").play(redirect + " => -ERR The client ID you want redirect to does not exist")
		tracker.play(redirect + " => +OK\nAUTH mine => +OK")
		target.play("AUTH m => +OK")
		tracker.play("AUTH m => +OK\nAUTH plain => -NOPERM this token may read keys that the target...")
		tracker.expectClosed()
	})
}

func TestACommandThatIsTooLargeUsesUpClientCaching(t *testing.T) {
	tokenTest(t, func(connectAs func(string) *client) {
		c := connectAs("plain")
		c.play("CLIENT TRACKING ON OPTOUT => +OK\nCLIENT CACHING NO => +OK")
		c.send(encode("SET", "page", strings.Repeat("v", 2*shard.MaxValueBytes)))
		c.gets("-TOOLARGE ...")
		c.play("GET k => _")
		connectAs("plain").play("SET k new => +OK")
		c.gets(">['invalidate' ['k']]")
	})
}

func TestAResetEndsAllThatAWiderTokenBegan(t *testing.T) {
	tokenTest(t, func(connectAs func(string) *client) {
		c := connectAs("admin")
		c.play("SUBSCRIBE secret => ...\nCLIENT TRACKING ON BCAST => +OK\nWATCH secret => +OK\nRESET => +RESET\nAUTH mine => +OK")
		connectAs("admin").play("PUBLISH secret x => :0\nSET secret x => +OK")
		rest()
		c.play("CLIENT GETREDIR => :-1\nMULTI => +OK\nEXEC => []")
	})
}

func TestAWatchTellsANarrowerTokenNothing(t *testing.T) {
	tokenTest(t, func(connectAs func(string) *client) {
		for key, reply := range map[string]string{"secret": "-EXECABORT ...", "mine": "[]"} {
			connectAs("admin").play("WATCH " + key + " => +OK\nAUTH mine => +OK\nMULTI => +OK\nEXEC => " + reply)
		}
	})
}

func TestABlockedReadShowsNothingToATokenThatWasWithdrawnMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var withdrawn atomic.Bool
		n := &newsCluster{fakeCluster: newFake()}
		_, connect := n.serveVirtually(t, Options{Local: n, Router: n, Level: atLevel(shard.Level5), Authorize: withoutTerms(func(token string) auth.Access {
			if token == "old" && withdrawn.Load() {
				return auth.None
			}
			return auth.ReadWrite
		})})
		reader := connect()
		reader.play("AUTH old => +OK\nREADONLY => +OK")
		reader.send("XREAD BLOCK 0 STREAMS s 0\r\n")
		rest()
		withdrawn.Store(true)
		time.Sleep(time.Second)
		connect().play("AUTH new => +OK\nXADD s 1-1 secret x => '1-1'")
		reader.gets("-NOAUTH ...")
	})
}
