package sim

import (
	"strings"
	"testing"
)

// In these stories the members are short of processor time, together or alone.

func TestMembersThatStoppedTogetherWaitForEachOthersBacklog(t *testing.T) {
	tell(t, `
		cluster nodes=9 regions=3
		load 20ms
		pause a b c
		advance 7s
		resume a b c
		advance 200ms
		pause a                  # it works through its clients' requests
		advance 3s
		resume a
		advance 200ms
		pause b
		advance 2s
		resume b
		during 8s epoch=1
		mark
		pause a
		within 1s primary=b writable=yes
	`)
}

func TestAPrimaryThatStaysStoppedGetsNoGrace(t *testing.T) {
	tell(t, `
		cluster
		load 20ms
		pause a
		advance 50ms
		pause b c
		advance 7s
		resume b c
		within 1s primary=b writable=yes
	`)
}

func TestAPrimaryThatDiesInItsBacklogIsReplacedAtOnce(t *testing.T) {
	tell(t, `
		cluster
		load 20ms
		pause a b c
		advance 7s
		resume a b c
		advance 200ms
		kill a
		within 250ms primary=b writable=yes
	`)
}

func TestMembersThatAreBusyTogetherAllStay(t *testing.T) {
	tell(t, `
		cluster
		load 20ms
		starve * 300ms
		advance 2s
		starve * 800ms
		advance 3s
		starve * 1500ms
		advance 5s
		starve a 3500ms
		during 30s epoch=1
		starve * 300ms
		during 60s epoch=1
	`)
}

// The waits of swamped members must not add up. A second of the ten is left for the client.
func TestP5BoundsTheWaitOfSwampedMembers(t *testing.T) {
	for name, fault := range map[string]string{
		"stopped":  "pause a",
		"deaf":     "mute b,c a",
		"unheard":  "mute a b,c",
		"no pongs": "drop a b,c Pong",
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, `
				cluster
				load 20ms
				starve a,b,c 300ms
				advance 2s
				starve a,b,c 800ms
				advance 3s
				starve a,b,c 1500ms
				advance 5s
				starve b,c 300ms
				advance 2s
				expect epoch=1
				mark
				`+fault+`
				advance 15s
				expect writable=yes gap<9s
			`)
		})
	}
}

func TestABusyPrimaryIsNotSilentWhileItsFramesArrive(t *testing.T) {
	tell(t, `
		cluster
		load 20ms
		starve a 200ms
		advance 3s
		drop a b,c Pong          # it gets to its pings last
		advance 3s
		heal a b,c
		during 3s epoch=1
		pause a
		within 2s primary=b writable=yes
	`)
}

func TestAPrimaryThatCannotKeepUpHandsOverToACalmSecondary(t *testing.T) {
	tell(t, `
		cluster shards=4
		load 20ms
		starve a 200ms
		during 35s epoch=1       # a burst of requests would be over by now
		within 10s primary=b writable=yes sets=1
		within 15s a.member=no
		advance 1s
		mark
		during 100s primary=b a.member=no
		expect took-over=none gap<100ms
	`)
}

func TestLoadThatFollowsTheShardsMovesThemOnce(t *testing.T) {
	tell(t, `
		cluster nodes=3
		load 50ms
		starve a 200ms
		within 45s primary=b
		starve a 0s
		starve b 200ms
		during 55s primary=b
		within 15s primary=a     # as the plan has it
		starve b 0s
		starve a 200ms
		during 100s primary=a
	`)
}

func TestWritesThatWaitedOutAStallAreNotShed(t *testing.T) {
	tell(t, `
		cluster nodes=12 regions=3
		load 2ms 2000
		store down
		pause c
		advance 1800ms
		resume c
	`+strings.Repeat("put k=v => !OVERLOADED\n", 20)+`
		expect epoch=1
	`)
}

func TestAFailoverAmongSwampedMembersTakesOneWaitAndAFewSteps(t *testing.T) {
	for _, survivors := range []struct{ step, limit string }{{"300ms", "7500ms"}, {"3500ms", "20s"}} {
		for name, fault := range map[string]string{"stopped": "pause a", "deaf": "mute b,c a", "unheard": "mute a b,c"} {
			t.Run(name+" at "+survivors.step, func(t *testing.T) {
				tell(t, `
					cluster
					load 100ms
					starve a,b,c 300ms
					advance 2s
					starve a,b,c 800ms
					advance 3s
					starve a,b,c 1500ms
					advance 5s
					starve a 3500ms
					starve b,c `+survivors.step+`
					advance 7s
					cut-store a
					`+fault+`
					within `+survivors.limit+` primary!=a writable=yes
				`)
			})
		}
	}
}

func TestP5HoldsAmongMembersWhoseStepsTakeSeconds(t *testing.T) {
	tellOfBug(t, "k37-overloaded-members", `
		cluster
		load 100ms
		starve a,b,c 300ms
		advance 2s
		starve a,b,c 800ms
		advance 3s
		starve a,b,c 1500ms
		advance 5s
		starve a,b,c 3500ms
		advance 7s
		cut-store a
		mute b,c a
	`, `within 10s primary!=a writable=yes`, `within 40s primary!=a writable=yes`)
}

// Replacing a member makes a primary busy. A deaf member still sends frames, as a busy one would.
func TestAPrimaryThatBecomesBusyDoesNotWaitAgainForASilentMember(t *testing.T) {
	t.Run("its predecessor", func(t *testing.T) {
		tell(t, `
			cluster nodes=18 regions=6
			load 20ms
			mute us-west,eu-west,eu-central,ap-southeast,ap-northeast us-east
			mute-store us-east
			within 5s primary=c
			starve c 800ms
			within 5s writable=yes a.member=no
		`)
	})
	t.Run("a secondary", func(t *testing.T) {
		tell(t, `
			cluster nodes=18 regions=6
			load 20ms
			mute us-east,eu-west,eu-central,ap-southeast,ap-northeast us-west
			mute-store us-west
			advance 900ms
			starve a 400ms
			within 4s writable=yes c.member=no
		`)
	})
}

// Both other members answer the calm one late, as they would if it were the busy one.
func TestTwoStarvedMembersLeaveTheShardsToTheCalmOne(t *testing.T) {
	tell(t, `
		cluster nodes=6 regions=2
		load 50ms
		starve a,c 200ms
		during 35s primary=a
		within 10s primary=b writable=yes
		within 30s a,c.member=no size=3
		within 200ms silence<2ms   # This gap began while a starved node was a member.
		mark
		during 10s primary=b
		expect gap<200ms
	`)
}
