"""Serves many users through redis-py's cluster client, with timeouts, and prints a line for each pass."""
import itertools
import logging
import sys

from redis import VERSION
from redis.cluster import RedisCluster
from redis.exceptions import RedisClusterException, RedisError

logging.disable()  # Some versions log each redirection with a stack trace.
port, name = sys.argv[1:]
cluster = RedisCluster(host="127.0.0.1", port=int(port), socket_timeout=2, socket_connect_timeout=2)

for count in itertools.count(1):
    try:
        for key in (f"{{{i * 7919}}}:{name}" for i in range(24)):
            cluster.set(key, count)
            token = cluster.execute_command("CS.TOKEN", key)
            pipe = cluster.pipeline(transaction=False)
            if VERSION >= (7,):  # Version 4 refuses to send a command that has no key.
                pipe.execute_command("CS.RESUME", token)
            got = pipe.get(key).execute()[-1]
            assert got == str(count).encode(), f"{key} is {got} after a write of {count}"
        print("ok", flush=True)
    except (RedisError, RedisClusterException) as error:
        print("failed", repr(error), flush=True)
