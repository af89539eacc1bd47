package sim

import "testing"

// Another follower's first answer would speak for no earlier proof, so it must have been asked before.
func TestR6AFollowersFirstQuickReadIsServedWhileTheMembersAreSilent(t *testing.T) {
	tell(t, `
		cluster
		put k=v                  => confirmed
		advance 10s
		pause a,b,c
		advance 500ms
		get f1 k                 => v
		get f1 k redis           => v
	`)
}
