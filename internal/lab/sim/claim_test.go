package sim

import "testing"

// The primary invites a joiner during each of these faults, and proposes none.
func TestS10AChangeThatWasGivenUpHoldsNoTakeover(t *testing.T) {
	for name, fault := range map[string]string{
		"a short cut":    "cut a c\nadvance 1s\nmend",
		"a short pause":  "pause c\nadvance 1s\nresume c",
		"a slow member":  "fsync c 300ms\nadvance 4s",
		"a lone outcast": "isolate c\nadvance 1s\nmend",
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, `
				cluster nodes=6
				load 20ms
				advance 2s
				store down
				advance 2s
				`+fault+`
				advance 1s
				kill a
				advance 1s
				restart-store
				store up
				within 3s primary!=a writable=yes
			`)
		})
	}
}

func TestS10ASuspicionThatHasPassedHoldsNoEviction(t *testing.T) {
	tell(t, `
		cluster nodes=6
		store down
		advance 2s
		mute a c
		advance 1s
		mend
		advance 1s
		kill c
		restart-store
		store up
		within 3s epoch=2 writable=yes
	`)
}

// The simulator fails each of these if b and c give epoch 2 out again.
func TestS10AnIntentThatLedToASwapIsNotWithdrawn(t *testing.T) {
	for name, before := range map[string]string{
		"the first":                    "",
		"after one that was withdrawn": "cut-store a\nadvance 2s\ncut a c\nadvance 1s\nmend\nadvance 2s",
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, `
				cluster nodes=6
				`+before+`
				expect epoch=1
				cut-store b c
				drop a,f1,f2,f3 b Announce Append Feed Offer
				cut c a,b,f1,f2,f3
				within 3s epoch=2
				advance 50ms
				isolate a,f1,f2,f3
				restart-store 1
				mend-store b c
				heal b c
				advance 8s
				expect epoch=2 primary=a
			`)
		})
	}
}

// tellOfAForgottenWin is tell for a story in which b has won epoch 2. The others skip that epoch.
func tellOfAForgottenWin(t *testing.T, story string) {
	t.Helper()
	playSeeds(t, "cluster nodes=6"+story+"within 5s epoch=3 primary=c \n within 3s writable=yes")
}

// The primary is back before b learns that it has won, so b gives its takeover up.
func TestS10ASwapOfUnknownOutcomeIsNotWithdrawn(t *testing.T) {
	tellOfAForgottenWin(t, `
		advance 2s
		store loses-replies
		cut-store a c f1 f2 f3
		mute a b,c
		within 3s epoch=2 primary=b
		heal a b,c
		advance 1s
		cut b a,c,f1,f2,f3
		store up
		within 3s b.config=current
		cut-store b
		restart-store 1
		mend-store a c f1 f2 f3
	`)
}

// The others find its port closed, and have seen nothing of its epoch. But its disk has that epoch's start entry.
func TestS10ADeadProposerMayHaveWonItsSwap(t *testing.T) {
	tellOfAForgottenWin(t, `
		store parks
		pause a
		within 1s parked=yes
		cut-store a,c,f1,f2,f3
		mute b *
		store up
		within 1s b.role=primary
		advance 10ms
		kill b
		restart-store 1
		mend
		resume a
	`)
}
