package sim

import (
	"fmt"
	"strings"
	"testing"
)

func TestAFullClusterKeepsItsMembersAndTakesOnlyDeletes(t *testing.T) {
	for _, fault := range []string{"fill-disk", "exhaust-disk"} {
		t.Run(fault, func(t *testing.T) {
			tell(t, `
				cluster
				put k=v => confirmed
				put other=v => confirmed
				`+fault+` *
				during 15s primary=a size=3 writable=yes
				put k=new => OVERLOADED
				delete k => confirmed
				get f2 k 0s => absent
				kill a
				within 5s primary=b size=3 writable=yes
				get f2 other 0s => v
				delete other => confirmed
				free-disk *
				advance 300ms
				put k=new => confirmed
			`)
		})
	}
}

func TestFullFollowersTakeThePlacesOfTwoDeadMembers(t *testing.T) {
	for _, regions := range []string{"1", "2"} {
		for _, dead := range []string{"a,b", "b,c"} {
			t.Run(dead+" in "+regions, func(t *testing.T) {
				tell(t, `
					cluster nodes=6 regions=`+regions+`
					put k=v => confirmed
					fill-disk f1,f2,f3
					advance 1s
					kill `+dead+`
					advance 3s
					get f1 k 0s => v
					delete k => confirmed
					during 5s size=3 writable=yes
					put k=new => OVERLOADED
					free-disk f1,f2,f3
					advance 300ms
					put k=new => confirmed
				`)
			})
		}
	}
}

func TestReadsGoOnWhenTwoMembersDieAndEveryFollowerIsExhausted(t *testing.T) {
	tellOfBug(t, "exhausted-followers-replace-no-member", `
		cluster
		put k=v => confirmed
		exhaust-disk f1,f2
		advance 1s
		kill b,c
		advance 10s
	`, `within 1s a.serving=yes`, `
		free-disk f1,f2
		within 3s size=3 writable=yes
		get a k 0s => v
	`)
}

func TestFullMembersGiveWayToFollowersWithRoom(t *testing.T) {
	for _, regions := range []string{"1", "2"} {
		for _, full := range []string{"a", "b", "c", "b,c", "a,b,c", "a,b,c,f5"} {
			for _, fault := range []string{"fill-disk", "exhaust-disk"} {
				t.Run(fault+" "+full+" in "+regions, func(t *testing.T) {
					tell(t, `
						cluster nodes=8 regions=`+regions+`
						load 50ms
						`+fault+` `+full+`
						advance 5s
						put k=v => confirmed
						expect size=3 gap<4s
					`)
				})
			}
		}
	}
}

// The return that failed has doubled the wait for the next, to two minutes.
func TestAFullNodeGetsItsPlannedPlaceBackOnlyWithRoom(t *testing.T) {
	tell(t, `
		cluster
		fill-disk a
		within 2s primary=b
		advance 2s
		put k=v => confirmed
		during 70s primary=b
		put l=v => confirmed
		free-disk a
		within 130s primary=a
	`)
}

func TestOneExhaustedDiskDoesNotStopThreeNodes(t *testing.T) {
	for _, full := range []string{"a", "c"} {
		t.Run(full, func(t *testing.T) {
			tell(t, `
				cluster nodes=3
				load 50ms
				exhaust-disk `+full+`
				advance 20s
				expect size=2 gap<2s
				free-disk `+full+`
				within 10s size=3
			`)
		})
	}
}

func TestAFollowerWithoutRoomTakesDeletesAndPausesForPuts(t *testing.T) {
	var puts, deletes string
	for i := range 600 { // Their keys alone are more than the copy's grace.
		key := fmt.Sprint(i, strings.Repeat("k", 1000))
		puts, deletes = puts+"put "+key+" => confirmed\n", deletes+"delete "+key+" => confirmed\n"
	}
	tell(t, `
		cluster shards=32
		`+puts+`
		exhaust-disk f2
		`+deletes+`
		put k=v => confirmed
		get f2 k 0s => v
		bulk large => confirmed
		put k=new => confirmed
		get f2 k 0s => STALE
		free-disk f2
		advance 3s
		get f2 k 0s => new
	`)
}

func TestAFollowerSpendsLittleOfItsLastRoomOnPuts(t *testing.T) {
	tell(t, `
		cluster
		squeeze-disk f2
		put k=v => confirmed
		get f2 k 0s => v
		bulk one => confirmed
		bulk two => confirmed
		put k=new => confirmed
		get f2 k 0s => STALE
		free-disk f2
		advance 3s
		get f2 k 0s => new
	`)
}

func TestAFullFollowerSkipsToTheDeletesThatFreeIt(t *testing.T) {
	tell(t, `
		cluster
		put old=v => confirmed
		put k=v => confirmed
		squeeze-disk f2
		bulk one => confirmed
		bulk two => confirmed
		advance 10s
		expect installed=none
		get f2 k 0s => STALE
		delete one => confirmed
		delete two => confirmed
		delete old => confirmed
		advance 10s
		expect installed=f2
		free-disk f2
		advance 1s
		get f2 old 0s => absent
		get f2 k 0s => v
	`)
}

func TestAFollowerWithoutRoomIsNotFedAsAJoinerInVain(t *testing.T) {
	tell(t, `
		cluster nodes=4
		put k=v => confirmed
		squeeze-disk f1
		bulk one => confirmed
		bulk two => confirmed
		put late=v => confirmed
		fill-disk b
		during 5s size=3
		log f1 => k=v !late=v
	`)
}

func TestAFullFollowerThatHasPausedIsNotFedAsAJoinerInVain(t *testing.T) {
	tell(t, `
		cluster nodes=4
		put k=v => confirmed
		spend-disk f1
		bulk one => confirmed
		bulk two => confirmed
		put late=v => confirmed
		advance 1s
		log f1 => k=v !late=v
		fill-disk b
		during 5s size=3
		log f1 => k=v !late=v
	`)
}

func TestFollowersWithoutRoomHoldNoSoundOneBack(t *testing.T) {
	tell(t, `
		cluster nodes=6 keep=5
		put k=v => confirmed
		squeeze-disk f1,f2
		load 50ms
		advance 2s
		bulk one => confirmed
		bulk two => confirmed
		advance 10s
		wipe f3
		start f3
		within 4s f3.serving=yes
	`)
}

func TestAFollowerThatPausesForRoomSendsItsChildrenAway(t *testing.T) {
	tell(t, `
		cluster nodes=12 regions=2 fanout=2
		load 50ms
		squeeze-disk f5,f6,f7
		advance 2s
		bulk one => confirmed
		bulk two => confirmed
		during 10s f8,f9.serving=yes
	`)
}
