package sim

import (
	"strings"
	"testing"
)

// In these stories the machines are sound, so no role may change.

func TestMembersKeepTheirSeatsUnderTheirOwnWork(t *testing.T) {
	for _, members := range []string{"a", "b", "c", "a,b", "b,c"} {
		t.Run(members, func(t *testing.T) {
			tell(t, `
				cluster nodes=6 regions=2
				load 50ms
				overwork `+members+` 100ms
				advance 2s
				overwork `+members+` 250ms
				during 50s epoch=1
			`)
		})
	}
}

func TestOverworkDoesNotExcuseASlowDisk(t *testing.T) {
	tell(t, `
		cluster
		load 10ms
		overwork c 40ms
		advance 2s
		fsync c 200ms exactly
		within 3s c.member=no
	`)
}

func TestBriefSlowSpellsOfADiskMoveNothing(t *testing.T) {
	for _, member := range []string{"a", "c"} {
		t.Run(member, func(t *testing.T) {
			spell := "fsync " + member + " 1s exactly \n advance 100ms \n fsync " + member + " 2ms \n advance 2s \n"
			tell(t, "cluster \n load 10ms \n"+strings.Repeat(spell, 3)+"expect epoch=1")
		})
	}
}

func TestAPrimaryThatIsLateNowAndThenStillLeavesASlowDisk(t *testing.T) {
	tell(t, `
		cluster
		load 10ms
		starve a 80ms
		advance 3s
		fsync a 600ms exactly
		within 5s primary!=a
	`)
}
