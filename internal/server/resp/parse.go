package resp

import (
	"github.com/cascade-kv/cascade/internal/protocol/command"
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Bounds on one command. A command past the first three is skipped without
// being stored, and the connection goes on.
const (
	maxArgs         = 8 * shard.MaxBatchKeys // CS.BATCH spends up to seven words on a key.
	maxArgBytes     = shard.MaxValueBytes
	maxCommandBytes = shard.MaxBatchBytes + 32*maxArgs // A full batch and its framing.

	// maxChannelArgs lets a client that has reconnected name all its channels in one command, as stock clients do.
	maxChannelArgs = 1 << 17

	// Nobody sends more than this in earnest, so it is not worth skipping.
	maxSkippedArgs  = 1 << 20
	maxSkippedBytes = 512 << 20

	maxInlineBytes = 64 << 10
	maxHeaderBytes = 24 // "$", any int64, CRLF.
)

// args are a command's words. The first is its name.
type args [][]byte

// clone returns a copy that outlives the read buffer.
func (a args) clone() args {
	size := 0
	for _, word := range a {
		size += len(word)
	}
	copied, store := make(args, len(a)), make([]byte, size)
	for i, word := range a {
		n := copy(store, word)
		copied[i], store = store[:n:n], store[n:]
	}
	return copied
}

// parseStatus says what parser.next found.
type parseStatus uint8

const (
	needMore  parseStatus = iota // The bytes end inside a command.
	parsed                       // parser.args holds a command, or nothing for an empty one.
	inParts                      // parser.args holds the name of a command with many keys, and its keyList.
	oversized                    // parser.problem refuses a command, whose rest will be skipped.
	malformed                    // parser.problem says why the stream cannot go on.
)

// span locates an argument, counted from the start of its command, so that it
// stays true when the buffer moves.
type span struct{ start, end int }

// parser splits a byte stream into commands. It resumes where it stopped, so a
// command that trickles in is not scanned again and again.
type parser struct {
	args    args // Refer to the bytes last given to next.
	problem *wire.Refusal
	name    string // Of an oversized command, in lower case.

	spans     []span
	scanned   int  // Bytes of the current command that are understood.
	argsLeft  int  // Arguments whose header is still to come.
	parted    bool // The current command, or else the last, is inParts. Only its name has a span.
	skipping  bool // The current command was refused.
	skipBytes int  // What is left of the argument being skipped.
}

// next looks for a command at the start of buf. The caller drops the bytes used,
// whatever the status, and passes the rest again.
func (p *parser) next(buf []byte) (used int, status parseStatus) {
	switch {
	case p.skipping:
		return p.skip(buf)
	case len(buf) == 0:
		return 0, needMore
	case buf[0] != '*':
		p.parted = false
		return p.inline(buf)
	case p.scanned > 0:
		return p.arguments(buf)
	}
	count, size, status := p.header(buf, '*', maxSkippedArgs)
	if status != parsed {
		return 0, status
	}
	p.scanned, p.argsLeft, p.spans, p.parted = size, count, p.spans[:0], false
	return p.arguments(buf)
}

func (p *parser) arguments(buf []byte) (int, parseStatus) {
	for ; p.argsLeft > 0; p.argsLeft-- {
		if count := len(p.spans) + p.argsLeft; count > maxArgs && len(p.spans) > 0 && !p.parted && !p.takesMany(buf, count) { // The name comes first.
			return p.refuse(buf, wire.Refuse(wire.TooLarge, "a command has %d words; the limit is %d, and MGET, EXISTS and DEL may have %d keys", count, maxArgs, maxPartedKeys))
		}
		length, size, status := p.header(buf[p.scanned:], '$', maxSkippedBytes)
		if status != parsed {
			return 0, status
		}
		start := p.scanned + size
		end := start + length
		switch {
		case length > maxArgBytes:
			return p.refuse(buf, wire.Refuse(wire.TooLarge, "an argument has %d bytes; the limit is %d", length, maxArgBytes))
		case p.parted && length > shard.MaxKeyBytes:
			return p.refuse(buf, wire.Refuse(wire.TooLarge, "a key has %d bytes; the limit is %d", length, shard.MaxKeyBytes))
		case end > maxCommandBytes:
			return p.refuse(buf, wire.Refuse(wire.TooLarge, "a command may hold %d bytes of keys and values", shard.MaxBatchBytes))
		case end+2 > len(buf):
			return 0, needMore
		case buf[end] != '\r' || buf[end+1] != '\n':
			return 0, p.fail("an argument is longer than it declared")
		}
		p.scanned = end + 2
		if !p.parted {
			p.spans = append(p.spans, span{start, end})
			keys := p.argsLeft - 1
			p.parted = keys > shard.MaxBatchKeys && len(p.spans) == 1 && keys <= maxPartedKeys && runsInParts(buf[start:end])
		}
	}
	p.args = p.args[:0]
	for _, s := range p.spans {
		p.args = append(p.args, buf[s.start:s.end:s.end])
	}
	used := p.scanned
	p.scanned = 0
	if p.parted {
		p.args = append(p.args, buf[p.spans[0].end+2:used:used])
		return used, inParts
	}
	return used, parsed
}

// takesMany reports that the present command may have this many words, which is above maxArgs.
func (p *parser) takesMany(buf []byte, count int) bool {
	return len(p.spans) > 1 || count <= maxChannelArgs && namesChannels(keyword(buf[p.spans[0].start:p.spans[0].end]))
}

// header reads a line such as "$12\r\n", and returns its number and its size.
func (p *parser) header(buf []byte, kind byte, limit int) (number, size int, status parseStatus) {
	if len(buf) > 0 && buf[0] != kind {
		return 0, 0, p.fail("expected %q, got %q", kind, buf[0])
	}
	for i := 1; i < len(buf); i++ {
		switch b := buf[i]; {
		case '0' <= b && b <= '9' && i < maxHeaderBytes:
			if number = number*10 + int(b-'0'); number > limit {
				p.problem = wire.Refuse(wire.TooLarge, "Protocol error: the length after %q is above %d", kind, limit)
				return 0, 0, malformed
			}
		case b == '\r' && i+1 == len(buf):
			return 0, 0, needMore
		case b == '\r' && buf[i+1] == '\n' && i > 1:
			return number, i + 2, parsed
		default:
			return 0, 0, p.fail("invalid length after %q", kind)
		}
	}
	return 0, 0, needMore
}

func (p *parser) fail(format string, values ...any) parseStatus {
	p.problem = wire.Refuse(wire.Invalid, "Protocol error: "+format, values...)
	return malformed
}

// refuse gives up the current command. The error goes out at once, before the
// declared bytes have come.
func (p *parser) refuse(buf []byte, problem *wire.Refusal) (int, parseStatus) {
	if p.name = ""; len(p.spans) > 0 {
		p.name = keyword(buf[p.spans[0].start:p.spans[0].end])
	}
	used := p.scanned
	p.problem, p.skipping, p.scanned = problem, true, 0
	return used, oversized
}

func (p *parser) skip(buf []byte) (used int, status parseStatus) {
	for {
		n := min(p.skipBytes, len(buf)-used)
		used, p.skipBytes = used+n, p.skipBytes-n
		if p.skipBytes > 0 {
			return used, needMore
		}
		if p.argsLeft == 0 {
			p.skipping, p.args = false, p.args[:0]
			return used, parsed
		}
		length, size, status := p.header(buf[used:], '$', maxSkippedBytes)
		if status != parsed {
			return used, status
		}
		used, p.skipBytes, p.argsLeft = used+size, length+2, p.argsLeft-1
	}
}

func parseInt(word []byte) (int64, bool) { return command.ParseInteger(word) }

func is(word []byte, keyword string) bool { return command.Is(word, keyword) }

const maxQuotedBytes = command.MaxQuotedBytes

// keyword returns the start of word in lower case.
func keyword(word []byte) string {
	var store [maxQuotedBytes]byte
	return string(command.AppendLower(store[:0], word[:min(len(word), len(store))]))
}
