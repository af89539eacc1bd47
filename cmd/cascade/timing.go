package main

import "time"

// For dev.go.
const (
	// explainEvery is how long dev waits for readiness before it says why.
	explainEvery = 10 * time.Second
)

// For homes.go.
const (
	// An order waits this long for nodes that are busy or starting, and looks this often.
	homesPatience = 15 * time.Second
	homesPoll     = 250 * time.Millisecond
)

// For locate.go.
const (
	// Of its timeout, locate keeps locateSpare for the process to start and print. It
	// goes down to locateLeastSpare only for nodes that are as far away as a far seed.
	locateSpare      = 500 * time.Millisecond
	locateLeastSpare = 100 * time.Millisecond
)

// For one_region.go.
const (
	// hearWithin is how long a node that answers may take to get an order.
	hearWithin = 10 * time.Second
)

// For rebalance.go.
const (
	// restFor is how long a layout must stay the same to count as the planner's last
	// word. It outlasts the planner's wait for more new nodes.
	restFor = 3 * time.Second
)

// For top.go.
const (
	// A node's period lasts at least a second, and it forgets a viewer after thirty.
	minTopInterval = time.Second
	maxTopInterval = 20 * time.Second
)

// For waves.go.
const (
	wavePoll   = 500 * time.Millisecond
	waveNotice = 10 * time.Second // Between the lines that say what it waits for.
)
