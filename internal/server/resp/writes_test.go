package resp

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// pastDeadline outlasts a life of 20 ms, and is shorter than the time between two sweeps for due keys.
const pastDeadline = 25 * time.Millisecond

func TestWritesOnARealCluster(t *testing.T) {
	addrs := startCluster(t)
	for name, test := range map[string]func(t *testing.T, c, other *client){
		"a reused id is refused":        testReusedID,
		"to a write, a due key is gone": testDueKeys,
		"WATCH":                         testWatch,
	} {
		t.Run(name, func(t *testing.T) { test(t, dial(t, addrs[4]), dial(t, addrs[3])) })
	}
}

func testReusedID(t *testing.T, c, other *client) {
	for i := range 20 {
		answer := c.do("CS.SET {u%d}:inbox hello ID msg-981", i)
		stored := c.do("GET {u%d}:inbox", i) == "'hello'"
		if refused := strings.HasPrefix(answer, "-ERR this ID was used for a different write"); stored == refused {
			t.Errorf("recipient %d: the answer was %s, and stored is %t", i, answer, stored)
		}
	}
	first := c.do("CS.SET k v PX 100000 ID mine")
	other.playAtOnce(`CS.SET k w PX 100000 ID mine   => -ERR this ID was used for a different write...
		CS.SET k v ID mine                         => -ERR this ID was used for a different write...
		CS.DEL k ID mine                           => -ERR this ID was used for a different write...
		CS.SET k v EX 100 ID mine                  => ` + first + `
		GET k                                      => 'v'
		CS.SET k x IFVERSION 0 ID failed           => -CONFLICT ...
		CS.SET k x ID failed                       => -ERR this ID was used for a different write...
		CS.SET k x IFVERSION 0 ID failed           => -CONFLICT ...`)
}

func testDueKeys(_ *testing.T, c, _ *client) {
	for i, script := range []string{
		"INCR K => :1\nPTTL K => :-1",
		"PERSIST K => :0\nGET K => $-1",
		"SET K new NX => +OK\nGET K => 'new'",
		"SET K new XX => $-1\nGET K => $-1",
		"SET K new KEEPTTL => +OK\nPTTL K => :-1",
		"EXPIRE K 100 => :0\nGET K => $-1",
		"EXPIRE K 100 GT => :0\nGET K => $-1",
		"DEL K => :0",
		"GETSET K new => $-1",
		"GETEX K PERSIST => $-1\nGET K => $-1",
		"CS.SET K new IFEXISTS => -CONFLICT ...\nCS.GET K MAXAGE 0 => [$-1 # # :0]",
	} {
		for round := range 3 {
			key := fmt.Sprintf("due-%d-%d", i, round)
			c.play("SET " + key + " 7 PX 20 => +OK")
			time.Sleep(pastDeadline)
			c.play(strings.ReplaceAll(script, " K ", " "+key+" "))
		}
	}
}

func testWatch(t *testing.T, c, other *client) {
	for i, story := range []struct {
		before, meanwhile string
		aborts            bool
	}{
		{"SET K 1 PX 20; wait", "wait; wait; wait", false},
		{"SET K 1 PX 20; wait", "", false},
		{"SET K 1 PX 300", "outlive", true},
		{"SET K 1 EX 100", "", false},
		{"", "SET K 1; DEL K", true},
		{"", "SET K 1; CS.DELTAG {K}", true},
		{"", "SET K 1 PX 20; wait", true},
		{"", "DEL K; SET K-beside 1; DEL K-beside", false},
		{"SET K 1; DEL K", "", false},
		{"", "SET K-beside 1; CS.DELTAG {K}", false},
	} {
		for j, body := range []string{"SET K 2", "GET K"} {
			tag := fmt.Sprintf("watched-%d-%d", i, j)
			fill := strings.NewReplacer("{K}", tag, " K", " {"+tag+"}").Replace
			run := func(steps string) {
				for step := range strings.SplitSeq(fill(steps), "; ") {
					switch step {
					case "":
					case "wait":
						time.Sleep(pastDeadline)
					case "outlive":
						for other.do("%s", fill("PTTL K")) > ":0" {
							time.Sleep(time.Millisecond)
						}
						time.Sleep(5 * time.Millisecond)
					default:
						if answer := other.do("%s", step); strings.HasPrefix(answer, "-") {
							t.Fatalf("%s: %s", step, answer)
						}
					}
				}
			}
			run(story.before)
			c.play(fill("WATCH K => +OK"))
			run(story.meanwhile)
			c.play(fill("MULTI => +OK\n" + body + " => +QUEUED"))
			if got := c.do("EXEC"); story.aborts != (got == "*-1") || strings.HasPrefix(got, "-") {
				t.Errorf("%s; WATCH K; %s; then EXEC of %s got %s", story.before, story.meanwhile, body, got)
			}
		}
	}
}
