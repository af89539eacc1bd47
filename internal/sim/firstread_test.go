package sim

import "testing"

// The follower has timed itself only by the members, and another follower's first answer speaks for no earlier proof.
func TestR6AFollowersFirstQuickReadIsServedWhileTheMembersAreSilent(t *testing.T) {
	tellOfBug(t, "first-quick-read-needs-a-member", `
		cluster
		put k=v                  => confirmed
		advance 10s
		pause a,b,c
		advance 500ms
		get f1 k                 => v
	`, `
		get f1 k redis           => v
	`)
}
