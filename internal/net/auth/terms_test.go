package auth

import (
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// knownTo6e8a7280 returns the names that that release finds in a list. It refuses a whole list for a line of another shape.
func knownTo6e8a7280(t *testing.T, list string) (names []string) {
	for line := range strings.Lines(list) {
		switch fields := strings.Fields(line); {
		case len(fields) == 0 || strings.HasPrefix(fields[0], "#"):
		case len(fields) != 3:
			t.Errorf("it refuses the line %q", line)
		default:
			names = append(names, fields[0])
		}
	}
	return names
}

func TestAnOlderReleaseDoesNotKnowATokenThatItCouldNotRestrict(t *testing.T) {
	odd := "a \n\r#{\"}"
	grants := []Grant{
		{"plain", ReadWrite, Terms{}, hashOf("1")},
		{"feeds", ReadOnly, Terms{Feeds: AllFeeds}, hashOf("2")},
		{"no-feeds", ReadOnly, Terms{Feeds: NoFeeds}, hashOf("3")},
		{"limited", ReadWrite, Terms{Feeds: AllFeeds, WritesPerSecond: 5}, hashOf("4")},
		{"zero", ReadWrite, Terms{Feeds: AllFeeds, Within: &shard.Confinement{}}, hashOf("5")},
		{"odd", ReadWrite, Terms{Within: &shard.Confinement{Database: 9, Prefix: odd, Channels: &odd}}, hashOf("6")},
	}
	list := string(formatTokens(grants))
	if got := knownTo6e8a7280(t, list); !reflect.DeepEqual(got, []string{"plain", "feeds"}) {
		t.Errorf("it knows %v", got)
	}
	if got, err := parseTokens(list); err != nil || !reflect.DeepEqual(got, grants) {
		t.Errorf("this release reads %+v, %v", got, err)
	}
	if _, err := parseTokens(strings.Replace(list, "writes_per_second", "reads_per_second", 1)); err == nil {
		t.Error("terms of a later release were passed over")
	}
	before := rightsOf(grants, nil)
	reread, _ := parseTokens(list)
	reread[0].Access = ReadOnly
	for hash, rights := range rightsOf(reread, before) {
		if kept := rights == before[hash]; kept == (rights.Name == "plain") {
			t.Errorf("after a change of the first token, %s keeps its rights: %v", rights.Name, kept)
		}
	}
}

func TestReleaseF1b2a065PassesOverATokenWithRequestIDsOfItsOwn(t *testing.T) {
	within := &shard.Confinement{Database: 1}
	grants := []Grant{{"old", ReadWrite, Terms{Within: within}, hashOf("1")}, {"new", ReadWrite, Terms{Within: within, OwnIDs: true}, hashOf("2")}}
	list := string(formatTokens(grants))
	for line := range strings.Lines(list) {
		// That release reads the terms behind this mark, and refuses the whole list for one that it does not know.
		if read := strings.HasPrefix(line, "#+ ") || !strings.HasPrefix(line, "#"); read != strings.Contains(line, " old ") {
			t.Errorf("whether it reads %q: %v", line, read)
		}
	}
	if got, err := parseTokens(list); err != nil || !reflect.DeepEqual(got, grants) {
		t.Errorf("this release reads %+v, %v", got, err)
	}
	id := shard.NameRequest([]byte("order-1"))
	if old := (&Rights{Terms: grants[0].Terms}).RequestID(id); old != id {
		t.Error("a write of the old token that is repeated at an upgraded server would apply twice")
	}
}

func TestAQuotaHoldsATokenToItsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rights := rightsOf([]Grant{{"app", ReadWrite, Terms{WritesPerSecond: 100}, hashOf("1")}}, nil)[hashOf("1")]
		taken := 0
		for range 10_000 {
			bad := rights.Admit(&wire.Request{Verb: wire.Change, Write: shard.Write{Ops: make([]shard.Op, 2)}})
			if bad == nil {
				taken += 2
			} else if bad.Code != wire.Overloaded || rights.Admit(&wire.Request{Verb: wire.Get}) != nil {
				t.Fatalf("a write got %v, or a read was refused too", bad)
			}
			time.Sleep(time.Millisecond)
		}
		if taken < 1090 || taken > 1100 {
			t.Errorf("it took %d writes in 10 s, after a second's worth saved up", taken)
		}
		time.Sleep(time.Second)
		if _, bad := rights.Spend(1000, 0); bad != nil {
			t.Errorf("a batch above the rate can never pass: %v", bad)
		}
		time.Sleep(8 * time.Second)
		if _, bad := rights.Spend(1, 0); bad == nil {
			t.Error("that batch was not charged in full")
		}
	})
}

func TestOnlyASmallWriterBesideAGreedyOneIsModest(t *testing.T) {
	tokens := rightsOf([]Grant{{"a", ReadWrite, Terms{}, hashOf("a")}, {"b", ReadWrite, Terms{}, hashOf("b")}}, nil)
	a, b := tokens[hashOf("a")], tokens[hashOf("b")]
	for _, second := range []struct {
		a, b   int
		modest [2]bool
	}{{1000, 100, [2]bool{false, true}}, {1000, 900, [2]bool{}}, {0, 200, [2]bool{true, false}}, {0, 20, [2]bool{}}} {
		_, _ = a.Spend(second.a, 0)
		_, _ = b.Spend(second.b, 0)
		weigh(tokens)
		for i, rights := range []*Rights{a, b} {
			req := wire.Request{Verb: wire.Change, Write: shard.Write{Modest: true}} // A client's own word does not count.
			if rights.Admit(&req) != nil || req.Write.Modest != second.modest[i] {
				t.Errorf("after %+v, %s is modest: %v", second, rights.Name, req.Write.Modest)
			}
		}
	}
}
