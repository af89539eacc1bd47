package command

import (
	"github.com/cascade-kv/cascade/internal/shard"
	"github.com/cascade-kv/cascade/internal/wire"
)

// Command is one of Redis's commands on keys.
type Command struct {
	Name  string
	Arity int // Words, the name included. Negative means "at least".
	Keys  Keys
	// Level is the one from which it may be sent as a shard.Command. The ops of a Plan may be sent at any.
	Level shard.Level
	Flags Flags
	body  body
}

// anyLevel is the Level of a command that every supported release runs.
const anyLevel shard.Level = 0

// body is an action or a planner. It checks everything before its first change.
type body interface {
	run(*Runner) *wire.Refusal
}

// action reads the Runner's keys and arguments, makes its changes, and writes the reply. Every new command is one.
type action func(*Runner) *wire.Refusal

func (a action) run(r *Runner) *wire.Refusal { return a(r) }

// Keys says which of a command's words are keys.
type Keys uint8

// The keys come directly after the name, unless their kind says otherwise.
const (
	OneKey Keys = iota
	TwoKeys
	OnlyKeys
	KeyPairs          // Each is followed by one argument.
	CountedKeys       // Their number, and then the keys.
	OneAndCountedKeys // A destination, and then the same.
	ScriptKeys        // A script, and then the same. There may be none.
	UsageKey          // One, behind the word USAGE.
	WordAndKeys       // They follow one argument.
	WholeDatabase     // It names none, and concerns them all.
	KeysAndTimeout    // The timeout is the last word.
	TimeoutAndCountedKeys
	SubcommandKey // One, behind any word.
	StreamKeys    // They follow options and the word STREAMS, and an id follows for each.
	noKeys
)

// Flags say what others must know of a command.
type Flags uint16

// The flags.
const (
	// Reads marks a command that any copy can run.
	Reads Flags = 1 << iota
	// Writes marks one that only a primary can.
	Writes
	// Timed says that it may use the time of day. A primary then makes sure of that first (W3), and no copy caches the reply.
	Timed
	// CountsChanges says that the reply 0 means that it has changed nothing.
	CountsChanges
	// Pops says that a reply which is null or has no elements means the same.
	Pops
	// Unrepeatable says that Redis may leave the same data in another state. So an import copies its key again.
	Unrepeatable
	// Draws says that a read chooses at random, so that two callers must not share its reply.
	Draws
	// Blocks says that a server waits after a null reply, and tries again. See blocking.go.
	Blocks
	// Internal marks a command that only Cascade's tools and Go client send, and that no Redis port or script has.
	Internal
	// namesChannel says that its key is none.
	namesChannel
)

// Has reports whether the command has a flag.
func (c *Command) Has(flag Flags) bool { return c.Flags&flag != 0 }

// Commands is the table. The Redis ports, the Go client, the importer and the engine all go by it.
var Commands = []Command{
	{"get", 2, OneKey, shard.Level5, Reads, reading(replyValue)},
	{"mget", -2, OnlyKeys, shard.Level5, Reads, reading(replyValues)},
	{"strlen", 2, OneKey, shard.Level5, Reads, reading(replyLength)},
	{"set", -3, OneKey, shard.Level5, Writes | Timed, planner(planSet)},
	{"setnx", 3, OneKey, shard.Level5, Writes, planner(planSetNX)},
	{"setex", 4, OneKey, shard.Level5, Writes | Timed, planSetEX(inSeconds)},
	{"psetex", 4, OneKey, shard.Level5, Writes | Timed, planSetEX(inMilliseconds)},
	{"getset", 3, OneKey, shard.Level5, Writes, planner(planGetSet)},
	{"getdel", 2, OneKey, shard.Level5, Writes, planner(planGetDel)},
	{"getex", -2, OneKey, shard.Level5, Writes | Timed, planner(planGetEX)},
	{"mset", -3, KeyPairs, shard.Level5, Writes, planner(planMSet)},
	{"incr", 2, OneKey, shard.Level5, Writes, planIncrement(1)},
	{"incrby", 3, OneKey, shard.Level5, Writes, planIncrement(1)},
	{"decr", 2, OneKey, shard.Level5, Writes, planIncrement(-1)},
	{"decrby", 3, OneKey, shard.Level5, Writes, planIncrement(-1)},
	{"append", 3, OneKey, shard.Level5, Writes, action(appendToString)},
	{"msetnx", -3, KeyPairs, shard.Level5, Writes | CountsChanges, action(setAllIfAbsent)},
	{"delifeq", 3, OneKey, shard.Level5, Writes | CountsChanges, action(deleteIfEqual)},
	{"incrbyfloat", 3, OneKey, shard.Level5, Writes | Unrepeatable, action(incrementByFloat)},
	{"getrange", 4, OneKey, shard.Level5, Reads, action(getSubstring)},
	{"substr", 4, OneKey, shard.Level5, Reads, action(getSubstring)},
	{"setrange", 4, OneKey, shard.Level5, Writes, action(setSubstring)},
	{"getbit", 3, OneKey, shard.Level5, Reads, action(getBit)},
	{"setbit", 4, OneKey, shard.Level5, Writes, action(setBit)},
	{"bitcount", -2, OneKey, shard.Level5, Reads, action(countBits)},
	{"bitpos", -3, OneKey, shard.Level5, Reads, action(findBit)},
	{"bitop", -4, WordAndKeys, shard.Level5, Writes, action(combineBits)},
	{"bitfield", -2, OneKey, shard.Level5, Writes, action(accessBits)},
	{"bitfield_ro", -2, OneKey, shard.Level5, Reads, action(accessBits)},

	{"exists", -2, OnlyKeys, shard.Level5, Reads, looking(replyCount)},
	{"touch", -2, OnlyKeys, shard.Level5, Reads, looking(replyCount)},
	{"type", 2, OneKey, shard.Level5, Reads, looking(replyType)},
	{"ttl", 2, OneKey, shard.Level5, Reads | Timed, planTTL(inSeconds)},
	{"pttl", 2, OneKey, shard.Level5, Reads | Timed, planTTL(inMilliseconds)},
	{"expiretime", 2, OneKey, shard.Level5, Reads, planTTL(atSeconds)},
	{"pexpiretime", 2, OneKey, shard.Level5, Reads, planTTL(atMilliseconds)},
	{"del", -2, OnlyKeys, shard.Level5, Writes | CountsChanges, planner(planDel)},
	{"unlink", -2, OnlyKeys, shard.Level5, Writes | CountsChanges, planner(planDel)},
	{"expire", -3, OneKey, shard.Level5, Writes | CountsChanges | Timed, planExpire(inSeconds)},
	{"pexpire", -3, OneKey, shard.Level5, Writes | CountsChanges | Timed, planExpire(inMilliseconds)},
	{"expireat", -3, OneKey, shard.Level5, Writes | CountsChanges | Timed, planExpire(atSeconds)},
	{"pexpireat", -3, OneKey, shard.Level5, Writes | CountsChanges | Timed, planExpire(atMilliseconds)},
	{"persist", 2, OneKey, shard.Level5, Writes | CountsChanges, planner(planPersist)},
	{"memory", -2, UsageKey, shard.Level5, Reads, action(measureKey)},
	{"rename", 3, TwoKeys, shard.Level5, Writes, action(rename)},
	{"renamenx", 3, TwoKeys, shard.Level5, Writes | CountsChanges, action(renameIfFree)},
	{"copy", -3, TwoKeys, shard.Level5, Writes | CountsChanges, action(copyKey)},

	{"keys", 2, WholeDatabase, shard.Level5, Reads, inDatabase(listKeys)},
	{"dbsize", 1, WholeDatabase, shard.Level5, Reads, inDatabase(countKeys)},

	{"eval", -3, ScriptKeys, shard.Level5, Writes | Unrepeatable, action(eval)},
	{"eval_ro", -3, ScriptKeys, shard.Level5, Reads, action(eval)},

	{"hset", -4, OneKey, anyLevel, Writes, setFields("hset", (*reply).count)},
	{"hmset", -4, OneKey, anyLevel, Writes, setFields("hmset", func(o *reply, _ int) { o.OK() })},
	{"hsetnx", 4, OneKey, anyLevel, Writes | CountsChanges, on(shard.TypeHash, setNewField)},
	{"hdel", -3, OneKey, anyLevel, Writes | CountsChanges, on(shard.TypeHash, removeNamed)},
	{"hincrby", 4, OneKey, anyLevel, Writes, action(incrementField)},
	{"hincrbyfloat", 4, OneKey, anyLevel, Writes | Unrepeatable, action(incrementFieldByFloat)},
	{"hget", 3, OneKey, anyLevel, Reads, on(shard.TypeHash, getOne)},
	{"hmget", -3, OneKey, anyLevel, Reads, on(shard.TypeHash, getMany)},
	{"hgetall", 2, OneKey, anyLevel, Reads, on(shard.TypeHash, getFields)},
	{"hkeys", 2, OneKey, anyLevel, Reads, on(shard.TypeHash, getParts(func(it item) []byte { return it.name }))},
	{"hvals", 2, OneKey, anyLevel, Reads, on(shard.TypeHash, getParts(func(it item) []byte { return it.value }))},
	{"hlen", 2, OneKey, anyLevel, Reads, on(shard.TypeHash, getSize)},
	{"hexists", 3, OneKey, anyLevel, Reads, on(shard.TypeHash, hasField)},
	{"hstrlen", 3, OneKey, anyLevel, Reads, on(shard.TypeHash, measureField)},
	{"hrandfield", -2, OneKey, anyLevel, Reads | Draws, drawMembers(shard.TypeHash, "withvalues")},
	{"hscan", -3, OneKey, anyLevel, Reads, scan(shard.TypeHash)},
	{"hgetdel", -5, OneKey, shard.Level5, Writes, onFields(errFieldCount, takeField)},
	{"hexpire", -6, OneKey, shard.Level5, Writes | Timed, expireFields(inSeconds)},
	{"hpexpire", -6, OneKey, shard.Level5, Writes | Timed, expireFields(inMilliseconds)},
	{"hexpireat", -6, OneKey, shard.Level5, Writes | Timed, expireFields(atSeconds)},
	{"hpexpireat", -6, OneKey, shard.Level5, Writes | Timed, expireFields(atMilliseconds)},
	{"hpersist", -5, OneKey, shard.Level5, Writes, onFields(errFieldCount, persistField)},
	{"hgetex", -5, OneKey, shard.Level5, Writes | Timed, action(getAndExpireFields)},
	{"hsetex", -6, OneKey, shard.Level5, Writes | CountsChanges | Timed, action(setAndExpireFields)},
	{"cs.hput", -5, OneKey, shard.Level5, Writes | Timed | Internal, on(shard.TypeHash, putTimedFields)},
	{"httl", -5, OneKey, shard.Level5, Reads | Timed, tellLifetimes(inSeconds)},
	{"hpttl", -5, OneKey, shard.Level5, Reads | Timed, tellLifetimes(inMilliseconds)},
	{"hexpiretime", -5, OneKey, shard.Level5, Reads, tellLifetimes(atSeconds)},
	{"hpexpiretime", -5, OneKey, shard.Level5, Reads, tellLifetimes(atMilliseconds)},

	{"sadd", -3, OneKey, anyLevel, Writes | CountsChanges, on(shard.TypeSet, addToSet)},
	{"srem", -3, OneKey, anyLevel, Writes | CountsChanges, on(shard.TypeSet, removeNamed)},
	{"spop", -2, OneKey, anyLevel, Writes | Pops | Unrepeatable, action(popFromSet)},
	{"smove", 4, TwoKeys, anyLevel, Writes | CountsChanges, action(moveMember)},
	{"sinterstore", -3, OnlyKeys, anyLevel, Writes, storeSets(intersect)},
	{"sunionstore", -3, OnlyKeys, anyLevel, Writes, storeSets(unite)},
	{"sdiffstore", -3, OnlyKeys, anyLevel, Writes, storeSets(subtract)},
	{"scard", 2, OneKey, anyLevel, Reads, on(shard.TypeSet, getSize)},
	{"sismember", 3, OneKey, anyLevel, Reads, on(shard.TypeSet, getOne)},
	{"smismember", -3, OneKey, anyLevel, Reads, on(shard.TypeSet, getMany)},
	{"smembers", 2, OneKey, anyLevel, Reads, on(shard.TypeSet, getSet)},
	{"srandmember", -2, OneKey, anyLevel, Reads | Draws, drawMembers(shard.TypeSet, "")},
	{"sscan", -3, OneKey, anyLevel, Reads, scan(shard.TypeSet)},
	{"sinter", -2, OnlyKeys, anyLevel, Reads, combineSets(intersect)},
	{"sunion", -2, OnlyKeys, anyLevel, Reads, combineSets(unite)},
	{"sdiff", -2, OnlyKeys, anyLevel, Reads, combineSets(subtract)},
	{"sintercard", -3, CountedKeys, anyLevel, Reads, countCommon(shard.TypeSet)},

	{"lpush", -3, OneKey, shard.Level5, Writes, pushValues(forward, true)},
	{"rpush", -3, OneKey, shard.Level5, Writes, pushValues(backward, true)},
	{"lpushx", -3, OneKey, shard.Level5, Writes | CountsChanges, pushValues(forward, false)},
	{"rpushx", -3, OneKey, shard.Level5, Writes | CountsChanges, pushValues(backward, false)},
	{"lpop", -2, OneKey, shard.Level5, Writes | Pops, popValues(forward)},
	{"rpop", -2, OneKey, shard.Level5, Writes | Pops, popValues(backward)},
	{"lmpop", -4, CountedKeys, shard.Level5, Writes | Pops, action(popManyValues)},
	{"lmove", 5, TwoKeys, shard.Level5, Writes | Pops, action(moveValue)},
	{"rpoplpush", 3, TwoKeys, shard.Level5, Writes | Pops, action(moveValue)},
	{"blpop", -3, KeysAndTimeout, shard.Level5, Writes | Pops | Blocks, popFirstValue(forward)},
	{"brpop", -3, KeysAndTimeout, shard.Level5, Writes | Pops | Blocks, popFirstValue(backward)},
	{"blmpop", -5, TimeoutAndCountedKeys, shard.Level5, Writes | Pops | Blocks, action(popManyValues)},
	{"blmove", 6, TwoKeys, shard.Level5, Writes | Pops | Blocks, action(moveValue)},
	{"brpoplpush", 4, TwoKeys, shard.Level5, Writes | Pops | Blocks, action(moveValue)},
	{"lset", 4, OneKey, shard.Level5, Writes, onList(setValue)},
	{"linsert", 5, OneKey, shard.Level5, Writes | CountsChanges, action(insertValue)},
	{"lrem", 4, OneKey, shard.Level5, Writes | CountsChanges, action(removeValues)},
	{"ltrim", 4, OneKey, shard.Level5, Writes, onListRange(keepValues)},
	{"cs.lput", -4, OneKey, shard.Level5, Writes | Internal, onList(putValues)},
	{"cs.ldel", -3, OneKey, shard.Level5, Writes | Internal, onList(deleteValues)},
	{"cs.lscan", 5, OneKey, shard.Level5, Reads | Internal, onList(scanValues)},
	{"llen", 2, OneKey, shard.Level5, Reads, onList(getLength)},
	{"lindex", 3, OneKey, shard.Level5, Reads, onList(getValue)},
	{"lrange", 4, OneKey, shard.Level5, Reads, onListRange(getValues)},
	{"lpos", -3, OneKey, shard.Level5, Reads, action(findValues)},

	{"xadd", -5, OneKey, shard.Level5, Writes | Timed, action(addEntry)},
	{"xtrim", -4, OneKey, shard.Level5, Writes | CountsChanges, action(trimEntries)},
	{"xdel", -3, OneKey, shard.Level5, Writes | CountsChanges, action(deleteEntries)},
	{"xsetid", -3, OneKey, shard.Level5, Writes, action(setLastID)},
	{"xgroup", -3, SubcommandKey, shard.Level5, Writes | Timed, action(manageGroup)},
	{"xreadgroup", -7, StreamKeys, shard.Level5, Writes | Timed | Pops | Blocks, action(readStreams)},
	{"xack", -4, OneKey, shard.Level5, Writes | CountsChanges, action(acknowledge)},
	{"xclaim", -6, OneKey, shard.Level5, Writes | Timed, action(claimEntries)},
	{"xautoclaim", -6, OneKey, shard.Level5, Writes | Timed, action(claimIdleEntries)},
	{"cs.xput", -4, OneKey, shard.Level5, Writes | Internal, action(putStreamMembers)},
	{"cs.xdel", -3, OneKey, shard.Level5, Writes | Internal, action(deleteStreamMembers)},
	{"cs.xscan", 5, OneKey, shard.Level5, Reads | Internal, action(scanStreamMembers)},
	{"cs.xpin", -4, StreamKeys, shard.Level5, Reads | Internal, action(pinIDs)},
	{"xlen", 2, OneKey, shard.Level5, Reads, action(countEntries)},
	{"xrange", -4, OneKey, shard.Level5, Reads, getEntries(forward)},
	{"xrevrange", -4, OneKey, shard.Level5, Reads, getEntries(backward)},
	{"xread", -4, StreamKeys, shard.Level5, Reads | Blocks, action(readStreams)},
	{"xpending", -3, OneKey, shard.Level5, Reads | Timed, action(listPending)},
	{"xinfo", -3, SubcommandKey, shard.Level5, Reads | Timed, action(describeStream)},

	{"zadd", -4, OneKey, anyLevel, Writes, action(addScored)},
	{"zincrby", 4, OneKey, anyLevel, Writes, action(incrementScore)},
	{"zrem", -3, OneKey, anyLevel, Writes | CountsChanges, on(shard.TypeSortedSet, removeNamed)},
	{"zremrangebyrank", 4, OneKey, anyLevel, Writes | CountsChanges, removeRange(byRank)},
	{"zremrangebyscore", 4, OneKey, anyLevel, Writes | CountsChanges, removeRange(byScore)},
	{"zremrangebylex", 4, OneKey, anyLevel, Writes | CountsChanges | Unrepeatable, removeRange(byLex)},
	{"zpopmin", -2, OneKey, anyLevel, Writes | Pops, popEnd(forward)},
	{"zpopmax", -2, OneKey, anyLevel, Writes | Pops, popEnd(backward)},
	{"zmpop", -4, CountedKeys, anyLevel, Writes | Pops, action(popManyScored)},
	{"bzpopmin", -3, KeysAndTimeout, shard.Level5, Writes | Pops | Blocks, popFirstScored(forward)},
	{"bzpopmax", -3, KeysAndTimeout, shard.Level5, Writes | Pops | Blocks, popFirstScored(backward)},
	{"bzmpop", -5, TimeoutAndCountedKeys, shard.Level5, Writes | Pops | Blocks, action(popManyScored)},
	{"zrangestore", -5, TwoKeys, anyLevel, Writes, action(storeRange)},
	{"zinterstore", -4, OneAndCountedKeys, anyLevel, Writes, storeSortedSets(intersect)},
	{"zunionstore", -4, OneAndCountedKeys, anyLevel, Writes, storeSortedSets(unite)},
	{"zdiffstore", -4, OneAndCountedKeys, anyLevel, Writes, storeSortedSets(subtract)},
	{"zcard", 2, OneKey, anyLevel, Reads, on(shard.TypeSortedSet, getSize)},
	{"zscore", 3, OneKey, anyLevel, Reads, on(shard.TypeSortedSet, getOne)},
	{"zmscore", -3, OneKey, anyLevel, Reads, on(shard.TypeSortedSet, getMany)},
	{"zcount", 4, OneKey, anyLevel, Reads, countRange(byScore)},
	{"zlexcount", 4, OneKey, anyLevel, Reads, countRange(byLex)},
	{"zrank", -3, OneKey, anyLevel, Reads, getRank("zrank", forward)},
	{"zrevrank", -3, OneKey, anyLevel, Reads, getRank("zrevrank", backward)},
	{"zrange", -4, OneKey, anyLevel, Reads, getRange(selection{open: true})},
	{"zrevrange", -4, OneKey, anyLevel, Reads, getRange(selection{direction: backward})},
	{"zrangebyscore", -4, OneKey, anyLevel, Reads, getRange(selection{by: byScore})},
	{"zrevrangebyscore", -4, OneKey, anyLevel, Reads, getRange(selection{by: byScore, direction: backward})},
	{"zrangebylex", -4, OneKey, anyLevel, Reads, getRange(selection{by: byLex})},
	{"zrevrangebylex", -4, OneKey, anyLevel, Reads, getRange(selection{by: byLex, direction: backward})},
	{"zrandmember", -2, OneKey, anyLevel, Reads | Draws, drawMembers(shard.TypeSortedSet, "withscores")},
	{"zscan", -3, OneKey, anyLevel, Reads, scan(shard.TypeSortedSet)},
	{"zinter", -3, CountedKeys, anyLevel, Reads, combineSortedSets(intersect)},
	{"zunion", -3, CountedKeys, anyLevel, Reads, combineSortedSets(unite)},
	{"zdiff", -3, CountedKeys, anyLevel, Reads, combineSortedSets(subtract)},
	{"zintercard", -3, CountedKeys, anyLevel, Reads, countCommon(shard.TypeSortedSet, shard.TypeSet)},
}

// byName is filled by init, so that a command may look up others.
var byName = map[string]*Command{}

func init() {
	for i := range Commands {
		byName[Commands[i].Name] = &Commands[i]
	}
}

// MaxNameBytes bounds the name of any command.
const MaxNameBytes = 16

// Named returns the command with a name in any case, or nil.
func Named(name []byte) *Command {
	var room [MaxNameBytes]byte
	if len(name) > len(room) {
		return nil
	}
	return byName[string(AppendLower(room[:0], name))]
}

// Of returns the command that an op runs, or nil.
func Of(op *shard.Op) *Command {
	if op.Kind != shard.OpCommand {
		return nil
	}
	return byName[string(shard.Command(op.Value).Name())]
}

// LevelOf returns the feature level from which an op may be sent.
func LevelOf(op *shard.Op) shard.Level {
	if op.Kind != shard.OpPublish && op.Database() != 0 {
		return shard.Level5
	}
	if c := Of(op); c != nil {
		return c.Level
	}
	return anyLevel
}
