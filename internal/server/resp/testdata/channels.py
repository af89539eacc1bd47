"""Scans, publishes and subscribes through redis-py. The server must hold 1,000 keys."""
import sys

import redis

port, mode = sys.argv[1:]
client = (redis.RedisCluster if mode == "cluster" else redis.Redis)(host="127.0.0.1", port=int(port))

assert len(set(client.scan_iter())) == 1000
assert len(set(client.scan_iter(match="{u1}:*", count=7, _type="STRING"))) == 25

channels = [f"py:{i}" for i in range(10_000)]
subscriber = client.pubsub()
subscriber.subscribe(*channels)
replies = subscriber.listen()
for _ in channels:
    assert next(replies)["type"] == "subscribe"
for channel in channels[:20]:
    client.publish(channel, "hello")
    assert next(replies) == {"type": "message", "pattern": None, "channel": channel.encode(), "data": b"hello"}
subscriber.ping()
assert next(replies)["type"] == "pong"
subscriber.unsubscribe()
assert [reply["data"] for reply in replies] == list(reversed(range(len(channels))))

if mode == "cluster" and hasattr(client, "spublish"):
    subscriber = client.pubsub()
    subscriber.ssubscribe("py:sharded")
    replies = filter(None, iter(subscriber.get_sharded_message, False))
    assert next(replies)["type"] == "ssubscribe"
    client.spublish("py:sharded", "hello")
    assert next(replies)["data"] == b"hello"
