package command

import (
	"bytes"
	"strconv"

	"github.com/cascade-kv/cascade/internal/shard"
)

// Reword returns a writing command's reply, given the one that it has had in the other dialect.
func Reword(command shard.Command, first []byte) []byte {
	if len(first) == 0 || first[0] == '-' || first[0] == ':' {
		return first
	}
	words, furtherKeys, dialect, _ := command.Unpack(nil)
	name, counted := string(words[furtherKeys]), len(words) > furtherKeys+1
	o, texts := reply{Writer{Dialect: dialect}}, textsIn(first)
	switch {
	case name == "zpopmin" || name == "zpopmax":
		o.scoredTexts(texts, counted && dialect == shard.RESP3)
	case name == "zmpop" && len(texts) == 0:
		o.Null('*')
	case name == "zmpop":
		o.Array(2)
		o.bulk(texts[0])
		o.scoredTexts(texts[1:], true)
	case name == "spop" && counted && dialect == shard.RESP3:
		o.Buf = append([]byte{'~'}, first[1:]...)
	case name == "spop" && counted:
		o.Buf = append([]byte{'*'}, first[1:]...)
	case len(texts) == 0 && first[0] != '+':
		o.Null('$')
	case name == "zadd" || name == "zincrby":
		o.scoreText(texts[0])
	default:
		return first
	}
	return o.Buf
}

// textsIn returns the strings and scores of a reply, in order.
func textsIn(rest []byte) (texts [][]byte) {
	for len(rest) > 0 {
		var line []byte
		line, rest, _ = bytes.Cut(rest, []byte("\r\n"))
		if n, _ := strconv.Atoi(string(line[1:])); line[0] == '$' && n >= 0 {
			texts, rest = append(texts, rest[:n]), rest[n+len("\r\n"):]
		} else if line[0] == ',' {
			texts = append(texts, line[1:])
		}
	}
	return texts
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
