package shard

import (
	"bytes"
	"fmt"
	"iter"
	"strconv"
)

// The expiry of a key is announced on two channels, as in Redis. No entry holds those messages: whoever reads the log makes them.
//
//	__keyevent@DATABASE__:expired   has the key's name
//	__keyspace@DATABASE__:NAME      has the word "expired"
const (
	keyEventStart = "__keyevent@"
	keySpaceStart = "__keyspace@"
	databaseEnd   = "__:"
	expiredEvent  = "expired"
)

// AllExpiries is the channel that names every key of database 0 which expires.
var AllExpiries = Channel{Name: keyEventStart + "0" + databaseEnd + expiredEvent}

// Expiries yields the messages that announce the keys which an entry expires.
func (e Entry) Expiries() iter.Seq[Message] {
	return func(yield func(Message) bool) {
		if !e.IsExpiry() {
			return
		}
		for effect := range e.Effects() {
			database, name := DatabaseOf(effect.Key), NameOf(effect.Key)
			if effect.Kind != Delete || database == 0 && Reserved(name) {
				continue
			}
			ofKey := Message{Channel: fmt.Appendf(nil, "%s%d%s%s", keySpaceStart, database, databaseEnd, name), Payload: []byte(expiredEvent)}
			ofEvent := Message{Channel: fmt.Appendf(nil, "%s%d%s%s", keyEventStart, database, databaseEnd, expiredEvent), Payload: name}
			if !yield(ofKey) || !yield(ofEvent) {
				return
			}
		}
	}
}

// cutEvent reports whether a channel's name, or the start of one, is that of a notification in some database.
func cutEvent(name []byte) (_ Database, rest []byte, ofKey, is bool) {
	rest, ofKey = bytes.CutPrefix(name, []byte(keySpaceStart))
	if !ofKey {
		if rest, is = bytes.CutPrefix(name, []byte(keyEventStart)); !is {
			return 0, nil, false, false
		}
	}
	digits, rest, found := bytes.Cut(rest, []byte(databaseEnd))
	number, err := strconv.ParseUint(string(digits), 10, 16)
	return Database(number), rest, ofKey, found && err == nil && number < Databases
}

// IsNotification reports that the channel is one of those on which expiries are announced.
func (c Channel) IsNotification() bool {
	_, rest, ofKey, is := cutEvent([]byte(c.Name))
	return is && !c.Sharded && !c.Pattern && (ofKey || string(rest) == expiredEvent)
}

// ChannelsKey returns a key of the one shard that has the messages of all channels whose names start with
// some bytes, or, if whole is set, of the channel with that name. It reports false if any shard may have some.
func ChannelsKey(start []byte, whole bool) (key []byte, confined bool) {
	database, rest, ofKey, is := cutEvent(start)
	switch {
	case !is, database == 0 && whole && !ofKey && string(rest) != expiredEvent:
		return start, whole || Tag(start) != nil
	case database != 0:
		return database.Prefix(), true
	}
	return rest, ofKey && (whole || Tag(rest) != nil)
}
