package sim

import "testing"

func TestRenewing(t *testing.T) { runRandom(t, Renewing) }

func TestARenewalKeepsTheDataAndChangesThePositions(t *testing.T) {
	tell(t, `
		cluster
		put k=old                => confirmed
		renew
		put k=held               => UNAVAILABLE
		within 2s generation=8 writable=yes
		advance 2s
		get f2 k 0s              => old
		put k=new                => confirmed
		settle
	`)
}

// The secondaries cannot have the new generation, since its snapshot takes too long.
const renewedOnThePrimaryAlone = `
	cluster
	put k=old                => confirmed
	snapshots 3s
	renew
	within 1s generation=8
	advance 100ms
	snapshots 10ms
`

func TestASecondaryFinishesTheRenewalOfALostPrimary(t *testing.T) {
	tell(t, renewedOnThePrimaryAlone+`
		kill a
		within 10s primary!=a writable=yes generation=8
		advance 2s
		get f2 k 0s              => old
		settle
	`)
}

func TestALoneRestartedMemberFinishesARenewal(t *testing.T) {
	tellOfLoneMember(t, renewedOnThePrimaryAlone+`
		crash a,b,c
		start c
		within 10s primary=c writable=yes generation=8
		advance 2s
		get f2 k 0s              => old
		settle
	`)
}

// The start of a renewed generation is no entry, so a member that is fed it has lacked nothing.
func TestAMemberThatIsFedARenewalsStartCanStillRecover(t *testing.T) {
	tellOfLoneMember(t, `
		cluster
		put k=old                => confirmed
		drop a b,c Append
		renew
		within 1s generation=8
		store down
		restart b,c
		advance 5s
		crash a,b
		mend
		store up
		within 10s primary=c writable=yes generation=8
		settle
	`)
}
