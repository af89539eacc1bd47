package sim

import (
	"cmp"
	"flag"
	"regexp"
	"strings"
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/protocol/syncset"
)

var (
	storySeeds = flag.Int("sim.seeds", 3, "how many ways the chances of a story are drawn")
	skipSeeds  = flag.Int("sim.skip", 0, "how many of the first of those to leave out")
)

// tell plays a script under each of a few seeds, or under -sim.seed.
func tell(t *testing.T, script string) {
	t.Helper()
	t.Parallel()
	playSeeds(t, script)
}

// replay plays a script under one seed that has found a bug.
func replay(t *testing.T, script string, seed Seed) {
	t.Helper()
	t.Parallel()
	if err := Play(script, seed, traceOutput(t)); err != nil {
		t.Error(err)
	}
}

// unmetClaim is how a story ends if a fact is not as it claims. A broken promise of safety reads otherwise.
const unmetClaim knownbug.Symptom = `": at [\w.]+: [\w.]+ is [\w.]+\n`

// tellOfBug is tell for a bug that is still open. After setUp, the claim must be unmet under one of the first hundred seeds at least.
// The limit says how bad the bug gets, or what ends it. It must hold after setUp under every seed.
func tellOfBug(t *testing.T, name, setUp, claim, limit string) {
	t.Helper()
	tellOfUnmetClaim(t, knownbug.Always(t, name, unmetClaim), setUp, claim, limit)
}

// tellOfUnmetClaim is tellOfBug with any mark.
func tellOfUnmetClaim(t *testing.T, bug *knownbug.Bug, setUp, claim, limit string) {
	t.Helper()
	shown := false
	tell(t, setUp+"\n"+limit+"\nsettle")
	try := func(seed Seed) {
		if err := Play(setUp+"\n"+claim, seed, traceOutput(t)); err != nil {
			bug.Error(err)
			shown = true
		}
	}
	for seed := range seeds {
		try(seed)
	}
	for seed := Seed(1); !shown && seed <= 100; seed++ {
		try(seed)
	}
}

// tellOfLoneMember is tell for a story in which members lose power, and recover a shard while another is away. As it stands, it
// is expected to fail, and only by the wait for that one. It must pass if their notes outlast the crash.
func tellOfLoneMember(t *testing.T, script string) {
	t.Helper()
	bug := knownbug.Sometimes(t, "lone-restarted-member-waits", knownbug.Symptom(regexp.QuoteMeta(syncset.Unheard)))
	first, rest, _ := strings.Cut(strings.TrimSpace(script), "\n")
	tell(t, first+"\nkeep-notes\n"+rest)
	for seed := range seeds {
		if err := Play(script, seed, traceOutput(t)); err != nil {
			bug.Error(err)
		}
	}
}

func seeds(yield func(Seed) bool) {
	first, last := Seed(*skipSeeds+1), Seed(*storySeeds)
	if *seedFlag != 0 {
		first, last = Seed(*seedFlag), Seed(*seedFlag)
	}
	for seed := first; seed <= last && yield(seed); {
		seed++
	}
}

func playSeeds(t testing.TB, script string) {
	t.Helper()
	var first error
	var missed []Seed
	for seed := range seeds {
		if err := Play(script, seed, traceOutput(t)); err != nil {
			first, missed = cmp.Or(first, err), append(missed, seed)
		}
	}
	if first != nil {
		t.Fatalf("%v\nit fails under the seeds %v\nreplay: go test ./internal/lab/sim -run '^%s$' -sim.seed %d -sim.trace", first, missed, t.Name(), missed[0])
	}
}

func TestAFalseStoryFails(t *testing.T) {
	for script, want := range map[string]string{
		"put k=v":                              "begins with",
		"cluster size=3":                       "no setting",
		"cluster\ndance":                       "no command",
		"cluster\nkill z":                      "no node",
		"cluster\nexpect mood=good":            "no fact",
		"cluster\nexpect primary=b":            "primary is a",
		"cluster\nwithin 1s epoch=2":           "epoch is 1",
		"cluster\nkill a\nduring 1s primary=a": "primary is b",
		"cluster\nput k=v => pending":          "confirmed",
		"cluster\nput k=v => !confirmed":       "confirmed",
	} {
		if err := Play(script, 1, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want an error with %q", script, err, want)
		}
	}
}
