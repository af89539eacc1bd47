package sim

import "testing"

const busyMembers = `
	cluster nodes=12 regions=3
	load 100ms
	starve a,b,c 100ms
	advance 2s
	starve a,b,c 200ms
	during 4s epoch=1
`

// The whole wait for a busy member is as long as a proof's life.
func TestABusySecondaryThatGoesDeafLeavesNoFollowerWithoutAProof(t *testing.T) {
	for name, member := range map[string]string{"the near one": "b", "the far one": "c"} {
		t.Run(name, func(t *testing.T) {
			tell(t, busyMembers+`
				mute * `+member+`
				mute-store `+member+`
				during 4900ms eu-west.serving=yes
				expect writable=yes `+member+`.member=no
				during 2s eu-west.serving=yes
			`)
		})
	}
}

func TestABusyPrimaryInADeafRegionGetsNoGrace(t *testing.T) {
	tell(t, busyMembers+`
		mute us-west,eu-west us-east
		mute-store us-east
		within 4900ms primary=c
	`)
}

func TestABusyMemberThatIsDeafForAMomentStays(t *testing.T) {
	tell(t, busyMembers+`
		hold * a
		advance 400ms
		heal * a
		during 6s epoch=1
	`)
}
