package dashboard

import "time"

// For dashboard.go.
const (
	// idleAfter is how long after the last request the connections to other nodes close.
	idleAfter = 30 * time.Second
	treeLife  = time.Second
	// viewerSlack is how much later than it could an open page asks again, with silent nodes to wait for.
	viewerSlack = 4 * time.Second
)

// For history.go.
const (
	// Events of one kind and reason within sameIncident are shown as one.
	sameIncident = 2 * time.Second
)

// For overview.go.
const (
	// An overview is good for minRefresh, or for longer in a large cluster, so that
	// a viewer's node asks about nodesPerSecond others at most.
	minRefresh     = time.Second
	nodesPerSecond = 600
)
