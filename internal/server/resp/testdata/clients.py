"""Drives two nodes with redis-py at its default settings."""
import sys

import redis

near, far = (redis.Redis(port=int(port)) for port in sys.argv[1:3])

assert near.ping()
assert near.set("{py}:n", 1, ex=100) and near.incr("{py}:n") == 2
assert 0 < near.ttl("{py}:n") <= 100
assert near.set("{py}:n", 5, nx=True) is None
assert near.mget("{py}:n", "py-absent") == [b"2", None]
assert near.info()["server_name"] == "cascade"


def double(pipe):
    n = int(pipe.get("{py}:n"))
    pipe.multi()
    pipe.set("{py}:n", 2 * n)
    pipe.get("{py}:n")


assert near.transaction(double, "{py}:n") == [True, b"4"]

# redis-py wraps a pipeline in MULTI unless told not to.
try:
    near.pipeline().set("a", 1).set("b", 2).execute()
    raise AssertionError("a transaction across shards was accepted")
except redis.ResponseError as error:
    assert "different shards" in str(error), error
assert near.exists("a", "b") == 0
assert near.pipeline(transaction=False).set("a", 1).set("b", 2).delete("a").delete("b").execute() == [True, True, 1, 1]

shard, position = near.execute_command("CS.SET", "{py}:name", "Ada")
assert far.execute_command("CS.GET", "{py}:name", "AFTER", position)[0] == b"Ada"

near.set("{py}:name", "Grace")
token = near.execute_command("CS.TOKEN", "{py}:name")
pipe = far.pipeline(transaction=False)
assert pipe.execute_command("CS.RESUME", token).get("{py}:name").execute()[1] == b"Grace"
