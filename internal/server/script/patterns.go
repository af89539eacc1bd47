package script

import (
	"strings"

	"github.com/cascade-kv/cascade/internal/server/script/lua"
)

// This file has Lua's patterns. They backtrack, so each attempt at a byte is charged.

const (
	maxCaptures = 32
	// freePatternDepth is how far a match may recurse before its stack is charged as memory.
	freePatternDepth, patternLevelBytes = 1000, 512

	noMatch = -1
	// The lengths of a capture that has none.
	openCapture, placeCapture = -1, -2
)

type capture struct{ start, length int }

// matcher tries one pattern on one text. Its methods take a place in the text and one in the pattern.
type matcher struct {
	frame
	text, pattern  string
	anchored       bool
	captures       []capture
	depth, charged int // Levels of recursion, and the most beyond freePatternDepth so far.
}

func (f frame) newMatcher(mayAnchor bool) *matcher {
	m := &matcher{frame: f, text: f.text(1)}
	m.pattern, _, _ = strings.Cut(f.text(2), "\x00") // Lua hands it to C.
	f.Scan(len(m.pattern))
	if mayAnchor {
		m.pattern, m.anchored = strings.CutPrefix(m.pattern, "^")
	}
	return m
}

// matchAt returns the end of the match that starts at a place, or noMatch.
func (m *matcher) matchAt(start int) int {
	m.captures, m.depth = m.captures[:0], 0
	return m.match(start, 0)
}

// search returns the first match from a place on.
func (m *matcher) search(from int) (start, end int) {
	for start = from; start <= len(m.text); start++ {
		if end = m.matchAt(start); end != noMatch || m.anchored {
			return start, end
		}
	}
	return 0, noMatch
}

func (m *matcher) match(at, p int) int {
	m.depth++
	if m.depth > freePatternDepth+m.charged {
		m.Allocate(patternLevelBytes)
		m.charged++
	}
	end := m.matchRest(at, p)
	m.depth--
	return end
}

func (m *matcher) matchRest(at, p int) int {
	for ; at != noMatch; m.Work(1) {
		rest := m.pattern[p:]
		switch {
		case rest == "":
			return at
		case strings.HasPrefix(rest, "()"):
			return m.open(at, p+2, placeCapture)
		case rest[0] == '(':
			return m.open(at, p+1, openCapture)
		case rest[0] == ')':
			return m.close(at, p+1)
		case rest == "$" && at == len(m.text):
			return at
		case rest == "$":
			return noMatch
		case strings.HasPrefix(rest, "%b"):
			at, p = m.balance(at, rest[2:]), p+4
		case strings.HasPrefix(rest, "%f"):
			at, p = m.frontier(at, p+2)
		case len(rest) > 1 && rest[0] == '%' && isDigit(rest[1]):
			at, p = m.again(at, int(rest[1])-'1'), p+2
		default:
			class := m.classAt(p)
			p += len(class)
			if p < len(m.pattern) && strings.IndexByte("?*+-", m.pattern[p]) >= 0 {
				return m.repeat(at, class, p)
			}
			if at++; !m.fits(at-1, class) {
				return noMatch
			}
		}
	}
	return noMatch
}

// repeat matches a class with the quantifier at p, and then the rest.
func (m *matcher) repeat(at int, class string, p int) int {
	quantifier, least, end := m.pattern[p], at, at
	if quantifier == '-' {
		for ; ; at++ {
			if end := m.match(at, p+1); end != noMatch || !m.fits(at, class) {
				return end
			}
		}
	}
	for (quantifier != '?' || end == at) && m.fits(end, class) {
		end++
	}
	if quantifier == '+' {
		least++
	}
	for ; end >= least; end-- {
		if whole := m.match(end, p+1); whole != noMatch {
			return whole
		}
		m.Work(1)
	}
	return noMatch
}

// classAt returns the part of the pattern that stands for one byte.
func (m *matcher) classAt(p int) string {
	rest := m.pattern[p:]
	switch {
	case rest == "%":
		m.Fail("malformed pattern (ends with '%%')")
	case rest[0] == '%':
		return rest[:2]
	case rest[0] != '[':
		return rest[:1]
	}
	first := 1
	if strings.HasPrefix(rest, "[^") {
		first++
	}
	for i := first; i < len(rest); i++ {
		if rest[i] == ']' && i > first {
			m.Scan(4 * i)
			return rest[:i+1]
		}
		if rest[i] == '%' {
			i++
		}
	}
	m.Scan(len(rest))
	m.Fail("malformed pattern (missing ']')")
	return ""
}

func (m *matcher) fits(at int, class string) bool {
	m.Work(1 + lua.Steps(len(class)/4))
	return at < len(m.text) && inClass(m.text[at], class)
}

func inClass(c byte, class string) bool {
	switch class[0] {
	case '.':
		return true
	case '%':
		return inNamedClass(c, class[1])
	case '[':
		set, negated := strings.CutPrefix(class[1:len(class)-1], "^")
		return inSet(c, set) != negated
	}
	return c == class[0]
}

func inSet(c byte, set string) (found bool) {
	for set != "" && !found {
		switch {
		case set[0] == '%' && len(set) > 1:
			found, set = inNamedClass(c, set[1]), set[2:]
		case len(set) > 2 && set[1] == '-':
			found, set = set[0] <= c && c <= set[2], set[3:]
		default:
			found, set = c == set[0], set[1:]
		}
	}
	return found
}

func isDigit(c byte) bool  { return c-'0' <= 9 }
func isLower(c byte) bool  { return c-'a' <= 'z'-'a' }
func isUpper(c byte) bool  { return c-'A' <= 'Z'-'A' }
func isLetter(c byte) bool { return isLower(c) || isUpper(c) }

var namedClasses = ['z' + 1]func(byte) bool{
	'a': isLetter, 'd': isDigit, 'l': isLower, 'u': isUpper,
	'c': func(c byte) bool { return c < ' ' || c == 0x7f },
	'p': func(c byte) bool { return '!' <= c && c <= '~' && !isLetter(c) && !isDigit(c) },
	's': func(c byte) bool { return strings.IndexByte(lua.Spaces, c) >= 0 },
	'w': func(c byte) bool { return isLetter(c) || isDigit(c) },
	'x': func(c byte) bool { return isDigit(c) || c|0x20-'a' <= 'f'-'a' },
	'z': func(c byte) bool { return c == 0 },
}

func inNamedClass(c, name byte) bool {
	if !isLetter(name) || namedClasses[name|0x20] == nil {
		return c == name
	}
	return namedClasses[name|0x20](c) == isLower(name)
}

func (m *matcher) open(at, p, length int) int {
	if len(m.captures) == maxCaptures {
		m.Fail("too many captures")
	}
	m.captures = append(m.captures, capture{at, length})
	end := m.match(at, p)
	if end == noMatch {
		m.captures = m.captures[:len(m.captures)-1]
	}
	return end
}

func (m *matcher) close(at, p int) int {
	for i := len(m.captures) - 1; i >= 0; i-- {
		if m.captures[i].length != openCapture {
			continue
		}
		m.captures[i].length = at - m.captures[i].start
		end := m.match(at, p)
		if end == noMatch {
			m.captures[i].length = openCapture
		}
		return end
	}
	return m.Fail("invalid pattern capture")
}

func (m *matcher) balance(at int, pair string) int {
	if len(pair) < 2 {
		m.Fail("unbalanced pattern")
	}
	if at == len(m.text) || m.text[at] != pair[0] {
		return noMatch
	}
	for i, open := at+1, 1; i < len(m.text); i++ {
		m.Work(1)
		switch m.text[i] {
		case pair[1]:
			if open--; open == 0 {
				return i + 1
			}
		case pair[0]:
			open++
		}
	}
	return noMatch
}

func (m *matcher) frontier(at, p int) (end, next int) {
	if !strings.HasPrefix(m.pattern[p:], "[") {
		m.Fail("missing '[' after '%%f' in pattern")
	}
	class := m.classAt(p)
	var before, after byte
	if at > 0 {
		before = m.text[at-1]
	}
	if at < len(m.text) {
		after = m.text[at]
	}
	if inClass(before, class) || !inClass(after, class) {
		return noMatch, 0
	}
	return at, p + len(class)
}

// again matches the text of an earlier capture.
func (m *matcher) again(at, n int) int {
	if n < 0 || n >= len(m.captures) || m.captures[n].length == openCapture {
		m.Fail("invalid capture index")
	}
	c := m.captures[n]
	m.Scan(max(c.length, 0))
	if c.length == placeCapture || !strings.HasPrefix(m.text[at:], m.text[c.start:][:c.length]) {
		return noMatch
	}
	return at + c.length
}

// captured returns a capture of a match. A pattern without any has the whole match as its first.
func (m *matcher) captured(n, start, end int) lua.Value {
	m.Work(2)
	switch {
	case n == 0 && len(m.captures) == 0:
		return lua.String(m.text[start:end])
	case n >= len(m.captures):
		m.Fail("invalid capture index")
	case m.captures[n].length == openCapture:
		m.Fail("unfinished capture")
	case m.captures[n].length == placeCapture:
		return lua.Number(m.captures[n].start + 1)
	}
	return lua.String(m.text[m.captures[n].start:][:m.captures[n].length])
}

// pushCaptures pushes all of them, and at least so many.
func (m *matcher) pushCaptures(least, start, end int) int {
	count := max(least, len(m.captures))
	for n := range count {
		m.Push(m.captured(n, start, end))
	}
	return count
}

func (m *matcher) startOfSearch() int {
	return min(max(fromStart(m.integerOr(3, 1), len(m.text))-1, 0), len(m.text))
}

func findText(f frame) int {
	m := f.newMatcher(!lua.IsTrue(f.At(4)))
	var start, end int
	if lua.IsTrue(f.At(4)) || !m.anchored && !strings.ContainsAny(m.pattern, "^$*+?.([%-") {
		m.pattern = f.text(2) // A plain search goes on past a zero byte.
		start, end = m.searchPlainly(m.startOfSearch())
	} else {
		start, end = m.search(m.startOfSearch())
	}
	if end == noMatch {
		return f.result(nil)
	}
	return f.resultCount(start+1) + f.resultCount(end) + m.pushCaptures(0, start, end)
}

// searchPlainly looks for the pattern's head, and charges for each try of the rest. For a long string, strings.Index can take quadratic time.
func (m *matcher) searchPlainly(from int) (start, end int) {
	const headBytes = 16
	head := m.pattern[:min(len(m.pattern), headBytes)]
	for start = from; start+len(m.pattern) <= len(m.text); start++ {
		skipped := strings.Index(m.text[start:], head)
		if skipped < 0 {
			m.Scan(len(m.text) - start)
			break
		}
		start += skipped
		m.Scan(skipped + len(m.pattern))
		if strings.HasPrefix(m.text[start:], m.pattern) {
			return start, start + len(m.pattern)
		}
	}
	return 0, noMatch
}

func matchText(f frame) int {
	m := f.newMatcher(true)
	start, end := m.search(m.startOfSearch())
	if end == noMatch {
		return f.result(nil)
	}
	return m.pushCaptures(1, start, end)
}

func matchEach(f frame) int {
	const matcherBytes = 192
	f.Allocate(lua.FunctionBytes + matcherBytes)
	m, from := f.newMatcher(false), 0
	return f.result(native(func(frame) int {
		start, end := m.search(from)
		if end == noMatch {
			return 0
		}
		from = max(end, start+1)
		return m.pushCaptures(1, start, end)
	}).function())
}

func replaceEach(f frame) int {
	m, replacement := f.newMatcher(true), f.At(3)
	if text, is := f.ToText(replacement); is {
		replacement = text
	} else if !lua.Is[*lua.Function](replacement) && !lua.Is[*lua.Table](replacement) {
		f.BadArgument(3, "string/function/table expected")
	}
	out, copied, count := buffer{frame: f}, 0, 0
	for from, most := 0, f.integerOr(4, len(m.text)+1); count < most && (count == 0 || !m.anchored); count++ {
		start, end := m.search(from)
		if end == noMatch {
			break
		}
		out.add(m.text[copied:start])
		m.replace(&out, replacement, start, end)
		copied, from = end, max(end, start+1)
	}
	out.add(m.text[copied:])
	return f.result(out.value()) + f.resultCount(count)
}

func (m *matcher) replace(out *buffer, replacement lua.Value, start, end int) {
	var value lua.Value
	switch r := replacement.(type) {
	case lua.String:
		m.expand(out, string(r), start, end)
		return
	case *lua.Table:
		value = m.Index(r, m.captured(0, start, end))
	default:
		m.Push(r)
		value = m.CallForOne(m.pushCaptures(1, start, end))
	}
	text, isText := m.ToText(value)
	switch {
	case isText:
		out.add(string(text))
	case !lua.IsTrue(value):
		out.add(m.text[start:end])
	default:
		m.Fail("invalid replacement value (a %s)", lua.TypeOf(value))
	}
}

// expand adds a replacement, in which %1 to %9 stand for captures, and %0 for the whole match.
func (m *matcher) expand(out *buffer, rest string, start, end int) {
	for {
		m.Work(1)
		plain, after, found := strings.Cut(rest, "%")
		out.add(plain)
		switch {
		case !found:
			return
		case after == "":
			out.addBytes(0) // Lua reads the end of its C string.
			return
		case after[0] == '0':
			out.add(m.text[start:end])
		case isDigit(after[0]):
			text, _ := m.ToText(m.captured(int(after[0]-'1'), start, end))
			out.add(string(text))
		default:
			out.addBytes(after[0])
		}
		rest = after[1:]
	}
}
