package main

import (
	"errors"
	"time"
)

const keepLogHelp = "how far back a node's log reaches, if its disk has room; a copy that was away for longer may need a snapshot (default 15m)"

// logTime is the value of --keep-log.
type logTime time.Duration

func (*logTime) Type() string { return "duration" }

func (t *logTime) String() string { return (*eraseTime)(t).String() }

func (t *logTime) Set(text string) error {
	keep, err := time.ParseDuration(text)
	if err != nil || keep < time.Second {
		return errors.New("it must be a time of at least 1s, such as 30m")
	}
	*t = logTime(keep)
	return nil
}
