package resp

import "bytes"

// library is what a client has called itself with CLIENT SETINFO, as far as that matters.
type library uint8

const (
	otherLibrary library = iota // Or one that gives no name, such as redis-py 4.
	redisPy
	goRedis
)

func libraryNamed(name []byte) library {
	switch {
	case bytes.HasPrefix(name, []byte("redis-py")):
		return redisPy
	case bytes.HasPrefix(name, []byte("go-redis")):
		return goRedis
	}
	return otherLibrary
}

// readsForms reports that it looks for a key in a command's subcommands. Others, such as the
// asyncio client of redis-py 4, would take that command for one without a key.
func (l library) readsForms() bool { return l == redisPy || l == goRedis }

// resendsPipelines reports that it sends a whole pipeline again if the last replies are missing.
// Others, such as ioredis, send only what got no reply, so silence serves them better than an error.
func (l library) resendsPipelines() bool { return l == redisPy || l == goRedis }
