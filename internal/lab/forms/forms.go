// Package forms has the arguments of each command on keys, for the tests that run every command. Those fail for one that has no form.
package forms

import (
	"slices"
	"strconv"
	"strings"
)

// A word in capitals stands for one that the test chooses. The words between brackets are repeated.
var forms = map[string]string{
	"hlen hgetall hkeys hvals scard smembers zcard":        "KEY",
	"hget hexists hstrlen sismember zscore zrank zrevrank": "KEY NAME",
	"hdel hmget sadd srem smismember zrem zmscore":         "KEY [ NAME ]",
	"sinter sunion sdiff":                                  "[ KEY ]",
	"sinterstore sunionstore sdiffstore":                   "TARGET [ KEY ]",
	"sintercard zintercard zdiff":                          "REPEATS [ KEY ]",
	"zinter zunion":                                        "REPEATS [ KEY ] weights [ SCORE ] withscores",
	"zinterstore zunionstore":                              "TARGET REPEATS [ KEY ] weights [ SCORE ]",
	"zdiffstore":                                           "TARGET REPEATS [ KEY ]",
	"hscan sscan zscan":                                    "KEY 0 match PATTERN count COUNT",
	"spop srandmember zpopmin zpopmax":                     "KEY COUNT",
	"hrandfield":                                           "KEY COUNT withvalues",
	"zrandmember":                                          "KEY COUNT withscores",
	"hset hmset":                                           "KEY [ NAME VALUE ]",
	"hsetnx":                                               "KEY NAME VALUE",
	"hincrby":                                              "KEY NAME COUNT",
	"hincrbyfloat":                                         "KEY NAME FLOAT",
	"smove":                                                "KEY TARGET NAME",
	"zadd":                                                 "KEY [ SCORE NAME ]",
	"zincrby":                                              "KEY SCORE NAME",
	"zmpop":                                                "REPEATS [ KEY ] max count COUNT",
	"zrange zrevrange zremrangebyrank":                     "KEY COUNT COUNT",
	"zrangestore":                                          "TARGET KEY COUNT COUNT",
	"zcount zremrangebyscore":                              "KEY SCORE SCORE",
	"zrangebyscore zrevrangebyscore":                       "KEY SCORE SCORE withscores limit COUNT COUNT",
	"zlexcount zremrangebylex zrangebylex zrevrangebylex": "KEY END END",
	"bzpopmin bzpopmax blpop brpop":                       "[ KEY ] 0",
	"bzmpop":                                              "0 REPEATS [ KEY ] max count COUNT",

	"llen":                      "KEY",
	"lpush rpush lpushx rpushx": "KEY [ VALUE ]",
	"lpop rpop lindex":          "KEY COUNT",
	"lrange ltrim":              "KEY COUNT COUNT",
	"lset lrem":                 "KEY COUNT VALUE",
	"linsert":                   "KEY before NAME VALUE",
	"lpos":                      "KEY VALUE rank COUNT count COUNT",
	"lmove":                     "KEY TARGET left right",
	"blmove":                    "KEY TARGET left right 0",
	"rpoplpush":                 "KEY TARGET",
	"brpoplpush":                "KEY TARGET 0",
	"lmpop":                     "REPEATS [ KEY ] left count COUNT",
	"blmpop":                    "0 REPEATS [ KEY ] left count COUNT",
	"cs.lput":                   "KEY [ COUNT VALUE ]",
	"cs.ldel":                   "KEY [ COUNT ]",
	"xlen":                      "KEY",
	"xadd":                      "KEY maxlen COUNT * [ NAME VALUE ]",
	"xtrim":                     "KEY maxlen COUNT",
	"xdel cs.xdel":              "KEY [ ID ]",
	"xsetid":                    "KEY ID",
	"xrange xrevrange":          "KEY ID ID count COUNT",
	"xgroup":                    "create KEY NAME ID",
	"xread cs.xpin":             "count COUNT streams [ KEY ] [ ID ]",
	"xreadgroup":                "group g NAME count COUNT streams [ KEY ] [ > ]",
	"xack":                      "KEY g [ ID ]",
	"xclaim":                    "KEY g NAME 0 [ ID ] force",
	"xautoclaim":                "KEY g NAME 0 ID count COUNT",
	"xpending":                  "KEY g ID ID COUNT",
	"xinfo":                     "stream KEY full count COUNT",
	"cs.xput":                   "KEY [ state VALUE ]",
	"cs.xscan":                  "KEY 0 count COUNT",
	"cs.lscan":                  "KEY 0 count COUNT",

	"get strlen getdel incr decr type ttl pttl expiretime pexpiretime persist": "STRING",
	"bitop":       "xor TARGET [ STRING ]",
	"bitfield":    "STRING [ incrby i64 COUNT COUNT ]",
	"bitfield_ro": "STRING [ get u63 COUNT ]",
	"hgetdel hpersist httl hpttl hexpiretime hpexpiretime": "KEY fields REPEATS [ NAME ]",
	"hexpire hpexpire hexpireat hpexpireat":                "KEY COUNT fields REPEATS [ NAME ]",
	"hgetex":                                               "KEY px COUNT fields REPEATS [ NAME ]",
	"hsetex":                                               "KEY px COUNT fields REPEATS [ NAME VALUE ]",
	"cs.hput":                                              "KEY [ NAME VALUE COUNT ]",
	"rename renamenx copy":                                 "STRING TARGET",
	"getrange substr bitcount":                             "STRING COUNT COUNT",
	"bitpos":                                               "STRING 1 COUNT COUNT",
	"memory":                                               "usage STRING samples COUNT",
	"getbit":                                               "STRING COUNT",
	"setbit":                                               "STRING COUNT 1",
	"setrange":                                             "STRING COUNT VALUE",
	"incrbyfloat":                                          "STRING FLOAT",
	"mget exists del unlink touch":                         "[ STRING ]",
	"set setnx getset append delifeq":                      "STRING VALUE",
	"setex psetex":                                         "STRING COUNT VALUE",
	"getex":                                                "STRING px COUNT",
	"mset msetnx":                                          "[ STRING VALUE ]",
	"keys":                                                 "PATTERN",
	"dbsize":                                               "",
	"eval eval_ro":                                         "SCRIPT 1 KEY",
	"incrby decrby expire pexpire expireat pexpireat": "STRING COUNT",
}

// Of returns a command's form.
func Of(name string) (form string, known bool) {
	for names, form := range forms {
		if slices.Contains(strings.Fields(names), name) {
			return form, true
		}
	}
	return "", false
}

// InitialOf returns the first letter of the keys that suit a command, which is that of their type.
func InitialOf(name string) string {
	name = strings.TrimPrefix(strings.TrimPrefix(name, "cs."), "b")
	if strings.IndexAny(name, "hsxz") == 0 {
		return name[:1]
	}
	return "l"
}

// Spell returns a command's words, given those of its form with the test's choices. In these, # stands for the repetition.
func Spell(name string, chosen []string, repeats int) [][]byte {
	words := [][]byte{[]byte(name)}
	add := func(some []string, repetition int) {
		for _, word := range some {
			word = strings.Replace(word, "#", strconv.Itoa(repetition), 1)
			words = append(words, []byte(strings.Replace(word, "REPEATS", strconv.Itoa(repeats), 1)))
		}
	}
	for from := slices.Index(chosen, "["); from >= 0; from = slices.Index(chosen, "[") {
		to := slices.Index(chosen, "]")
		add(chosen[:from], 0)
		for i := range repeats {
			add(chosen[from+1:to], i)
		}
		chosen = chosen[to+1:]
	}
	add(chosen, 0)
	return words
}

// Choose returns the words of a form, in which those in capitals have been replaced.
func Choose(form string, choose func(placeholder string) string) []string {
	words := strings.Fields(form)
	for i, word := range words {
		if word != "REPEATS" && word != strings.ToLower(word) {
			words[i] = choose(word)
		}
	}
	return words
}
