package script

import (
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"

	"github.com/cascade-kv/cascade/internal/shard"
)

// readReply takes a reply of the engine, which is well-formed.
func (f frame) readReply(reply string) (_ lua.LValue, rest string) {
	line, rest, _ := strings.Cut(reply[1:], "\r\n")
	f.work(2)
	switch kind := reply[0]; kind {
	case '+':
		return f.tableWith("ok", lua.LString(line)), rest
	case '-':
		return f.errorTable(line), rest
	case '_':
		return lua.LNil, rest
	case ',':
		n, _ := parseNumber(line)
		return f.tableWith("double", lua.LNumber(n)), rest
	default:
		n, _ := strconv.ParseInt(line, 10, 64)
		switch {
		case kind == ':':
			return numberOf(float64(n)), rest
		case n < 0:
			return lua.LFalse, rest
		case kind == '$':
			return lua.LString(rest[:n]), rest[int(n)+len("\r\n"):]
		}
		return f.readElements(kind, int(n), rest)
	}
}

func (f frame) readElements(kind byte, count int, rest string) (lua.LValue, string) {
	if kind == '*' {
		list := f.newTable(count)
		for range count {
			var item lua.LValue
			item, rest = f.readReply(rest)
			insidesOf(list).array = append(insidesOf(list).array, item)
		}
		return list, rest
	}
	table, name := f.newTable(0), "set"
	for range count {
		var key lua.LValue
		key, rest = f.readReply(rest)
		value := lua.LValue(lua.LTrue)
		if kind == '%' {
			value, rest = f.readReply(rest)
		}
		f.set(table, key, value)
	}
	if kind == '%' {
		name = "map"
	}
	return f.tableWith(name, table), rest
}

// maxReplyDepth ends a table that holds itself.
const maxReplyDepth = 200

// writeReply words what a script has returned.
func (f frame) writeReply(value lua.LValue, depth int) {
	const framingBytes = 16
	f.allocate(framingBytes)
	out := f.request.Reply
	switch v := value.(type) {
	case lua.LString:
		f.allocate(2 * len(v))
		out.Text(string(v))
	case lua.LNumber:
		out.Integer(truncate(float64(v)))
	case lua.LBool:
		f.writeBoolean(bool(v))
	case *lua.LTable:
		if depth == maxReplyDepth {
			out.Failure("ERR reached lua stack limit")
		} else if !f.writeSpecial(v, depth+1) {
			f.writeList(v, depth+1)
		}
	default:
		out.Null('$')
	}
}

func (f frame) writeBoolean(is bool) {
	out := f.request.Reply
	switch {
	case f.dialect == shard.RESP3 && out.Dialect == shard.RESP3 && is:
		out.Ready([]byte("#t\r\n"))
	case f.dialect == shard.RESP3 && out.Dialect == shard.RESP3:
		out.Ready([]byte("#f\r\n"))
	case is:
		out.Integer(1)
	case f.dialect == shard.RESP3:
		out.Integer(0)
	default:
		out.Null('$')
	}
}

func (f frame) writeList(list *lua.LTable, depth int) {
	items := insidesOf(list).array
	for i, item := range items {
		if item == lua.LNil {
			items = items[:i]
			break
		}
	}
	f.request.Reply.Array(len(items))
	for _, item := range items {
		f.writeReply(item, depth)
	}
}

// fieldOf returns a table's field, if it has the wanted type.
func fieldOf[T lua.LValue](table *lua.LTable, name string) (T, bool) {
	value, is := table.RawGetString(name).(T)
	return value, is
}

// writeSpecial words a table that stands for another kind of reply, and reports whether it is one.
func (f frame) writeSpecial(table *lua.LTable, depth int) bool {
	if len(insidesOf(table).strdict) == 0 {
		return false
	}
	out := f.request.Reply
	if text, is := fieldOf[lua.LString](table, "err"); is {
		out.Failure(f.oneLine(text))
	} else if text, is := fieldOf[lua.LString](table, "ok"); is {
		out.Status(f.oneLine(text))
	} else if n, is := fieldOf[lua.LNumber](table, "double"); is {
		f.writeLine(',', string(appendDouble(nil, float64(n))))
	} else if digits, is := fieldOf[lua.LString](table, "big_number"); is {
		f.writeLine('(', f.oneLine(digits))
	} else if verbatim, is := fieldOf[*lua.LTable](table, "verbatim_string"); is {
		return f.writeVerbatim(verbatim)
	} else if pairs, is := fieldOf[*lua.LTable](table, "map"); is {
		out.Map(f.countFields(pairs))
		for key, value := range f.fields(pairs) {
			f.writeReply(key, depth)
			f.writeReply(value, depth)
		}
	} else if members, is := fieldOf[*lua.LTable](table, "set"); is {
		f.writeSet(members, depth)
	} else {
		return false
	}
	return true
}

var lineEnds = strings.NewReplacer("\r", " ", "\n", " ")

func (f frame) oneLine(text lua.LString) string {
	f.allocate(4 * len(text))
	return lineEnds.Replace(string(text))
}

// writeLine writes a kind of reply that RESP2 spells as a string.
func (f frame) writeLine(kind byte, text string) {
	if out := f.request.Reply; out.Dialect == shard.RESP3 {
		out.Ready([]byte(string(kind) + text + "\r\n"))
	} else {
		out.Text(text)
	}
}

func (f frame) writeVerbatim(table *lua.LTable) bool {
	format, hasFormat := fieldOf[lua.LString](table, "format")
	text, hasText := fieldOf[lua.LString](table, "string")
	if !hasFormat || !hasText {
		return false
	}
	out := f.request.Reply
	start := len(out.Buf)
	f.allocate(3 * len(text))
	if out.Dialect == shard.RESP2 {
		out.Text(string(text))
		return true
	}
	const formatBytes = 3
	out.Text((string(format[:min(len(format), formatBytes)]) + "   ")[:formatBytes] + ":" + string(text))
	out.Buf[start] = '='
	return true
}

func (f frame) writeSet(members *lua.LTable, depth int) {
	out, kind := f.request.Reply, byte('*')
	if out.Dialect == shard.RESP3 {
		kind = '~'
	}
	out.Header(kind, int64(f.countFields(members)))
	for member := range f.fields(members) {
		f.writeReply(member, depth)
	}
}

func (f frame) countFields(table *lua.LTable) (count int) {
	for range f.fields(table) {
		count++
	}
	return count
}
