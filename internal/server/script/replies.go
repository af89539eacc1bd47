package script

import (
	"math"
	"strconv"
	"strings"

	"github.com/cascade-kv/cascade/internal/server/script/lua"
	"github.com/cascade-kv/cascade/internal/shard"
)

// readReply takes a reply of the engine, which is well-formed.
func (f frame) readReply(reply string) (_ lua.Value, rest string) {
	line, rest, _ := strings.Cut(reply[1:], "\r\n")
	f.Work(2)
	switch kind := reply[0]; kind {
	case '+':
		return f.tableWith("ok", lua.String(line)), rest
	case '-':
		return f.errorTable(line), rest
	case '_':
		return nil, rest
	case ',':
		n, _ := lua.ParseNumber(line)
		return f.tableWith("double", lua.Number(n)), rest
	default:
		n, _ := strconv.ParseInt(line, 10, 64)
		switch {
		case kind == ':':
			return lua.NumberOf(float64(n)), rest
		case n < 0:
			return lua.Bool(false), rest
		case kind == '$':
			return lua.String(rest[:n]), rest[int(n)+len("\r\n"):]
		}
		return f.readElements(kind, int(n), rest)
	}
}

func (f frame) readElements(kind byte, count int, rest string) (lua.Value, string) {
	if kind == '*' {
		list := f.NewTable(count, 0)
		for i := range count {
			var item lua.Value
			item, rest = f.readReply(rest)
			f.SetItem(list, i+1, item)
		}
		return list, rest
	}
	table, name := f.NewTable(0, 0), lua.String("set")
	for range count {
		var key lua.Value
		key, rest = f.readReply(rest)
		value := lua.Value(lua.Bool(true))
		if kind == '%' {
			value, rest = f.readReply(rest)
		}
		f.RawSet(table, key, value)
	}
	if kind == '%' {
		name = "map"
	}
	return f.tableWith(name, table), rest
}

// maxReplyDepth ends a table that holds itself.
const maxReplyDepth = 200

// writeReply words what a script has returned.
func (f frame) writeReply(value lua.Value, depth int) {
	const framingBytes = 16
	f.Allocate(framingBytes)
	out := f.request.Reply
	switch v := value.(type) {
	case lua.String:
		f.Allocate(2 * len(v))
		out.Text(string(v))
	case lua.Number:
		out.Integer(lua.Truncate(float64(v)))
	case lua.Bool:
		f.writeBoolean(bool(v))
	case *lua.Table:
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

func (f frame) writeList(list *lua.Table, depth int) {
	count := 0
	for list.Item(count+1) != nil {
		count++
	}
	f.request.Reply.Array(count)
	for i := range count {
		f.writeReply(list.Item(i+1), depth)
	}
}

// fieldOf returns a table's field, if it has the wanted type.
func fieldOf[T lua.Value](table *lua.Table, name string) (T, bool) {
	value, is := table.Field(name).(T)
	return value, is
}

// writeSpecial words a table that stands for another kind of reply, and reports whether it is one.
func (f frame) writeSpecial(table *lua.Table, depth int) bool {
	out := f.request.Reply
	if text, is := fieldOf[lua.String](table, "err"); is {
		out.Failure(f.oneLine(text))
	} else if text, is := fieldOf[lua.String](table, "ok"); is {
		out.Status(f.oneLine(text))
	} else if n, is := fieldOf[lua.Number](table, "double"); is {
		f.writeDouble(float64(n))
	} else if digits, is := fieldOf[lua.String](table, "big_number"); is {
		f.writeLine('(', f.oneLine(digits))
	} else if verbatim, is := fieldOf[*lua.Table](table, "verbatim_string"); is {
		return f.writeVerbatim(verbatim)
	} else if pairs, is := fieldOf[*lua.Table](table, "map"); is {
		out.Map(f.countFields(pairs))
		for key, value := range f.All(pairs) {
			f.writeReply(key, depth)
			f.writeReply(value, depth)
		}
	} else if members, is := fieldOf[*lua.Table](table, "set"); is {
		f.writeSet(members, depth)
	} else {
		return false
	}
	return true
}

var lineEnds = strings.NewReplacer("\r", " ", "\n", " ")

func (f frame) oneLine(text lua.String) string {
	f.Allocate(4 * len(text))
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

// writeDouble gives NaN no sign, as RESP3 has it.
func (f frame) writeDouble(n float64) {
	if math.IsNaN(n) {
		n = math.NaN()
	}
	f.writeLine(',', string(appendDouble(nil, n)))
}

func (f frame) writeVerbatim(table *lua.Table) bool {
	format, hasFormat := fieldOf[lua.String](table, "format")
	text, hasText := fieldOf[lua.String](table, "string")
	if !hasFormat || !hasText {
		return false
	}
	out := f.request.Reply
	start := len(out.Buf)
	f.Allocate(3 * len(text))
	if out.Dialect == shard.RESP2 {
		out.Text(string(text))
		return true
	}
	const formatBytes = 3
	out.Text((string(format[:min(len(format), formatBytes)]) + "   ")[:formatBytes] + ":" + string(text))
	out.Buf[start] = '='
	return true
}

func (f frame) writeSet(members *lua.Table, depth int) {
	out, kind := f.request.Reply, byte('*')
	if out.Dialect == shard.RESP3 {
		kind = '~'
	}
	out.Header(kind, int64(f.countFields(members)))
	for member := range f.All(members) {
		f.writeReply(member, depth)
	}
}

func (f frame) countFields(table *lua.Table) (count int) {
	for range f.All(table) {
		count++
	}
	return count
}
