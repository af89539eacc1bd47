package sim

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/protocol/freshness"
	"github.com/cascade-kv/cascade/internal/protocol/syncset"
	"github.com/cascade-kv/cascade/internal/protocol/writes"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// patience is how long a story waits for a write, beyond the longest trip between
// members. It is too short for anyone to be suspected.
const patience = 20 * time.Millisecond

// questions are the commands that have a result.
var questions = map[string]func(s *story, args []string) string{
	"put":    writeCommand(shard.Op{Kind: shard.OpPut}),
	"create": writeCommand(shard.Op{Kind: shard.OpPut, If: shard.IfVersion}),
	"lend":   writeCommand(shard.Op{Kind: shard.OpPut, Expiry: shard.ExpiryAfter, Number: 1000}),
	"lease":  writeCommand(shard.Op{Kind: shard.OpPut, Expiry: shard.ExpiryAfter, Number: time.Hour.Milliseconds()}),
	"bulk":   writeCommand(shard.Op{Kind: shard.OpPut, Value: make([]byte, shard.MaxValueBytes)}),
	"extend": writeCommand(shard.Op{Kind: shard.OpExpire, Expiry: shard.ExpiryAfter, Number: time.Hour.Milliseconds()}),
	"incr":   writeCommand(shard.Op{Kind: shard.OpIncrement, Number: 1}),
	"delete": writeCommand(shard.Op{Kind: shard.OpDelete}),
	"retry":  func(s *story, args []string) string { return s.send(s.requests[args[0]], args[1:]) },
	"answer": func(s *story, args []string) string { return s.requests[args[0]].answer },
	"get":    (*story).get,
	"log":    (*story).log,
	"version": func(s *story, args []string) string {
		return strconv.FormatUint(uint64(s.named(args[0])[0].disk.states[0].rows[args[1]].Version), 10)
	},
	"rescue": func(s *story, args []string) string {
		s.careless = slices.Contains(args, "careless")
		return yesNo(s.rescue(0), "promoted", "declined")
	},
}

// request is a write that a story sends by hand.
type request struct {
	*write
	answer string // To the last attempt.
}

// writeCommand returns the command `VERB key=value [node]`.
func writeCommand(op shard.Op) func(*story, []string) string {
	return func(s *story, args []string) string {
		op := op
		key, value, given := bytes.Cut([]byte(args[0]), []byte("="))
		if op.Key = key; given {
			op.Value = value
		}
		s.requests[args[0]] = &request{write: s.newWrite(0, op)}
		return s.send(s.requests[args[0]], args[1:])
	}
}

// send makes one attempt, on the stored primary unless a node is given.
func (s *story) send(r *request, where []string) string {
	to := s.named(append(where, "primary")[0])[0]
	r.answer = "pending"
	s.attempt(r.write, to, localDelay, func(result writes.Result) {
		refusal, outcome := result.Refusal, result.Outcome.Unpack()
		if refusal == nil {
			refusal = wire.Explain(outcome)
		}
		if refusal != nil {
			r.answer = refusal.Code.String()
		} else {
			r.answer = "confirmed " + strconv.FormatInt(outcome.Results[0], 10)
		}
	})
	var farthest time.Duration
	for _, m := range s.store.config(0).Members {
		farthest = max(farthest, s.delay(to.Region, s.byID[m.Node].Region))
	}
	s.await(patience+3*farthest, watchStep, func() bool { return r.answer != "pending" })
	return r.answer
}

// get is the command `get node key [age] [latest] [redis]`. With `latest` it reads as a
// session that has seen the last commit. With `redis` it does not say when it was sent.
func (s *story) get(args []string) string {
	answer := "pending"
	r := &read{Bound: freshness.Bound{MaxAge: shard.MaxAge}, key: []byte(args[1]), answer: func(im *image, verdict freshness.Verdict) {
		if im == nil {
			answer = yesNo(verdict == freshness.Stale, wire.Stale.String(), wire.Behind.String())
			return
		}
		row := im.rows[args[1]]
		answer = yesNo(row.Exists(), string(row.Value), "absent")
	}}
	for _, option := range args[2:] {
		switch option {
		case "latest":
			r.After = s.truths[0].head.point.Position
		case "redis":
			r.timeless = true
		default:
			r.MaxAge = s.duration(option)
		}
	}
	s.named(args[0])[0].read(r)
	s.await(readWait+2*syncset.Tick, watchStep, func() bool { return answer != "pending" })
	return answer
}

// log returns the puts in a node's log, as key=value.
func (s *story) log(args []string) string {
	var puts []string
	for _, e := range s.named(args[0])[0].disk.logs[0].entries {
		for effect := range e.Effects() {
			if effect.Kind == shard.Put && len(effect.Value) < 20 {
				puts = append(puts, string(effect.Key)+"="+string(effect.Value))
			}
		}
	}
	return strings.Join(puts, " ")
}

// startLoad is the command `load every [bytes]`.
func (s *story) startLoad(args []string) {
	s.load = s.newLoad(s.duration(args[0]), s.number(append(args, "100")[1]))
	s.advance(500 * time.Millisecond)
	s.mark()
}

func yesNo(is bool, yes, no string) string {
	if is {
		return yes
	}
	return no
}
