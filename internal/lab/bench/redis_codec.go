package bench

import (
	"bytes"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/cascade-kv/cascade/internal/lab/respclient"
	"github.com/cascade-kv/cascade/internal/net/route"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// command is a request that waits for its RESP reply.
type command struct {
	verb     wire.Verb
	deadline time.Time
	to       route.Receiver
}

// appendCommand translates any request that a workload makes.
func appendCommand(b []byte, req *wire.Request) []byte {
	if req.Verb == wire.Scan {
		return respclient.AppendCommand(b, "CS.SCAN", string(req.Range.Prefix), "LIMIT", strconv.Itoa(req.Range.Limit), "REV")
	}
	if req.Verb == wire.Get {
		words := []string{"CS.MGET", strconv.Itoa(len(req.Keys))}
		for _, key := range req.Keys {
			words = append(words, string(key))
		}
		if len(req.Keys) == 1 {
			words = []string{"CS.GET", words[2]}
		}
		return respclient.AppendCommand(b, words...)
	}
	switch op := req.Write.Ops[0]; {
	case op.Kind == shard.OpDelete:
		return respclient.AppendCommand(b, "CS.DEL", string(op.Key))
	case op.Kind == shard.OpIncrement:
		return respclient.AppendCommand(b, "CS.INCRBY", string(op.Key), strconv.FormatInt(op.Number, 10))
	case op.If == shard.IfVersion:
		return respclient.AppendCommand(b, "CS.SET", string(op.Key), string(op.Value), "IFVERSION", strconv.FormatUint(uint64(op.Version), 10))
	default:
		return respclient.AppendCommand(b, "CS.SET", string(op.Key), string(op.Value))
	}
}

// readReply appends a reply's strings and integers to fields, whatever arrays they lie
// in. An error reply is a *wire.Refusal, after which the connection is still good.
func readReply(in *respclient.Reader, fields [][]byte) ([][]byte, error) {
	for left := int64(1); left > 0; left-- {
		switch reply, err := in.Next(); {
		case err != nil:
			return fields, err
		case reply.Kind == respclient.Error:
			return fields, parseRefusal(string(reply.Text))
		case reply.Kind == respclient.Array:
			left += reply.Number
		default:
			fields = append(fields, bytes.Clone(reply.Text))
		}
	}
	return fields, nil
}

// parseRefusal takes a word that it does not know for the one that promises nothing.
func parseRefusal(text string) *wire.Refusal {
	word, reason, _ := strings.Cut(text, " ")
	for code := range wire.Code(math.MaxUint8) {
		if code != wire.OK && code.String() == word {
			return &wire.Refusal{Code: code, Reason: reason}
		}
	}
	return &wire.Refusal{Code: wire.Unknown, Reason: text}
}

// result gives a reply the form of the Go client's, so that the same checks apply. A
// number that is missing or malformed becomes zero, which those checks refuse.
func (c command) result(fields [][]byte, refusal *wire.Refusal) *route.Result {
	number := func(i int) (n int64) {
		if i >= 0 && i < len(fields) {
			n, _ = strconv.ParseInt(string(fields[i]), 10, 64)
		}
		return n
	}
	answer := wire.Response{Position: shard.Position(number(len(fields) - 1))}
	switch {
	case refusal != nil && refusal.Code == wire.Conflict:
		answer.Outcome = shard.Outcome{Failure: shard.ConditionFailed}.Pack()
	case refusal != nil:
		return failure(refusal.Code, refusal.Reason)
	case c.verb == wire.Get: // Each key has its value, shard, position and version.
		answer.Position = shard.Position(number(2))
		for i := 0; i < len(fields); i += 4 {
			answer.Rows = append(answer.Rows, shard.Row{Value: fields[i], Version: shard.Position(number(i + 3))})
		}
	case c.verb == wire.Scan: // Keys and values come before the shard and position.
		for i := 0; i+3 < len(fields); i += 2 {
			answer.Rows = append(answer.Rows, shard.Row{Key: fields[i], Value: fields[i+1]})
		}
	default: // An increment's sum comes first.
		answer.Outcome = shard.Outcome{Results: []int64{number(0)}}.Pack()
	}
	return &route.Result{Response: answer}
}
