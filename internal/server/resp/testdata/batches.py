"""Checks that a batch keeps its place in the pipeline of redis-py's cluster client."""
import sys
import uuid

from redis.cluster import RedisCluster

cluster = RedisCluster(host="127.0.0.1", port=int(sys.argv[1]))

for i in (uuid.uuid4().hex for _ in range(20)):
    for form, head in enumerate([["SET"], [b"SET"], ["ID", f"a{i}", "SET"], [b"id", f"b{i}", b"set"]]):
        key = f"batch:{form}:{i}"
        batch = ["CS.BATCH", *head, key, "second"]
        pipe = cluster.pipeline()
        pipe.set(key, "first")
        pipe.execute_command(*batch)
        pipe.get(key)
        got = pipe.execute()[-1]
        assert got == b"second", f"{key} is {got} after {batch}"
        cluster.execute_command(*batch)

for key in (uuid.uuid4().hex for _ in range(20)):
    pipe = cluster.pipeline()
    pipe.set(key, "first")
    pipe.execute_command("FCALL", "CS.BATCH", 1, key, "ID", f"for {key}", "SET", key, "second")
    pipe.execute_command("FCALL", "CS.MGET", 1, key, 1, key)
    got = pipe.execute()[-1][0][0]
    assert got == b"second", f"{key} is {got} after FCALL"
