package script

import (
	"crypto/sha1" //nolint:gosec // Redis names scripts by it.
	"encoding/hex"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"

	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
)

var redisLibrary = natives{
	"call":               callOrThrow,
	"pcall":              func(f frame) int { return f.result(f.callCommand(true)) },
	"error_reply":        errorReply,
	"status_reply":       statusReply,
	"sha1hex":            hashText,
	"setresp":            setDialect,
	"acl_check_cmd":      mayCall,
	"set_repl":           setReplication,
	"replicate_commands": func(f frame) int { return f.result(lua.LTrue) }, // Only effects are ever logged.
	"log":                discardLine,
}

const replicateAll = 3

var redisConstants = map[string]lua.LValue{
	"LOG_DEBUG": lua.LNumber(0), "LOG_VERBOSE": lua.LNumber(1), "LOG_NOTICE": lua.LNumber(2), "LOG_WARNING": lua.LNumber(3),
	"REPL_NONE": lua.LNumber(0), "REPL_AOF": lua.LNumber(1), "REPL_SLAVE": lua.LNumber(2), "REPL_REPLICA": lua.LNumber(2),
	"REPL_ALL":      lua.LNumber(replicateAll),
	"REDIS_VERSION": lua.LString("7.2.0"), "REDIS_VERSION_NUM": lua.LNumber(0x070200),
}

// Digest is the name of a script: its SHA-1, in lower-case hexadecimal.
type Digest [2 * sha1.Size]byte

// DigestOf returns that of a source.
func DigestOf(source []byte) (d Digest) {
	sum := sha1.Sum(source) //nolint:gosec // Redis names scripts by it.
	hex.Encode(d[:], sum[:])
	return d
}

func callOrThrow(f frame) int { return f.result(f.throwIfError(f.callCommand(true))) }

// runOrThrow spares the conversion of a reply that nobody uses. That of OK takes longer than most commands.
func runOrThrow(f frame) int {
	f.throwIfError(f.callCommand(false))
	return 0
}

func (f frame) throwIfError(reply lua.LValue) lua.LValue {
	if table, is := reply.(*lua.LTable); is && table.RawGetString("err") != lua.LNil {
		f.Error(reply, 0)
	}
	return reply
}

func (f frame) errorTable(text string) lua.LValue { return f.tableWith("err", lua.LString(text)) }

// callCommand runs the command in the frame's arguments, and returns its error, or its reply if that is wanted.
func (f frame) callCommand(wanted bool) lua.LValue {
	if f.GetTop() == 0 {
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
		f.stop()
	}
	f.allocate(len(reply))
	if !wanted && reply[0] != '-' {
		return lua.LNil
	}
	value, _ := f.readReply(string(stringOf(reply)))
	return value
}

// words copies the arguments, since effects may refer to them.
func (f frame) words() (_ [][]byte, ok bool) {
	const sliceBytes, numberBytes = 24, 32
	words, size := make([][]byte, f.GetTop()), 0
	for i := range words {
		if text, is := f.Get(i + 1).(lua.LString); is {
			size += len(text)
		} else {
			size += numberBytes
		}
	}
	f.allocate(size + sliceBytes*len(words))
	all := make([]byte, 0, size)
	for i := range words {
		start := len(all)
		switch argument := f.Get(i + 1).(type) {
		case lua.LString:
			all = append(all, argument...)
		case lua.LNumber:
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
		return append(dst, formatNumber(n)...)
	}
	return command.AppendScore(dst, n)
}

func (f frame) time() lua.LValue {
	const microsPerSecond = 1_000_000
	if f.micros == 0 {
		f.micros = f.interpreter.moment(f.request.Now())
	}
	f.work(2 * conversionSteps)
	return f.listOf([][]byte{strconv.AppendInt(nil, f.micros/microsPerSecond, 10), strconv.AppendInt(nil, f.micros%microsPerSecond, 10)})
}

const badReplyArguments = "ERR wrong number or type of arguments"

func errorReply(f frame) int {
	given, isText := f.Get(1).(lua.LString)
	if !isText || f.GetTop() != 1 {
		return f.result(f.errorTable(badReplyArguments))
	}
	f.allocate(len(given))
	text := strings.TrimRight(strings.TrimPrefix(string(given), "-"), "\r\n")
	if !strings.Contains(text, " ") {
		text = "ERR " + text
	}
	return f.result(f.errorTable(text))
}

func statusReply(f frame) int {
	if f.Get(1).Type() != lua.LTString || f.GetTop() != 1 {
		return f.result(f.errorTable(badReplyArguments))
	}
	return f.result(f.tableWith("ok", f.Get(1)))
}

func hashText(f frame) int {
	if f.GetTop() != 1 {
		f.fail("wrong number of arguments")
	}
	text, _ := f.toText(f.Get(1))
	f.allocate(len(text) + 4*len(Digest{}))
	digest := DigestOf([]byte(text))
	return f.resultText(string(digest[:]))
}

func setDialect(f frame) int {
	version := f.integer(1)
	if version != int(shard.RESP2) && version != int(shard.RESP3) {
		f.fail("RESP version must be 2 or 3.")
	}
	f.dialect = shard.Dialect(version)
	return 0
}

func mayCall(f frame) int {
	name := f.text(1)
	allowed, known := f.request.MayCall([]byte(name[:min(len(name), command.MaxNameBytes+1)]))
	if !known {
		f.fail("Invalid command passed to redis.acl_check_cmd()")
	}
	return f.result(lua.LBool(allowed))
}

func setReplication(f frame) int {
	if f.integer(1) != replicateAll {
		f.fail("Cascade replicates every write, so set_repl takes only REPL_ALL")
	}
	return 0
}

// discardLine is redis.log. A server's log is its operator's, and must not hold users' data.
func discardLine(f frame) int {
	if f.GetTop() < 2 {
		f.fail("redis.log() requires two arguments or more.")
	}
	return 0
}
