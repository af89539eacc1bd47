package sim

import (
	"io"
	"testing"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
	"github.com/cascade-kv/cascade/internal/shard"
)

// Rule S19: a member whose machine was away shows that it holds every commit before it leads.

func TestS19AResumedMemberWaitsForAnother(t *testing.T) {
	for member, others := range map[string]string{"a": "b c", "c": "a b"} {
		for name, then := range map[string]string{
			"its wall clock is put right": "wall " + member + " 5s",
			"its hypervisor tells":        "was-away " + member,
			"it is then killed":           "was-away " + member + "\n advance 10ms \n restart " + member,
			"it is then stopped":          "was-away " + member + "\n advance 1s \n leave " + member + "\n advance 4s \n start " + member,
		} {
			t.Run(member+"/"+name, func(t *testing.T) {
				tell(t, `
					cluster
					cut f1,f2 a,b,c
					backup `+member+`
					put k=v                  => confirmed
					crash `+others+`
					mend
					rewind `+member+`
					`+then+`
					during 15s epoch=1 writable=no
					expect `+member+`.problem~snapshot `+member+`.problem~recover
					start `+others+`
					within 10s writable=yes
					get primary k 0s         => v
				`)
			})
		}
	}
}

// The other secondary has the write, and has not heard that it committed.
func TestS19AResumedSecondaryLeavesTheTakeoverToTheOther(t *testing.T) {
	tell(t, `
		cluster
		cut f1,f2 a,b,c
		backup b
		hold c a
		put k=v                  => pending
		heal a c
		mute a c
		advance 10ms
		answer k=v               => confirmed
		crash a
		rewind b
		was-away b
		mend
		cut-store c
		during 6s epoch=1
		mend-store c
		within 5s writable=yes
		get primary k 0s         => v
	`)
}

func TestS19APrimaryThatWasAwayLogsNothingUntilAMemberAnswers(t *testing.T) {
	tell(t, `
		cluster
		drop b,c a Report
		was-away a
		put k=v                  => pending
		log b                    => !k=v
		mend
		advance 500ms
		answer k=v               => confirmed
		expect epoch=1
	`)
}

func TestS19AnotherHostsClockShowsAnAbsence(t *testing.T) {
	tell(t, `
		cluster
		freeze c
		crash a b
		advance 3s
		wall c -3s
		resume c
		during 10s epoch=1
		expect c.problem~away
	`)
}

func TestS19SparesAMemberThatCannotHaveGoneBack(t *testing.T) {
	for name, story := range map[string]string{
		"a short stop of its clock":   "freeze c \n crash a b \n advance 1500ms \n resume c",
		"a long pause of its process": "pause c \n crash a b \n advance 20s \n resume c",
		"a proof since":               "was-away c \n advance 500ms \n crash a b",
		"a proof, and then a kill":    "was-away c \n advance 500ms \n crash a b \n restart c",
		"a second member that ran on": "crash a \n was-away b \n cut-store c",
		"every member answers":        "crash a \n was-away b c \n start a",
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, `
				cluster
				put k=v                  => confirmed
				`+story+`
				within 5s writable=yes generation=0
				get primary k 0s         => v
			`)
		})
	}
}

const clocksStepAsThePrimaryDies = `
	put k=v                  => confirmed
	advance 3s
	crash a
	advance 20ms
	wall b 3s
	wall c 3s
`

func TestAShardOutlivesAStepOfItsClocksAsThePrimaryDies(t *testing.T) {
	tellOfWait(t, knownbug.Always(t, "clock-step-and-one-death-strand-a-shard", unmetClaim), "cluster"+clocksStepAsThePrimaryDies,
		"within 10s writable=yes", "advance 10s \n start a \n within 10s writable=yes generation=0")
}

// To those that answer, this is clocksStepAsThePrimaryDies. No follower's clock and no store shows a difference.
func TestS19ASetClockMayBeTheOnlySignOfAResume(t *testing.T) {
	tell(t, `
		cluster
		advance 3s
		backup b c f1 f2
		put k=v                  => confirmed
		crash a
		rewind b c f1 f2
		advance 20ms
		wall b 3s
		wall c 3s
		during 15s epoch=1
		start a
		within 20s writable=yes generation=0
		get primary k 0s         => v
	`)
}

// Their clocks agree with each other, as they would after a resume of both.
func TestS19TwoMembersThatWereAwayTogetherDoNotClearEachOther(t *testing.T) {
	for name, story := range map[string]string{
		"the followers show the stop": "freeze b c \n crash a \n advance 3s \n resume b c",
		"one follower stopped too":    "freeze b c f1 \n crash a \n advance 3s \n resume b c f1",
		"no follower answers":         "freeze b c \n crash a f1 f2 \n advance 3s \n resume b c",
		"the followers restarted":     "freeze b c \n crash a \n restart f1 f2 \n advance 3s \n resume b c",
		"their hypervisors tell":      "crash a \n advance 20ms \n was-away b c",
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, "cluster \n advance 3s \n"+story+"\n during 15s epoch=1")
		})
	}
}

// A rebuild takes a member that has not restarted for a whole one.
func TestS19AResumedMemberIsNotTheListedRunToARebuild(t *testing.T) {
	tell(t, `
		cluster
		crash a b
		was-away c
		advance 1s
		expect c.member=yes
		reset-store
		within 1s c.member=no
	`)
}

func TestResuming(t *testing.T) {
	runRandom(t, func(seed Seed, trace io.Writer) (Summary, error) {
		return rollingBack(seed, trace, (*cluster).resumeMembers)
	})
}

// resumeMembers takes some members back with their memory. The others run on, or stop.
func (c *cluster) resumeMembers(config shard.Config) {
	members := c.shuffledMembers(config)
	resumed := 1 + c.rng.IntN(len(members)-1)
	c.split(members)
	for _, n := range members {
		n.storeCut = true
		n.backUp()
	}
	c.advance(c.upTo(2 * time.Second))
	for _, n := range members[resumed:] {
		pick(c.rng, n.kill, n.pause, func() { n.cutPower(true) }, func() {})()
	}
	c.network.healAll()
	for i, n := range members {
		if n.storeCut = false; i < resumed {
			n.rewind()
			n.wasAway()
			c.after(time.Millisecond+c.upTo(temptFor), pick(c.rng, func() {}, func() { n.kill(); n.start() }, n.leave))
		}
	}
}

// The folders of a and b are copies, and hold a write that c has not got.
func TestAMemberThatWasAwayRecoversBesideLongerLogsThatAreNotIntact(t *testing.T) {
	tell(t, `
		cluster
		put k=old                => confirmed
		advance 1s
		mute a c
		put k=new                => pending
		backup a b
		rollback a b
		was-away c
		mend
		start a b
		advance 5s
		within 10s writable=yes generation=0
		get primary k 0s         => new
	`)
}

// Nobody has run on but c, so nobody else can end its doubt or take over as a survivor.
func TestAMemberThatWasAwayHoldsUpNoRestartedOnes(t *testing.T) {
	tell(t, `
		cluster
		put k=old                => confirmed
		advance 1s
		mute a c
		put k=new                => pending
		crash a b
		was-away c
		mend
		start a b
		within 4s writable=yes generation=0
		get primary k 0s         => new
	`)
}

// The primary logs other writes where c has one that it has forgotten, so nobody can fetch that any more.
func TestAResumedPrimaryGoesOnBesideAMemberThatIsAhead(t *testing.T) {
	tellOfBug(t, "resumed-primary-forks-its-log", `
		cluster
		put k=old                => confirmed
		advance 2s
		backup a
		mute a b
		put k=new                => pending
		crash c
		restart-store
		rewind a
		was-away a
		mend
		load 100ms
		advance 3s
		drop a,b c Append
		start c
		advance 3s
		mend
	`, "within 10s writable=yes", "rescue careless => promoted \n within 10s writable=yes \n rescue => declined")
}
