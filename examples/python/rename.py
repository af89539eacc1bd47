"""A user renames herself on one app server, and her next request reaches another.

Each server has its own Cascade node, and reads that node's copy without waiting. The
token in her cookie keeps the second server from showing her old name.

    python3 rename.py 127.0.0.1:7017 127.0.0.1:7021
"""
import sys

import redis


def connect(address):
    host, port = address.rsplit(":", 1)
    return redis.Redis(host=host, port=int(port), decode_responses=True)


def rename(cascade, user, name):
    """Returns the token for the user's cookie."""
    key = f"{{{user}}}:name"
    cascade.set(key, name)
    return cascade.execute_command("CS.TOKEN", key)


def show(cascade, user, token):
    # READONLY and the token bind one connection of the pool, so they share the read's pipeline.
    pipe = cascade.pipeline(transaction=False)
    pipe.execute_command("READONLY")
    pipe.execute_command("CS.RESUME", token)
    pipe.get(f"{{{user}}}:name")
    pipe.execute_command("READWRITE")
    return pipe.execute()[2]


if __name__ == "__main__":
    first_server, second_server = map(connect, sys.argv[1:3])
    for name in ("Ada", "Grace"):
        cookie = rename(first_server, "u42", name)
        print(show(second_server, "u42", cookie))
