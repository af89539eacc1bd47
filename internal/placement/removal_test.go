package placement

import "testing"

// A primary with an old layout may recruit a node just after the planner has let that go.
func TestARemovedNodeIsHeardWhileASyncSetListsIt(t *testing.T) {
	fleet := planFleet(5, 1, 1)
	m := newModel(t, Spec{Shards: 2, Followers: 2}, fleet)
	leaver := fleet[4]
	m.retire(Removing, leaver)
	m.settle()
	expect := func(when string, want State) {
		t.Helper()
		m.advance()
		m.admit(fleet...)
		m.advance()
		_, admitted := m.layout.Node(leaver.ID)
		if state := m.layout.States[leaver.ID]; state != want || admitted != (want == Removing) {
			t.Fatalf("%s, it is %q, and among the nodes: %t", when, state, admitted)
		}
	}
	expect("at first", Removed)

	planned := m.members[1][1]
	m.members[1][1] = leaver.ID
	expect("once it is listed", Removing)
	m.dead[leaver.ID] = true
	expect("while it is listed and silent", Removing)
	m.members[1][1] = planned
	expect("once it is replaced", Removed)
}
