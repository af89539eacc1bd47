package migrate

import (
	"errors"
	"math"
	"strings"
	"testing"
	"time"
)

// The source would answer that they have no keys, which ends the import.
func TestTheSourceIsNotAskedAboutCommandsThatOnlyDefineAnIndex(t *testing.T) {
	r := replay{follower: &follower{job: new(job)}}
	for _, name := range []string{"FT.CREATE", "_FT._CREATEIFNX", "FT._DROPINDEXIFX"} {
		if err := r.take(value{items: []value{{text: []byte(name)}, {text: []byte("users")}}}); err != nil {
			t.Fatal(err)
		}
	}
	if len(r.opaque) != 1 || r.opaque[0].question[2] != "ft._dropindexifx" {
		t.Errorf("the source is asked %v, want only the command that may delete keys", r.opaque)
	}
}

func TestAMoveOfSlotsEndsTheImportWithItsReason(t *testing.T) {
	for _, verb := range []string{"SETSLOT", "SYNCSLOTS", "FLUSHSLOT"} {
		r := replay{follower: &follower{job: new(job)}}
		if err := r.take(value{items: []value{{text: []byte("CLUSTER")}, {text: []byte(verb)}}}); !errors.Is(err, errResharded) {
			t.Errorf("CLUSTER %s gave %v", verb, err)
		}
	}
}

func TestAKeyWhoseMemberGetsALifetimeInKeyDBIsNamed(t *testing.T) {
	var named strings.Builder
	r := replay{follower: &follower{job: newJob(Options{Keys: &named}, 1)}}
	command := value{items: []value{{text: []byte("PEXPIREMEMBERAT")}, {text: []byte("online")}, {text: []byte("ada")}, {text: []byte("1000")}}}
	if err := r.take(command); err != nil || !strings.Contains(named.String(), `"online": it is a collection whose members expire`) {
		t.Errorf("it printed %q: %v", &named, err)
	}
}

func TestAMovedDeadlineStaysADeadline(t *testing.T) {
	if past, far := skew(-time.Hour).move(1), skew(time.Hour).move(math.MaxInt64); past != 1 || far != math.MaxInt64 {
		t.Errorf("the first has become %d, and the last %d", past, far)
	}
}

// replaying returns a replay that has stored the key k, and takes these commands.
func replaying(t *testing.T, sendsSumsAsHSET bool, lines ...string) *replay {
	t.Helper()
	f := newJob(Options{Shards: 1}, 1).newFollower(primary{})
	f.sendsSumsAsHSET = sendsSumsAsHSET
	f.stored.add([]byte("k"), 0)
	r := &replay{follower: f, round: f.newRound(), stale: map[string]struct{}{}}
	for _, line := range lines {
		var command value
		for word := range strings.FieldsSeq(line) {
			command.items = append(command.items, value{text: []byte(word)})
		}
		if r.at++; r.take(command) != nil {
			t.Fatalf("%s was refused", line)
		}
	}
	return r
}

func TestAnHSETThatMayHaveKeptALifetimeHasItsHashCopiedOnlyAtTheEnd(t *testing.T) {
	const timed, sum = "HPEXPIREAT k 4102444800000 FIELDS 1 f", "HSET k f 1.5"
	for name, test := range map[string]struct {
		r    *replay
		want int
	}{
		"a number":          {replaying(t, true, timed, sum), 1},
		"a word":            {replaying(t, true, timed, "HSET k f v"), 0},
		"deleted since":     {replaying(t, true, timed, sum, "DEL k"), 0},
		"no lifetimes":      {replaying(t, true, sum), 0},
		"of another source": {replaying(t, false, timed, sum), 0},
	} {
		if got := len(test.r.inDoubt); got != test.want {
			t.Errorf("%s: %d hashes are copied at the end, want %d", name, got, test.want)
		}
		if len(test.r.opaque)+len(test.r.stale) > 0 {
			t.Errorf("%s: the hash is copied again at once", name)
		}
	}
}

func TestAGroupIsCountedAgainUnlessItsSourceSendsTheCount(t *testing.T) {
	const claim = " c 0 1-1 TIME 7 RETRYCOUNT 1 FORCE JUSTID LASTID 1-1"
	r := replaying(t, false, "XCLAIM k told"+claim, "XCLAIM k untold"+claim, "XGROUP SETID k told 1-1 ENTRIESREAD 1")
	if _, noted := r.uncounted[streamGroup{"k", "untold"}]; !noted || len(r.uncounted) != 1 {
		t.Errorf("the groups without a count are %v", r.uncounted)
	}
}
