package sim

import "testing"

func TestS9AWipedMemberThatTheLayoutHasDroppedStillAnswers(t *testing.T) {
	tell(t, `
		cluster nodes=6
		put k=v => confirmed
		store down
		holders a,b,f1,f2,f3 *
		advance 1ms
		kill *
		wipe c f1 f2 f3
		store up
		start a b c f1 f2 f3
		within 10s writable=yes
		get a k 0s => v
	`)
}
