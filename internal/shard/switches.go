package shard

import (
	"os"
	"strings"
)

func on(c string) bool { return strings.Contains(os.Getenv("X"), c) }

// Switches of an experiment on the write path.
var (
	XRide, XTick, XDirect, XNoWait, XRelease1 = on("r"), on("t"), on("d"), on("n"), on("1")
)
