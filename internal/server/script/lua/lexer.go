package lua

import (
	"fmt"
	"strings"
)

// tokenKind is the text of a keyword or a symbol, or else one of these.
type tokenKind string

const (
	nameToken   tokenKind = "<name>"
	numberToken tokenKind = "<number>"
	stringToken tokenKind = "<string>"
	endToken    tokenKind = "<eof>"
)

type token struct {
	kind  tokenKind
	text  string // As errors show it.
	value Value  // Of a number or a string.
}

// CompileError is why a source does not compile.
type CompileError string

func (e CompileError) Error() string { return string(e) }

// lexer cuts a source into tokens. It and the parser panic with a CompileError, which Compile recovers.
type lexer struct {
	chunk string
	rest  string
	line  line
}

func (l *lexer) refuse(problem string) {
	panic(CompileError(fmt.Sprintf("%s:%d: %s", l.chunk, l.line, problem)))
}

func (l *lexer) refuseNear(problem, text string) {
	text, _, _ = strings.Cut(text, "\x00")
	l.refuse(problem + " near '" + text + "'")
}

func isDigit(c byte) bool   { return c-'0' <= 9 }
func isWordy(c byte) bool   { return c|0x20-'a' <= 'z'-'a' || c == '_' || isDigit(c) }
func isLineEnd(c byte) bool { return c == '\n' || c == '\r' }

// peek returns a byte of the rest, or zero beyond its end.
func (l *lexer) peek(i int) byte {
	if i < len(l.rest) {
		return l.rest[i]
	}
	return 0
}

func (l *lexer) take(bytes int) (text string) {
	text, l.rest = l.rest[:bytes], l.rest[bytes:]
	return text
}

// takeLineEnd takes \n, \r, or both in either order.
func (l *lexer) takeLineEnd() {
	if first := l.take(1)[0]; isLineEnd(l.peek(0)) && l.peek(0) != first {
		l.take(1)
	}
	l.line++
}

func (l *lexer) scan() token {
	l.skipSpace()
	switch c := l.peek(0); {
	case l.rest == "":
		return token{kind: endToken, text: string(endToken)}
	case isDigit(c) || c == '.' && isDigit(l.peek(1)):
		return l.scanNumber()
	case isWordy(c):
		return l.scanWord()
	case c == '"' || c == '\'':
		return l.scanQuoted()
	case c == '[' && (l.peek(1) == '[' || l.peek(1) == '='):
		return l.scanLongString()
	case c < ' ' || c == 0x7f:
		return token{kind: tokenKind(l.take(1)), text: fmt.Sprintf("char(%d)", c)}
	}
	size := 1
	switch l.rest[:min(2, len(l.rest))] {
	case "==", "~=", "<=", ">=", "..":
		size = 2
	}
	if strings.HasPrefix(l.rest, "...") {
		size = 3
	}
	symbol := l.take(size)
	return token{kind: tokenKind(symbol), text: symbol}
}

// skipSpace skips comments too.
func (l *lexer) skipSpace() {
	for {
		switch c := l.peek(0); {
		case isLineEnd(c):
			l.takeLineEnd()
		case c == ' ' || c == '\t' || c == '\v' || c == '\f':
			l.take(1)
		case c == '-' && l.peek(1) == '-':
			l.take(2)
			l.skipComment()
		default:
			return
		}
	}
}

func (l *lexer) skipComment() {
	if level, opens := l.longBracket(); opens {
		l.takeLong(level, "comment")
	} else if end := strings.IndexAny(l.rest, "\r\n"); end >= 0 {
		l.take(end)
	} else {
		l.rest = ""
	}
}

// endOfWord returns the first place, from some on, that has no letter, digit or underscore.
func (l *lexer) endOfWord(from int) int {
	for isWordy(l.peek(from)) {
		from++
	}
	return from
}

func (l *lexer) scanWord() token {
	word := l.take(l.endOfWord(0))
	switch word {
	case "and", "break", "do", "else", "elseif", "end", "false", "for", "function", "if", "in",
		"local", "nil", "not", "or", "repeat", "return", "then", "true", "until", "while":
		return token{kind: tokenKind(word), text: word}
	}
	return token{kind: nameToken, text: word}
}

func (l *lexer) scanNumber() token {
	end := 0
	for isDigit(l.peek(end)) || l.peek(end) == '.' {
		end++
	}
	if l.peek(end)|0x20 == 'e' && (l.peek(end+1) == '+' || l.peek(end+1) == '-') {
		end += 2
	}
	text := l.take(l.endOfWord(end))
	n, ok := ParseNumber(text)
	if !ok {
		l.refuseNear("malformed number", text)
	}
	return token{numberToken, text, NumberOf(n)}
}

// longBracket returns how many = follow a [ at the start of the rest, and whether another [ follows them.
func (l *lexer) longBracket() (level int, opens bool) {
	if l.peek(0) != '[' {
		return 0, false
	}
	for l.peek(1+level) == '=' {
		level++
	}
	return level, l.peek(1+level) == '['
}

func (l *lexer) scanLongString() token {
	level, opens := l.longBracket()
	if !opens {
		l.refuseNear("invalid long string delimiter", l.rest[:1+level])
	}
	signs := l.rest[1 : 1+level]
	return stringBetween("["+signs+"[", l.takeLong(level, "string"), "]"+signs+"]")
}

func stringBetween(opening, value, closing string) token {
	text := opening + value + closing
	return token{stringToken, text, String(text[len(opening):][:len(value)])}
}

// takeLong takes long brackets, and returns what is between them.
func (l *lexer) takeLong(level int, what string) string {
	closing := "]" + l.take(level + 2)[1:level+1] + "]"
	if isLineEnd(l.peek(0)) {
		l.takeLineEnd()
	}
	var text strings.Builder
	for !strings.HasPrefix(l.rest, closing) {
		switch {
		case l.rest == "":
			l.refuseNear("unfinished long "+what, string(endToken))
		case isLineEnd(l.rest[0]):
			l.takeLineEnd()
			text.WriteByte('\n')
		default:
			text.WriteString(l.take(1))
		}
	}
	l.take(len(closing))
	return text.String()
}

func (l *lexer) scanQuoted() token {
	quote := l.take(1)
	var text strings.Builder
	for {
		end := strings.IndexAny(l.rest, quote+"\\\r\n")
		if end < 0 {
			l.refuseNear("unfinished string", string(endToken))
		}
		text.WriteString(l.take(end))
		switch l.take(1) {
		case quote:
			return stringBetween(quote, text.String(), quote)
		case `\`:
			text.WriteByte(l.takeEscape(quote, &text))
		default:
			l.refuseNear("unfinished string", quote+text.String())
		}
	}
}

// takeEscape takes what follows a backslash. The quote and the text so far are for errors.
func (l *lexer) takeEscape(quote string, text *strings.Builder) byte {
	const letters, meanings, mostDigits = "abfnrtv", "\a\b\f\n\r\t\v", 3
	switch c := l.peek(0); {
	case l.rest == "":
		l.refuseNear("unfinished string", string(endToken))
	case isLineEnd(c):
		l.takeLineEnd()
		return '\n'
	case strings.IndexByte(letters, c) >= 0:
		return meanings[strings.Index(letters, l.take(1))]
	case !isDigit(c):
		return l.take(1)[0]
	}
	code := 0
	for i := 0; i < mostDigits && isDigit(l.peek(0)); i++ {
		code = 10*code + int(l.take(1)[0]-'0')
	}
	if code > 0xff {
		l.refuseNear("escape sequence too large", quote+text.String())
	}
	return byte(code)
}
