package script

import (
	"crypto/sha1" //nolint:gosec // Redis names scripts by it.
	"encoding/hex"
	"strconv"
	"strings"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/server/script/lua"
	"github.com/cascade-kv/cascade/internal/shard"
)

var redisLibrary = natives{
	"call":               callOrThrow,
	"pcall":              func(f frame) int { return f.result(f.callCommand()) },
	"error_reply":        errorReply,
	"status_reply":       statusReply,
	"sha1hex":            hashText,
	"setresp":            setDialect,
	"acl_check_cmd":      mayCall,
	"set_repl":           setReplication,
	"replicate_commands": func(f frame) int { return f.result(lua.Bool(true)) }, // Only effects are ever logged.
	"log":                discardLine,
}

const replicateAll = 3

var redisConstants = constants{
	"LOG_DEBUG": lua.Number(0), "LOG_VERBOSE": lua.Number(1), "LOG_NOTICE": lua.Number(2), "LOG_WARNING": lua.Number(3),
	"REPL_NONE": lua.Number(0), "REPL_AOF": lua.Number(1), "REPL_SLAVE": lua.Number(2), "REPL_REPLICA": lua.Number(2),
	"REPL_ALL":      lua.Number(replicateAll),
	"REDIS_VERSION": lua.String("7.2.0"), "REDIS_VERSION_NUM": lua.Number(0x070200),
	"VALKEY_VERSION": lua.String("7.2.0"), "VALKEY_VERSION_NUM": lua.Number(0x070200), "SERVER_NAME": lua.String("cascade"),
}

// Digest is the name of a script: its SHA-1, in lower-case hexadecimal.
type Digest [2 * sha1.Size]byte

// DigestOf returns that of a source.
func DigestOf(source []byte) (d Digest) {
	sum := sha1.Sum(source) //nolint:gosec // Redis names scripts by it.
	hex.Encode(d[:], sum[:])
	return d
}

func callOrThrow(f frame) int {
	reply := f.callCommand()
	if table, is := reply.(*lua.Table); is && table.Field("err") != nil {
		f.Throw(reply)
	}
	return f.result(reply)
}

func (f frame) errorTable(text string) lua.Value { return f.tableWith("err", lua.String(text)) }

// callCommand runs the command in the frame's arguments, and returns its error, or its reply if the script uses that.
func (f frame) callCommand() lua.Value {
	if f.Top() == 0 {
		return f.errorTable("ERR Please specify at least one argument for this call")
	}
	words, ok := f.words()
	switch {
	case !ok:
		return f.errorTable("ERR Command arguments must be strings or integers")
	case len(words) == 1 && command.Is(words[0], "time"):
		return f.time()
	}
	reply := f.request.Call(words, f.dialect)
	if reply == nil {
		f.Stop()
	}
	f.Allocate(len(reply))
	if !f.ResultsAreUsed() && reply[0] != '-' {
		return nil
	}
	value, _ := f.readReply(string(stringOf(reply)))
	return value
}

// words copies the arguments, since effects may refer to them.
func (f frame) words() (_ [][]byte, ok bool) {
	const sliceBytes, numberBytes = 24, 32
	words, size := make([][]byte, f.Top()), 0
	for i := range words {
		if text, is := f.At(i + 1).(lua.String); is {
			size += len(text)
		} else {
			size += numberBytes
		}
	}
	f.Allocate(size + sliceBytes*len(words))
	all := make([]byte, 0, size)
	for i := range words {
		start := len(all)
		switch argument := f.At(i + 1).(type) {
		case lua.String:
			all = append(all, argument...)
		case lua.Number:
			all = appendDouble(all, float64(argument))
		default:
			return nil, false
		}
		words[i] = all[start:len(all):len(all)]
	}
	return words, true
}

// appendDouble writes all the digits that a number has, unlike tostring.
func appendDouble(dst []byte, n float64) []byte {
	if n != n {
		return append(dst, lua.FormatNumber(n)...)
	}
	return command.AppendScore(dst, n)
}

func (f frame) time() lua.Value {
	const microsPerSecond = 1_000_000
	if f.micros == 0 {
		f.micros = f.interpreter.moment(f.request.Now())
	}
	f.Work(2 * lua.ConversionSteps)
	return f.listOf([][]byte{strconv.AppendInt(nil, f.micros/microsPerSecond, 10), strconv.AppendInt(nil, f.micros%microsPerSecond, 10)})
}

const badReplyArguments = "ERR wrong number or type of arguments"

func errorReply(f frame) int {
	given, isText := f.At(1).(lua.String)
	if !isText || f.Top() != 1 {
		return f.result(f.errorTable(badReplyArguments))
	}
	f.Allocate(len(given))
	text := strings.TrimRight(strings.TrimPrefix(string(given), "-"), "\r\n")
	if !strings.Contains(text, " ") {
		text = "ERR " + text
	}
	return f.result(f.errorTable(text))
}

func statusReply(f frame) int {
	if !lua.Is[lua.String](f.At(1)) || f.Top() != 1 {
		return f.result(f.errorTable(badReplyArguments))
	}
	return f.result(f.tableWith("ok", f.At(1)))
}

func hashText(f frame) int {
	if f.Top() != 1 {
		f.Fail("wrong number of arguments")
	}
	text, _ := f.ToText(f.At(1))
	f.Allocate(len(text) + 4*len(Digest{}))
	digest := DigestOf([]byte(text))
	return f.resultText(string(digest[:]))
}

func setDialect(f frame) int {
	version := f.integer(1)
	if version != int(shard.RESP2) && version != int(shard.RESP3) {
		f.Fail("RESP version must be 2 or 3.")
	}
	f.dialect = shard.Dialect(version)
	return 0
}

func mayCall(f frame) int {
	name := f.text(1)
	allowed, known := f.request.MayCall([]byte(name[:min(len(name), command.MaxNameBytes+1)]))
	if !known {
		f.Fail("Invalid command passed to redis.acl_check_cmd()")
	}
	return f.result(lua.Bool(allowed))
}

func setReplication(f frame) int {
	if f.integer(1) != replicateAll {
		f.Fail("Cascade replicates every write, so set_repl takes only REPL_ALL")
	}
	return 0
}

// discardLine is redis.log. A server's log is its operator's, and must not hold users' data.
func discardLine(f frame) int {
	if f.Top() < 2 {
		f.Fail("redis.log() requires two arguments or more.")
	}
	return 0
}
