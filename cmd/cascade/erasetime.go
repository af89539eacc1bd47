package main

import (
	"fmt"
	"os"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/devcluster"
	"github.com/cascade-kv/cascade/internal/server/node"
)

const eraseHelp = "how long deleted data may stay on a node's disk (default 168h)"

const leastEraseTimeInTests = 10 * time.Second

// eraseTime is the value of --erase-within.
type eraseTime time.Duration

func (*eraseTime) Type() string { return "duration" }

func (t *eraseTime) String() string {
	if *t == 0 {
		return "0"
	}
	return time.Duration(*t).String()
}

func (t *eraseTime) Set(text string) error {
	least := node.MinEraseWithin
	if os.Getenv(devcluster.ShortErasureVariable) != "" {
		least = leastEraseTimeInTests
	}
	within, err := time.ParseDuration(text)
	if err != nil || within < least {
		return fmt.Errorf("it must be a time of at least %v, such as 24h, since the disks keep a write's reply for some minutes", least)
	}
	*t = eraseTime(within)
	return nil
}
