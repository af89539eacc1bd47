#!/bin/sh
# Prints the commands with which the snapshots in this folder were made: ./commands.sh | redis-cli
# A server refuses those that it is too old for.
long=$(printf 'abc%.0s' $(seq 100))
cat <<END
CONFIG SET hash-max-ziplist-value 100000
CONFIG SET maxmemory-policy allkeys-lfu
MSET string:empty "" string:binary "\x00\xff\r\n" string:8 -100 string:16 30000 string:32 -2000000000 string:long $long
SET string:expiring v PXAT 4102444800123
HSET hash:packed a 5 b 127 c -4000 d 30000 e -8000000 f 2000000000 g -9000000000000 h "" i $long j $(printf 'x%.0s' $(seq 16378)) k end
PEXPIREAT hash:packed 4102444800456
CONFIG SET hash-max-ziplist-value 64
HSET hash:plain a 1 b $long
SADD set:16 1 -2
SADD set:64 1 -9000000000000
SADD set:packed a 1
SADD set:plain a $long
ZADD zset:packed 1.5 a -inf b 3 4 1e300 d
ZADD zset:plain 0.1 a inf $long
RPUSH list a $long
XADD stream 1-1 a b
XADD stream IDMP producer once * a b
XGROUP CREATE stream group 0
XREADGROUP GROUP group consumer STREAMS stream >
XNACK stream group FAIL IDS 1 1-1
HSETEX fields:packed PXAT 4102444800000 FIELDS 1 a b
HSETEX fields:plain PXAT 4102444800000 FIELDS 1 a $long
ARSET array 5 1 2.5 a $long
FUNCTION LOAD "#!lua name=library\nredis.register_function('f', function() return 1 end)"
SELECT 3
SET elsewhere v
SAVE
END
