"""Profiles, settings, blocked users and a capped inbox, written as for any Redis.

All of a user's keys have the user as their {tag}, so one transaction can change any of them.

    cascade dev
    python3 inbox.py 127.0.0.1:7019
"""
import sys

import redis

KEPT_MESSAGES = 100
SENDS_A_MINUTE = 150


class User:
    def __init__(self, db, name):
        self.db, self.name = db, name
        self.profile, self.settings, self.blocked, self.inbox, self.counts, self.rate = (
            f"{{{name}}}:{part}" for part in ("profile", "settings", "blocked", "inbox", "counts", "rate")
        )

    def may_send(self):
        sends, _ = self.db.pipeline().hincrby(self.rate, "sends").expire(self.rate, 60, nx=True).execute()
        return sends <= SENDS_A_MINUTE

    def receive(self, sender, text):
        """Returns whether the message was delivered."""
        if self.db.sismember(self.blocked, sender.name) or not sender.may_send():
            return False
        number = self.db.hincrby(self.counts, "received")
        both = self.db.pipeline()
        both.zadd(self.inbox, {f"{number} {sender.name}: {text}": number})
        both.zremrangebyrank(self.inbox, 0, -KEPT_MESSAGES - 1)
        both.execute()
        return True

    def newest(self, count, before="+inf"):
        return self.db.zrevrangebyscore(self.inbox, f"({before}", "-inf", start=0, num=count)

    def unread(self):
        return self.db.zcount(self.inbox, f"({self.db.hget(self.counts, 'read') or 0}", "+inf")

    def read_up_to(self, number):
        def advance(pipe):  # It runs again if another device gets there first.
            if int(pipe.hget(self.counts, "read") or 0) < number:
                pipe.multi()
                pipe.hset(self.counts, "read", number)

        self.db.transaction(advance, self.counts)

    def delete(self):
        self.db.delete(self.profile, self.settings, self.blocked, self.inbox, self.counts, self.rate)


if __name__ == "__main__":
    host, port = sys.argv[1].rsplit(":", 1)
    db = redis.Redis(host=host, port=int(port), decode_responses=True)
    ada, bob, eve = users = [User(db, name) for name in ("ada", "bob", "eve")]

    db.hset(ada.profile, mapping={"name": "Ada", "city": "London"})
    print("profile:", db.hgetall(ada.profile))
    db.hset(ada.settings, "theme", "dark")
    db.hsetnx(ada.settings, "theme", "light")
    print("settings:", db.hmget(ada.settings, "theme", "sound"))
    db.sadd(ada.blocked, "eve")
    print("from a blocked user:", ada.receive(eve, "hello"))
    for _ in range(120):
        ada.receive(bob, "hello")
    print("inbox:", db.zcard(ada.inbox), ada.newest(2), ada.newest(2, before=22))
    ada.read_up_to(117)
    print("unread:", ada.unread())
    for user in users:
        user.delete()
    print("after deletion:", db.exists(ada.profile, ada.inbox))
