"""A user renames herself on one app server, and her next request reaches another.

Each server has its own Cascade gateway, which reads from a follower in its region. The
token in her cookie keeps the second server from showing her old name.

    cascade dev --regions 2
    python3 rename.py 127.0.0.1:7019 127.0.0.1:7023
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
    # The token binds one connection of the pool, so it shares the read's pipeline.
    pipe = cascade.pipeline(transaction=False)
    pipe.execute_command("CS.RESUME", token)
    pipe.get(f"{{{user}}}:name")
    return pipe.execute()[1]


if __name__ == "__main__":
    first_server, second_server = map(connect, sys.argv[1:3])
    for name in ("Ada", "Grace"):
        cookie = rename(first_server, "u42", name)
        print(show(second_server, "u42", cookie))
