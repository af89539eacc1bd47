package resp

import (
	"time"

	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/sys/clock"
)

// census is a look at the cards of all connections.
type census struct {
	at          shard.Instant
	commands    int64         // Since the server started.
	longestWait time.Duration // Of the commands that have no reply yet.
}

func (s *Server) takeCensus() census {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := clock.Now()
	if now.Sub(s.census.at) < time.Duration(len(s.conns))*censusLife {
		return s.census
	}
	s.census = census{at: now, commands: s.pastCommands}
	for c := range s.conns {
		s.census.commands += c.card.commands.Load()
		c.card.calls.drain(s)
		if since, busy := c.card.state(); busy {
			s.census.longestWait = max(s.census.longestWait, now.Sub(since))
		}
	}
	return s.census
}

// LongestWait returns for how long the oldest unanswered command has been here.
func (s *Server) LongestWait() time.Duration { return s.takeCensus().longestWait }
