// Package wire defines what nodes and clients say to each other, and how it is
// encoded. A frame holds any number of messages; package link carries frames.
//
// # Verbs and messages
//
// With the verb Holdouts, cascade status asks a node what keeps the feature level from rising.
//
// A primary that cannot commit an inherited write sends its secondary a Standstill in place of each proof.
//
// A write may hold commands, and a Get may hold queries, which are commands that only read. Their replies are in RESP.
// An answer that has a collection among its rows gives each row's type.
//
// With the verb Renew, a restore asks a primary for a new generation. It needs the admin token, and does nothing to a
// shard without a lock. With AdoptHomes, it has a node store the backup's homes. That needs the same token and lock.
//
// With WeighGroup, the planner has a node collect its group's sizes and loads. It needs the admin token.
//
// With the verb Cut, a node or gateway asks the primary of several shards for their commit positions at one instant.
//
// A node says with the message Silence that nothing from a fellow member reaches it. It also tries one live lane
// each second with Knock, which KnockHeard answers on the control lane, so that status can name a node that sends only
// pings.
//
// With Trace, a gateway asks a copy's log how some named keys have changed after a position. Any token will do. The
// answer has no other key, and has values only on request and from the last 5 s.
//
// List reads a page of a shard's keys, and Listen the messages after a position. A listener names its channels by their
// XXH3, in a numbered set that the node keeps for 5 s or more. Each request carries only the changes, and a node that
// lacks the set which they apply to answers CONFLICT. ListenKeys is the same for keys. It tells the type and size of
// each that has changed, and no value. ListenWidely adds prefixes of names and the numbers of subscribers, which
// CountListeners asks a node for. ListenChanges tells which tracked keys have changed, and how old its answer may be.
//
// With the verb Reach, a client asks its forwarder how a shard's writes fare. The answer is an outlook (1 reached, 2
// stalled, 3 cut off), the name of a follower that fares better, which may be empty, and a config.
//
// A gateway takes hellos of the kind client on its Redis port, and its welcome has no node, but may have a zone. It
// passes on reads, writes and Locate, and names the node that answered as a forwarder does. It answers Time, Describe,
// Revise and Outline itself, and ReviseAfresh and OutlineAfresh once it has asked a node.
// Its answer to Reach is "cut off" if it hears no node,
// and "stalled" if the shard's writes have found no way for 3 s. With Withdraw, a client says that nobody waits any
// more for the request with that id: any at a gateway, or a Get with queries at a node. It has no answer of its own. A
// client also gets the code 7d, in the form of a refusal, while a long query is getting
// on. Its answer is then still to come.
//
// The verbs 48 and 49 are retired.
//
// # Times
//
// A client's welcome has clock: the node's monotonic clock, in nanoseconds. The verb Time gives another reading. Both
// also give the cluster's time of day in Unix milliseconds: the welcome in wall, and the answer in place of its
// position. It shows a client that its own machine was paused (W2). One wrong clock can put it ahead. The verb
// AgreedTime gives a time of day that two hosts have shown, or is refused. If a read's count of time is over 0.1 s
// behind, a client also gets an answer to Time unasked, under the greatest call id. A client uses
// the readings to put prefixes before its requests. Each is a zero byte, a tag and varints on the node's clock.
//
//   - Tag 7f holds a reading, and that reading plus the most time that can have passed since. When the reads that
//     follow were sent (R4). A client on the node's machine gives the greatest reading, and the node then asks another
//     host (R6).
//   - Tag 7e holds a deadline. The next write is refused with UNAVAILABLE after it (W4). A gateway is also told the
//     deadline of any other request, and gives it up then.
//   - Tag 7d holds the client's newest reading. The node forwards the next write to the primary. If its link to the
//     primary, or a stop of its own clock, is newer than the reading, it refuses and the client asks again.
//   - Tag 7a has no fields. The next write is of a token that writes little, so it is shed last. It follows 7c, needs
//     level 5, and counts only from a gateway's token.
//   - Tag 7c has no fields. The next write has already waited for over a second, so new ones go first.
//   - Tag 7b holds when the next write was sent, and from when it yields. The primary refuses it with CONFLICT if a
//     write of its keys that was sent after the second time has come first (W5).
//
// From feature level 5, a varint may follow a write's request id within the same string of bytes. It says that the
// sender needs no outcome of its writes to that shard whose ids are lower by that much or more, in their first eight
// bytes (W2). Older programs pass over it. Only such a write may succeed without an entry. The first number of its
// outcome then has 32 added.
//
// A check may have a value of 32 bytes, which bounds the primary's time of day (command.TimeRange). Its result is then
// that time, which also follows the index of the failed operation if it is out of bounds.
//
// Before it confirms a write, a primary tells a sender of any change in its credits. That is an
// answer with the verb Grant, under the greatest call id. It has the spare credits, those for a burst, and how long the
// writes that follow have taken from their step to their commit. A sender of feature level 6 may get GrantRate in its
// place, which adds a rate.
//
// A forwarder's answer has the code 7e and the primary's config in place of OK, and puts 7f before a refusal's code and
// a time to wait after it if the primary is only slow.
//
// # Repeats
//
// A cohort's shards send the same claims, answers, inquiries and configs. From feature level 5, a frame between nodes
// has such a message once, and then a repeat for each further shard. A repeat is the message's kind plus 64, the shard,
// and the few numbers that differ between shards, such as an epoch or a position. It stands for the frame's last whole
// message of that kind.
package wire
