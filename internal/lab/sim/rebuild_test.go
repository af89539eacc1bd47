package sim

import "testing"

func TestForgetting(t *testing.T) { runRandom(t, Forgetting) }

func TestAnOldProofDoesNotMakeAnEmptiedDiskWhole(t *testing.T) {
	tell(t, `
		cluster fanout=1
		put k=old                => confirmed
		advance 300ms
		isolate f1,f2
		put k=new                => confirmed
		mend-store f2
		wipe f2
		hold-live f1 f2
		start f2
		advance 1500ms
		heal f1 f2
		during 1s f2.caught-up=no
		log f2                   => k=old !k=new
		get f2 k redis           => STALE  # the proof is from before f2's first exchange with f1
		mend
		within 5s f2.caught-up=yes
	`)
}

func TestRemaking(t *testing.T) { runRandom(t, Remaking) }

func TestRemakingFromAStaleLayout(t *testing.T) { runRandom(t, RemakingFromAStaleLayout) }
