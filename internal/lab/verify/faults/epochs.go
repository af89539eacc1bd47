package faults

import (
	"fmt"
	"slices"
	"time"

	"github.com/cascade-kv/cascade/internal/cluster/survey"
	"github.com/cascade-kv/cascade/internal/shard"
)

// epochs remembers every config that a node has reported. A control store that goes
// back may give an epoch out twice long before a client can tell.
type epochs struct {
	configs map[shard.ID]map[shard.Epoch]shard.Config
	twice   error
}

func (e *epochs) note(s *survey.Survey) {
	if e.configs == nil {
		e.configs = map[shard.ID]map[shard.Epoch]shard.Config{}
	}
	for node, status := range s.Status {
		for _, c := range status.Copies {
			now := c.Config
			if e.configs[now.Shard] == nil {
				e.configs[now.Shard] = map[shard.Epoch]shard.Config{}
			}
			was, known := e.configs[now.Shard][now.Epoch]
			if !known {
				e.configs[now.Shard][now.Epoch] = now
			} else if !slices.Equal(was.Members, now.Members) || was.Generation != now.Generation {
				e.twice = fmt.Errorf("%s has %+v, after a node had %+v", node, now, was)
			}
		}
	}
}

// check judges a survey of a whole cluster, which must have left every earlier config behind.
func (e *epochs) check(whole *survey.Survey) error {
	for id, configs := range e.configs {
		for _, was := range configs {
			if now := whole.Config(id); now.Epoch < was.Epoch || now.Generation < was.Generation {
				return fmt.Errorf("%+v came after %+v", now, was)
			}
		}
	}
	return e.twice
}

// watchEpochs lets time pass, and keeps asking.
func (n *nemesis) watchEpochs(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end) && n.ctx.Err() == nil; n.sleep(pollPause) {
		n.ask()
	}
}
