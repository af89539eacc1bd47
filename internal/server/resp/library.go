package resp

import "bytes"

// library is what a client has called itself with CLIENT SETINFO, as far as that matters.
type library uint8

const (
	unnamed library = iota // Such as redis-py 4 and phpredis.
	redisPy
	goRedis
	ioredis
	nodeRedis
	newGlide    // Valkey GLIDE, until noteGlide has seen what the connection is for.
	sharedGlide // Its cluster client may send any command on another connection.
	otherLibrary
)

var libraries = map[string]library{"redis-py": redisPy, "go-redis": goRedis, "ioredis": ioredis, "iovalkey": ioredis, "node-redis": nodeRedis, "Glide": newGlide}

func libraryNamed(name []byte) library {
	for prefix, l := range libraries {
		if bytes.HasPrefix(name, []byte(prefix)) {
			return l
		}
	}
	return otherLibrary
}

// noteGlide tells GLIDE's connections apart. It pings those that a whole program shares before it uses them, and not one that it lends out as a scope.
func (c *conn) noteGlide(cmd *command, a args) {
	switch {
	case c.library != newGlide:
	case cmd.name == "ping":
		c.library = sharedGlide
	case cmd.firstKey(a) != 0:
		c.library = otherLibrary
	}
}

// readsForms reports that it looks for a key in a command's subcommands. Others, such as the
// asyncio client of redis-py 4, would take that command for one without a key.
func (l library) readsForms() bool { return l == redisPy || l == goRedis }

// resendsPipelines reports that it may send a whole pipeline again if the last replies are missing.
// The others are known to send only what got no reply, so silence serves them better than an error.
func (l library) resendsPipelines() bool { return l != ioredis && l != nodeRedis }

// closesAtEOF reports that it closes even an idle connection once it has read to its end. Until then it may be busy.
func (l library) closesAtEOF() bool { return l == ioredis || l == nodeRedis }

// findsKeyAt reports that its cluster client routes a command of Cascade's own by the key at a place. Zero is no key.
func (l library) findsKeyAt(place int) bool {
	switch l {
	case redisPy, nodeRedis: // The first asks COMMAND, and the second asks its caller.
		return true
	case ioredis: // It picks any node.
		return place == 0
	case unnamed: // redis-py 4 asks COMMAND, and is shown no forms.
		return place <= 2
	default: // The usual guess is the second word.
		return place <= 1
	}
}
