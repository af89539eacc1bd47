"""Counts through a gateway with redis-py at its default settings, until its input ends.

It prints a line whenever it has counted further.
"""
import itertools
import select
import sys

import redis

writer, reader = (redis.Redis(port=int(sys.argv[1])) for _ in range(2))
keys = [f"py-{i}" for i in range(8)]
connection = writer.client_id()
for want in itertools.count(1):
    pipe = writer.pipeline(transaction=False)
    for key in keys:
        pipe.incr(key)
    assert pipe.execute() == [want] * len(keys)
    assert reader.mget(keys) == [b"%d" % want] * len(keys)
    print(want, flush=True)
    if select.select([sys.stdin], [], [], 0)[0]:
        break
assert writer.client_id() == connection
assert writer.delete(*keys) == len(keys)
