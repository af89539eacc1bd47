package resp

import (
	"bytes"
	"encoding/hex"
	"strings"

	"github.com/cascade-kv/cascade/internal/wire"
)

const blanks = " \t\r\n"

// inline parses a command typed as one line of words.
//
// A web page can make a browser send text of its choosing to a loopback port,
// after a preamble that it cannot choose. So a preamble must end the
// connection: that of HTTP is a request line, and those of TLS and STUN start
// with a control byte.
func (p *parser) inline(buf []byte) (int, parseStatus) {
	if buf[0] < ' ' && !isBlank(buf[0]) {
		return 0, p.fail("this port speaks the Redis protocol, and a command cannot start with %q", buf[0])
	}
	window := buf[:min(len(buf), maxInlineBytes)]
	end := bytes.IndexByte(window[p.scanned:], '\n')
	if end < 0 {
		if p.scanned = len(window); p.scanned == maxInlineBytes {
			p.problem = wire.Refuse(wire.TooLarge, "Protocol error: an inline command may have %d bytes", maxInlineBytes)
			return 0, malformed
		}
		return 0, needMore
	}
	line := buf[:p.scanned+end]
	p.scanned, p.args = 0, p.args[:0]
	if isHTTP(line) {
		return 0, p.fail("this port speaks the Redis protocol, not HTTP")
	}
	if bytes.ContainsAny(line, `"'`) { // A look ahead may parse the same input twice.
		line = bytes.Clone(line)
	}
	for rest := bytes.TrimLeft(line, blanks); len(rest) > 0; rest = bytes.TrimLeft(rest, blanks) {
		var word []byte
		var ok bool
		if word, rest, ok = cutWord(rest); !ok {
			return 0, p.fail("unbalanced quotes in request")
		}
		p.args = append(p.args, word)
	}
	return len(line) + 1, parsed
}

func isBlank(b byte) bool { return strings.IndexByte(blanks, b) >= 0 }

func isHTTP(line []byte) bool {
	method, rest, _ := bytes.Cut(bytes.Trim(line, blanks), []byte{' '})
	target, version, _ := bytes.Cut(rest, []byte{' '})
	return is(method, "post") || is(method[:min(len(method), len("host:"))], "host:") ||
		bytes.HasPrefix(version, []byte("HTTP/")) && isRequestTarget(method, target)
}

// isRequestTarget tells what HTTP asks for from a key. A browser's always starts with a slash, unless it speaks to a proxy.
func isRequestTarget(method, word []byte) bool {
	return bytes.HasPrefix(word, []byte("/")) || is(word, "*") || bytes.Contains(word, []byte("://")) || is(method, "connect")
}

// cutWord takes the first word from line, and undoes its quoting in place.
func cutWord(line []byte) (word, rest []byte, ok bool) {
	word = line[:0]
	var quote byte
	for i := 0; i < len(line); i++ {
		switch b := line[i]; {
		case quote == 0 && isBlank(b):
			return word, line[i:], true
		case quote == 0 && (b == '"' || b == '\''):
			quote = b
		case quote != 0 && b == quote:
			return word, line[i+1:], i+1 == len(line) || isBlank(line[i+1])
		case b == '\\' && i+1 < len(line) && (quote == '"' || quote == '\'' && line[i+1] == quote):
			meant, size := unescape(line[i+1:])
			word, i = append(word, meant), i+size
		default:
			word = append(word, b)
		}
	}
	return word, nil, quote == 0
}

// unescape decodes what follows a backslash.
func unescape(text []byte) (meant byte, size int) {
	var decoded [1]byte
	if text[0] == 'x' && len(text) >= 3 {
		if _, err := hex.Decode(decoded[:], text[1:3]); err == nil {
			return decoded[0], 3
		}
	}
	if i := strings.IndexByte("nrtba", text[0]); i >= 0 {
		return "\n\r\t\b\a"[i], 1
	}
	return text[0], 1
}
