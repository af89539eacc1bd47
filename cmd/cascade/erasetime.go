package main

import (
	"fmt"
	"time"

	"github.com/cascade-kv/cascade/internal/server/node"
)

const eraseHelp = "how long deleted data may stay on a node's disk (default 168h)"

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
	within, err := time.ParseDuration(text)
	if err != nil || within < node.MinEraseWithin {
		return fmt.Errorf("it must be a time of at least %v, such as 24h", node.MinEraseWithin)
	}
	*t = eraseTime(within)
	return nil
}
