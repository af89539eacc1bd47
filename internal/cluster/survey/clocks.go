package survey

import (
	"fmt"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/walltime"
	"github.com/cascade-kv/cascade/internal/shard"
)

// ClockAdvice comes with a wall clock that is wrong.
const ClockAdvice = "Check the time service on that machine. Keys expire by the median of several hosts' clocks, so one wrong clock is outvoted, and two may not be."

const tieAdvice = "Put the wrong clock right, or bring a third host back. Until then the node refuses the reads and writes that depend on a key which has expired by only one of the two clocks, " +
	"and as a primary it sets no lifetimes. No key is deleted early."

func (s *Survey) examineClock(f *findings, node shard.NodeID) {
	status := s.Status[node]
	if status == nil {
		return
	}
	if status.ClockTie != "" {
		f.add(finding{Warning, NeedsAttention, "cannot tell when keys expire: it " + status.ClockTie, tieAdvice}, node)
	}
	if status.ClockSkew.Abs() <= walltime.Tolerance {
		return
	}
	direction := "ahead of"
	if status.ClockSkew < 0 {
		direction = "behind"
	}
	skew := status.ClockSkew.Abs().Round(100 * time.Millisecond)
	f.add(finding{Warning, NeedsAttention, fmt.Sprintf("clock skew: its wall clock is %v %s the other hosts'", skew, direction), ClockAdvice}, node)
}
