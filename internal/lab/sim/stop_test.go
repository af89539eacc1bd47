package sim

import "testing"

func TestS9AMemberThatStoppedInOrderGoesOnAlone(t *testing.T) {
	for _, member := range []string{"a", "b", "c"} {
		t.Run(member, func(t *testing.T) {
			tell(t, `
				cluster
				cut f1,f2 a,b,c
				put k=v                  => confirmed
				store down
				leave *
				advance 3s
				mend
				start `+member+`         # A run that is no member keeps the record.
				advance 1s
				leave `+member+`
				advance 1s
				store up
				start f1 f2 `+member+`
				within 5s primary=`+member+` writable=yes
				get f1 k 0s              => v
			`)
		})
	}
}

func TestS9ADiskFromBeforeAStopIsNotTrusted(t *testing.T) {
	for name, backUp := range map[string]string{
		"during that run":                "backup c",
		"at an earlier stop":             "leave a b c \n advance 3s \n backup c \n start a b c \n within 5s size=3 writable=yes c.member=yes",
		"in a run after an earlier stop": "leave a b c \n advance 3s \n start a b c \n within 5s size=3 writable=yes c.member=yes \n backup c",
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, `
				cluster
				cut f1,f2 a,b,c
				`+backUp+`
				store down
				put k=v                  => confirmed
				leave a b c
				advance 3s
				store up
				mend
				rollback-silently c
				start c
				during 8s writable=no c.member=no
				start a
				within 5s writable=yes
				get f1 k 0s              => v
			`)
		})
	}
}

func TestS9AStopIsNoProofOnceTheStoreHasRestarted(t *testing.T) {
	tell(t, `
		cluster nodes=3
		kill c
		within 1s members=a,b epoch=2
		leave a b
		advance 3s
		backup a
		start a b
		within 5s writable=yes
		put k=v                  => confirmed
		crash a b
		rollback-silently a
		restart-store 2
		start a c
		during 8s a.role=follower
		expect a.problem~every
	`)
}
