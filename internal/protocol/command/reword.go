package command

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"github.com/cascade-kv/cascade/internal/shard"
)

// arrayPops reply with an array, or with "no array".
var arrayPops = []string{"lmpop", "blmpop", "blpop", "brpop", "zmpop", "bzmpop", "bzpopmin", "bzpopmax"}

// Reword returns a writing command's reply, given the one that it has had in the other dialect.
func Reword(command shard.Command, first []byte) []byte {
	if len(first) == 0 || first[0] == '-' || first[0] == ':' || IsScript(command) {
		return first
	}
	words, furtherKeys, dialect, _ := command.Unpack(nil)
	name, counted := string(words[furtherKeys]), len(words) > furtherKeys+1
	o, texts := reply{Writer{Dialect: dialect}}, Texts(first)
	switch {
	case name == "zpopmin" || name == "zpopmax":
		o.scoredTexts(texts, counted && dialect == shard.RESP3)
	case IsNull(first) && (slices.Contains(arrayPops, name) || counted && (name == "lpop" || name == "rpop")):
		o.Null('*')
	case name == "bzpopmin" || name == "bzpopmax":
		o.Array(3)
		o.bulk(texts[0])
		o.bulk(texts[1])
		o.scoreText(texts[2])
	case name == "zmpop" || name == "bzmpop":
		o.Array(2)
		o.bulk(texts[0])
		o.scoredTexts(texts[1:], true)
	case name == "hgetex" || name == "hgetdel" || name == "bitfield":
		o.withOwnNulls(first)
	case name == "spop" && counted && dialect == shard.RESP3:
		o.Buf = append([]byte{'~'}, first[1:]...)
	case name == "spop" && counted:
		o.Buf = append([]byte{'*'}, first[1:]...)
	case IsNull(first):
		o.Null('$')
	case name == "zadd" || name == "zincrby":
		o.scoreText(texts[0])
	default:
		return first
	}
	return o.Buf
}

// Texts returns the strings and numbers of a reply, in order. A missing string is nil in RESP2, and left out in RESP3.
func Texts(reply []byte) (texts [][]byte) {
	for len(reply) > 0 {
		line, rest, _ := bytes.Cut(reply[1:], []byte("\r\n"))
		switch n, _ := strconv.Atoi(string(line)); {
		case strings.IndexByte("*~%_", reply[0]) >= 0:
			texts = slices.Grow(texts, min(max(n, 0), len(rest)))
		case reply[0] != '$':
			texts = append(texts, line)
		case n < 0 || n+2 > len(rest):
			texts = append(texts, nil)
		default:
			texts, rest = append(texts, rest[:n:n]), rest[n+2:]
		}
		reply = rest
	}
	return texts
}

// withOwnNulls writes a flat array of strings, numbers and nulls, which is given in either dialect.
func (o *reply) withOwnNulls(array []byte) {
	for len(array) > 0 {
		end := bytes.IndexByte(array, '\n') + 1
		n, _ := strconv.Atoi(string(array[1 : end-len("\r\n")]))
		if array[0] == '$' && n >= 0 {
			end += n + len("\r\n")
		}
		if array[0] == '_' || array[0] == '$' && n < 0 {
			o.Null('$')
		} else {
			o.Buf = append(o.Buf, array[:end]...)
		}
		array = array[end:]
	}
}

func (o *reply) scoreText(text []byte) {
	score, _ := strconv.ParseFloat(string(text), 64) // This package wrote it.
	o.score(score)
}

// scoredTexts takes names, each followed by its score.
func (o *reply) scoredTexts(texts [][]byte, nested bool) {
	if nested {
		o.Array(len(texts) / 2)
	} else {
		o.Array(len(texts))
	}
	for ; len(texts) > 0; texts = texts[2:] {
		if nested {
			o.Array(2)
		}
		o.bulk(texts[0])
		o.scoreText(texts[1])
	}
}
