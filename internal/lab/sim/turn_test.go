package sim

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
)

// Rule S16. In these stories a node answers every ping, and cannot do one thing that its role needs.

func TestS16OneDisabledNodeStopsNoShard(t *testing.T) {
	disabilities := map[string]string{
		"cannot reach the store": "cut-store X",
		"cannot hear the store":  "mute-store X",
		"hears no live lane":     "hold-live * X",
		"sends on no live lane":  "hold-live X *",
		"cannot sync":            "fsync X 1h",
		"reaches no follower":    "cut X f1,f2,f3",
	}
	for name, disability := range disabilities {
		for _, nodes := range [][2]string{{"a", ""}, {"a", "b"}, {"a", "c"}, {"b", ""}, {"b", "a"}, {"b", "c"}, {"c", "a"}, {"c", "b"}} {
			for _, regions := range []string{"1", "3"} {
				disabled, dead := nodes[0], nodes[1]
				t.Run(fmt.Sprintf("%s %s, %s dead, in %s", disabled, name, cmp.Or(dead, "none"), regions), func(t *testing.T) {
					tell(t, `
						cluster nodes=6 regions=`+regions+`
						load 200ms
						`+strings.ReplaceAll(disability, "X", disabled)+`
						advance 400ms
						`+yesNo(dead != "", "kill "+dead, "")+`
						advance 10s
						expect writable=yes gap<8s
					`)
				})
			}
		}
	}
}

func TestS16ADiskThatHangsDuringASwapEndsTheTurn(t *testing.T) {
	tell(t, `
		cluster nodes=6
		pause c
		put k=v                   => pending
		advance 200ms
		fsync a 1h
		advance 8s
		put l=v                   => confirmed
	`)
}

func TestS16APrimaryThatCannotEvictASlowMemberYields(t *testing.T) {
	tell(t, `
		cluster
		load 20ms
		cut-store a
		fsync c 200ms
		within 8s c.member=no size=3 writable=yes
	`)
}

func TestS16NobodyTakesOverWhoCouldDoNoBetter(t *testing.T) {
	tell(t, `
		cluster
		load 20ms
		store down
		kill c
		advance 8s
		store up
		within 1s writable=yes
		during 3s took-over=none
	`)
}

func TestS16ALateRecruitGetsARival(t *testing.T) {
	tell(t, `
		cluster nodes=8 hosts=4
		load 20ms
		delay a * 1500ms
		hold-live * c
		advance 12s
		expect writable=yes gap<8s
	`)
}

func TestAJoinerThatNeedsASnapshotBlocksNoIntactOne(t *testing.T) {
	tell(t, `
		cluster nodes=3 keep=5
		load 20ms
		advance 2s
		keep-log *
		snapshots 1h
		kill b c
		wipe b
		start b
		advance 3s
		start c
		within 500ms c.member=yes writable=yes
	`)
}

func TestS16RestartedMembersWaitOneTurnForOneThatCannotAct(t *testing.T) {
	for name, fault := range map[string]string{
		"a secondary without the store": "cut-store c \n restart a b",
		"a primary that is deaf":        "hold-live * a \n advance 100ms \n restart b c",
		"the highest log":               "mute a b,c \n advance 100ms \n kill a b c \n mend \n cut-store a \n start a b c",
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, `
				cluster nodes=6
				load 20ms
				`+fault+`
				advance 12s
				expect writable=yes gap<9s
			`)
		})
	}
}

func TestS16OneDiskDoesNotOverruleAHigherLogThatAnswers(t *testing.T) {
	tell(t, `
		cluster nodes=6
		mute a b,c
		put k=v                   => pending
		crash a b c
		mend
		cut-store a
		start a b
		during 15s epoch=1
		expect b.problem~higher
	`)
}

func TestS6NoJoinerIsProposedIntoAnOutageOfTheStore(t *testing.T) {
	for name, setUp := range map[string]string{
		"a return to the plan": "kill c \n within 1s members=a,b,f2 \n start c \n advance 2s \n store down \n advance 65s \n mark \n restart c",
		"a member's hiccup":    "store down \n pause c \n advance 1s \n resume c \n advance 1s \n mark \n restart f2",
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, `
				cluster
				load 200ms
				`+setUp+`
				advance 5s
				expect writable=yes gap<1s
			`)
		})
	}
}

// The followers have every write, but the members stop before those can record that they have caught up.
func TestP5HoldsWhenMembersRestartBesideNewFollowers(t *testing.T) {
	for name, restart := range map[string]string{
		"one stays down":             "start b c",
		"the highest log cannot act": "cut-store a \n start a b c",
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, `
				cluster nodes=6
				put k=v                   => confirmed
				wipe f1 f2 f3
				drop * f1,f2,f3 Proof
				start f1 f2 f3
				advance 1s
				log f1                    => k=v
				log f2                    => k=v
				log f3                    => k=v
				mute a b,c
				put k=unconfirmed         => pending
				kill a b c
				mend
				`+restart+`
				within 10s writable=yes
			`)
		})
	}
}

func TestP5OutlastsTwoHungDisksOfFiveOnSlowedLinks(t *testing.T) {
	for _, delay := range []string{"40ms", "80ms"} {
		for _, disks := range []string{"b,c", "c,f1"} {
			t.Run(delay+" "+disks, func(t *testing.T) {
				tell(t, `
					cluster nodes=5 regions=6
					load 50ms
					delay * * `+delay+`
					advance 2s
					mark
					fsync `+disks+` 1h
					advance 11s
					expect gap<10s
				`)
			})
		}
	}
}

func TestS12TwoHungDisksOfFourStopWritesUntilOneWorks(t *testing.T) {
	for _, delay := range []string{"40ms", "80ms"} {
		for _, disks := range []string{"b,c", "c,f1"} {
			t.Run(delay+" "+disks, func(t *testing.T) {
				tell(t, `
					cluster nodes=4 regions=6
					load 50ms
					delay * * `+delay+`
					advance 2s
					mark
					fsync `+disks+` 1h
					advance 11s
					put k=v               => !confirmed
					during 5s writable=no
					answer k=v            => !confirmed
					fsync c 1ms
					restart c
					within 10s size=3 writable=yes
				`)
			})
		}
	}
}

// The primary finds its heir silent a moment before the other. Evicting that one would waste its second of listening.
func TestAPrimaryThatHearsNoAcknowledgementsKeepsItsHeir(t *testing.T) {
	tell(t, `
		cluster nodes=3 regions=3
		load 100ms
		advance 1s
		hold-live b a
		advance 100ms
		hold-live c a
		during 8s b,c.serving=yes b.member=yes
		expect primary!=a writable=yes
	`)
}

// b hears only f1. The two end rounds, and no write waits, so the shard looks as if it made progress.
func TestS16AnIdlePrimaryThatReachesNoThirdHostYields(t *testing.T) {
	tell(t, `
		cluster
		put k=old                => confirmed
		cut-store c
		mute c,f2 b
		crash a
		within 8s primary=b
		mend-store c
		within 8s primary!=b writable=yes
		put k=new                => confirmed
	`)
}
