package sim

import (
	"testing"

	"github.com/cascade-kv/cascade/internal/lab/knownbug"
)

// Nobody hears of a's swap, and c wins the same epoch behind a cut. The store then restarts with a's swap, and only a's side reaches it.
func TestASwapThatNobodyHeardOfDoesNotTakeEffectAfterItsRival(t *testing.T) {
	const unheard = `
		cluster nodes=7
		cut-store c f1 f2
		store parks
		cut c,f1,f2 a,b,f3,f4
		within 5s parked=yes
		mute-store a b f3 f4
		store up
		within 5s epoch=2
	`
	const rival = `
		cut-store a b f3 f4
		mend-store c f1 f2
		advance 15s
		put k=v                  => confirmed
		cut-store c f1 f2
	`
	for name, dropped := range map[string]string{
		"only a dead leader had logged it":       "rewind-store 1",
		"it was stored, and the store went back": "restart-store 1\nadvance 1s",
	} {
		t.Run(name, func(t *testing.T) {
			tellOfLoss(t, knownbug.Always(t, "logged-swap-outlives-its-rival", "claims to have all"), unheard+dropped+rival, `
				revive-swap
				mend-store a b f3 f4
				advance 10s
			`)
		})
	}
}
