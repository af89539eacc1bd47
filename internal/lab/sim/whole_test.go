package sim

import "testing"

// Rule S9: a recovery hears every member, unless one proves that its disk is whole.

func TestS9TwoOldDisksDoNotVouchForEachOther(t *testing.T) {
	for _, stop := range []string{"crash", "kill"} {
		t.Run(stop, func(t *testing.T) {
			tell(t, `
				cluster
				cut f1,f2 a,b,c
				backup b c
				put k=v                  => confirmed
				`+stop+` *
				mend
				rollback-silently b c
				start b c f1 f2
				during 20s writable=no
				expect b.problem~every b.problem~recover
				start a
				within 5s writable=yes
				get a k 0s               => v
			`)
		})
	}
}

func TestS9AKilledMemberGoesOnAlone(t *testing.T) {
	for member, others := range map[string]string{"a": "b c", "b": "a c", "c": "a b"} {
		t.Run(member, func(t *testing.T) {
			tell(t, `
				cluster
				cut f1,f2 a,b,c
				put k=v                  => confirmed
				wipe `+others+`
				restart `+member+`
				mend
				within 5s primary=`+member+` writable=yes generation=0
				get f1 k 0s              => v
			`)
		})
	}
}

// The note of a later run says nothing of the one that the config lists.
func TestS9AKillAfterARestoreProvesNothing(t *testing.T) {
	tell(t, `
		cluster
		cut f1,f2 a,b,c
		backup c
		put k=v                  => confirmed
		crash a b c
		mend
		rollback-silently c
		start c
		advance 1s
		restart c
		during 15s epoch=1
		start a b
		within 5s writable=yes
		get c k 0s               => v
	`)
}

// The others cannot act, so they must not hold back the member that can.
func TestS9AWholeDiskGoesAheadOfOneThatLostPower(t *testing.T) {
	for name, tail := range map[string]string{"same log": "", "higher log": "mute a b,c \n put k=unconfirmed => pending"} {
		t.Run(name, func(t *testing.T) {
			tell(t, `
				cluster
				put k=v                  => confirmed
				`+tail+`
				crash a b
				kill c
				mend
				start a c
				within 8s writable=yes generation=0
				get f1 k 0s              => v
			`)
		})
	}
}

func TestS13ThreeOldDisksFallShortOfTheWatermark(t *testing.T) {
	tell(t, `
		cluster
		cut f1,f2 a,b,c
		backup a b c
		put k=v                  => confirmed
		advance 1s
		crash a b c
		mend
		rollback-silently a b c
		start a b c
		during 15s epoch=1
		expect a.problem~back
	`)
}

// No disk is proved whole, so the write at the end of the highest log may have been confirmed.
func TestS16TheHighestLogIsFetchedFromAMemberThatCannotAct(t *testing.T) {
	for _, fault := range []string{"cut-store a", "cut a b"} {
		for _, store := range []string{"", "restart-store"} {
			t.Run(fault+"/"+store, func(t *testing.T) {
				tell(t, `
					cluster nodes=6
					mute a b,c
					put k=v                  => pending
					advance 50ms
					crash a b c
					mend
					`+fault+"\n"+store+`
					start a b c
					within 8s writable=yes generation=0
					get primary k 0s         => v
				`)
			})
		}
	}
}
