package sim

import "testing"

// A sync set is judged as a whole: its hosts, its regions and its room. The simulator
// checks the hosts of every proposal and of every commit.

func TestS12AJoinerDisplacesNobodyWhenItsMemberRecovers(t *testing.T) {
	for name, setUp := range map[string]string{
		"on the joiner's host": "cluster nodes=4 \n rehost f1 b",
		"beside a far member":  "cluster nodes=6 regions=2",
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, setUp+`
				load 20ms
				store down
				pause b
				advance 1500ms
				resume b
				advance 1500ms
				store up
				during 5s members=a,b,c
				expect writable=yes
			`)
		})
	}
}

func TestS12TwoJoinersAreOnTwoHosts(t *testing.T) {
	tell(t, `
		cluster nodes=7
		rehost f2 f4
		rehost f3 f4
		load 20ms
		fsync f2,f3,f4 600ms
		pause f1
		kill b c
		advance 3s
		resume f1
		within 5s size=3 writable=yes f1.member=yes
	`)
}

func TestS12AMemberThatComesToShareAHostIsReplaced(t *testing.T) {
	for _, pair := range []string{"c a", "c b"} {
		t.Run(pair, func(t *testing.T) {
			tell(t, `
				cluster
				load 20ms
				rehost `+pair+`
				within 1s size=3 c.member=no writable=yes
			`)
		})
	}
}

func TestAGroupThatComesToShareOneMachineTakesWrites(t *testing.T) {
	tellOfBug(t, "one-machine-takes-no-writes", `
		cluster nodes=3
		rehost b a
		rehost c a
		advance 1s
	`, `within 10s writable=yes`, `
		put k=v                   => !confirmed
		rename-host b second
		rename-host c third
		within 10s writable=yes size=3
	`)
}

func TestS12OneHostConfirmsNothing(t *testing.T) {
	tell(t, `
		cluster nodes=3
		store down
		rehost c b
		kill a
		store up
		advance 8s
		put k=v                   => !confirmed
		start a
		within 3s writable=yes size=2 a.member=yes
	`)
}

func TestS12MembersWithRoomRecruitNoFullFollower(t *testing.T) {
	for _, victim := range []string{"a", "c"} {
		t.Run(victim, func(t *testing.T) {
			tell(t, `
				cluster nodes=4
				load 20ms
				fill-disk f1
				kill `+victim+`
				remove `+victim+`     # so that two disks are enough
				during 10s f1.member=no
				expect gap<1s
				free-disk f1
				within 5s f1.member=yes
			`)
		})
	}
}

func TestS12ALoneMemberTakesAFullFollowerAsItsLastResort(t *testing.T) {
	tell(t, `
		cluster nodes=4
		put k=v                   => confirmed
		fill-disk f1
		kill b c
		within 9s members=a,f1
		remove c
		within 100ms writable=yes
		delete k                  => confirmed
	`)
}

func TestS12AFollowerThatOnceLeftIsStillTheThirdDisk(t *testing.T) {
	tell(t, `
		cluster nodes=4
		kill c
		within 1s members=a,b,f1
		start c
		advance 1s
		leave f1
		within 2s members=a,b,c
		advance 2s
		expect f1.running=no
		start f1
		advance 10s
		fsync f1 200ms
		kill c
		within 2s members=a,b,f1
		expect epoch=4
	`)
}
