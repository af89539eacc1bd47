package sim

import "testing"

func TestS7ATakeoverBringsItsRecruits(t *testing.T) {
	for name, fault := range map[string]string{"killed": "kill a", "dark": "crash a", "region": "crash us-east"} {
		t.Run(name, func(t *testing.T) {
			tell(t, `
				cluster nodes=12 regions=3
				load 20ms
				advance 1s
				`+fault+`
				within 2s primary!=a writable=yes
				expect epoch=2 size=3 a.member=no
			`)
		})
	}
}

func TestS7ASlowPrimaryGoesOnWhileATakeoverWithARecruitMayLand(t *testing.T) {
	tell(t, `
		cluster nodes=4 regions=2
		load 20ms
		cut-store a
		store parks
		pause a
		advance 1s
		resume a
		advance 500ms
		mark
		advance 2s
		expect gap<300ms epoch=1 f1.lag<300ms
		store up
		within 1s primary!=a f1.member=yes writable=yes
		expect epoch=2
	`)
}

func TestS7NothingCommitsWithoutTheRecruitOfATakeoverThatMayLand(t *testing.T) {
	tell(t, `
		cluster nodes=4 regions=2
		store parks
		pause a
		advance 1s
		pause f1
		resume a
		advance 100ms
		put k=v           => pending
		advance 1s
		answer k=v        => pending
		advance 4s
		expect b.serving=no
		resume f1
		advance 1s
		expect b.serving=yes
		log f1            => k=v
	`)
}

// A proof that is newer than the recruit's last answer would let it free its copy (S11).
func TestS7NoSharedRoundEndsWithoutTheRecruitOfATakeoverThatMayLand(t *testing.T) {
	tell(t, `
		cluster nodes=4 regions=2 shards=4
		expect a.resting=3
		drop b,c a Claim  # So the primary sees no cause to wake.
		store parks
		pause a
		advance 1s
		mute f1 b,c
		resume a
		advance 5100ms
		expect a,b,c.fresh=0
		mend
		within 1s a,b,c.fresh=4
	`)
}

func TestS7ATakeoverLandsAfterItsRecruitHasGone(t *testing.T) {
	for name, fault := range map[string]string{"dead": "crash f1", "emptied": "wipe f1\nstart f1", "surplus": "holders a,b,c,f2,f3 *"} {
		t.Run(name, func(t *testing.T) {
			tell(t, `
				cluster nodes=6 regions=2 shards=4
				cut-store a,c
				store parks
				pause a
				advance 1s
				resume a
				advance 1s
				put k=v
				advance 500ms
				answer k=v        => confirmed
				`+fault+`
				advance 1s
				store up
				within 100ms epoch=2 members=b,c,f1
				within 5s primary=b writable=yes
				log b             => k=v
			`)
		})
	}
}

// The primary may yet get the acknowledgements, and commit those entries. The recruit needs two fsyncs for them.
func TestS7ARecruitSyncsAllThatItsProposerHasAcknowledged(t *testing.T) {
	tell(t, `
		cluster nodes=4 regions=2
		fsync f1 60ms exactly
		hold-live b a
		load 10ms 200000
		advance 100ms
		pause a
		within 2s primary=b members=b,c,f1
	`)
}
