package sim

import (
	"strings"
	"testing"
)

// hiccups is three seconds of a story, in each of which some disks take 250 ms for one fsync.
func hiccups(nodes string) string {
	return strings.Repeat(`
		advance 500ms
		fsync `+nodes+` 250ms exactly
		advance 100ms
		fsync `+nodes+` 2ms
		advance 400ms
	`, 3)
}

func TestHiccupsOfTheOtherDisksDoNotClearASlowSecondary(t *testing.T) {
	tell(t, `
		cluster shards=2
		load 10ms
		fsync c 200ms exactly`+hiccups("a,b")+`
		expect c.member=no a,b.member=yes
	`)
}

func TestHiccupsOfOneDiskDoNotAddUp(t *testing.T) {
	tell(t, `
		cluster
		load 10ms`+strings.Repeat(hiccups("c"), 3)+`
		expect epoch=1
	`)
}

func TestALittleLoadDoesNotExcuseASlowDisk(t *testing.T) {
	tell(t, `
		cluster
		load 10ms
		starve * 40ms
		advance 2s
		starve c 150ms
		advance 400ms
		starve c 40ms
		fsync c 200ms exactly
		within 3s c.member=no
	`)
}

func TestOneSlowFsyncAmongRareWritesEvictsNobody(t *testing.T) {
	tell(t, `
		cluster
		load 400ms
		fsync c 450ms exactly
		advance 400ms
		fsync c 2ms
		during 10s epoch=1
	`)
}

func TestASuccessorDoesNotRecruitTheSlowMemberThatWasJustEvicted(t *testing.T) {
	tell(t, `
		cluster nodes=7
		load 20ms
		fsync c 200ms exactly
		within 3s c.member=no size=3
		advance 500ms
		kill a
		during 3s c.member=no
		expect size=3 writable=yes
	`)
}
