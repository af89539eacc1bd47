"""Checks that a batch keeps its place in the pipeline of redis-py's cluster client."""
import sys
import uuid

from redis.cluster import RedisCluster


def introduce(connection):
    """Does what redis-py does by itself from version 5 on."""
    connection.send_command("CLIENT", "SETINFO", "LIB-NAME", "redis-py")
    connection.read_response()


cluster = RedisCluster(host="127.0.0.1", port=int(sys.argv[1]), redis_connect_func=introduce)

for i in (uuid.uuid4().hex for _ in range(20)):
    for form, head in enumerate([["SET"], [b"SET"], ["ID", f"a{i}", "SET"], [b"id", f"b{i}", b"set"]]):
        key = f"batch:{form}:{i}"
        batch = ["CS.BATCH", *head, key, "second"]
        assert cluster.determine_slot(*batch) == cluster.keyslot(key), f"{batch} goes to another slot"
        pipe = cluster.pipeline()
        pipe.set(key, "first")
        pipe.execute_command(*batch)
        pipe.get(key)
        got = pipe.execute()[-1]
        assert got == b"second", f"{key} is {got} after {batch}"
        cluster.execute_command(*batch)

# This one gives no name before version 5.
cluster = RedisCluster(host="127.0.0.1", port=int(sys.argv[1]))
for key in (uuid.uuid4().hex for _ in range(20)):
    pipe = cluster.pipeline()
    pipe.set(key, "first")
    pipe.execute_command("FCALL", "CS.BATCH", 1, key, "ID", f"for {key}", "SET", key, "second")
    pipe.execute_command("FCALL", "CS.MGET", 1, key, 1, key)
    got = pipe.execute()[-1][0][0]
    assert got == b"second", f"{key} is {got} after FCALL"
