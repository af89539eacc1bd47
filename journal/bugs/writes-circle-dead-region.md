# Clients of a silent region could not write for over a minute

Status: fixed.

The tester of the Go client froze the primary's region. The failover took a second, and a client of that region still failed every write.

A client knew only its own region's forwarders, and forgave each after one second, while a dial took three. So a write went from one dead node to the other.

The router's [search](../finding-the-way.md) now tries a follower of another region second, and a node that has failed stays failed until it answers.
Such a client's writes take one more hop until its region is back.

`TestEveryCallerWritesAgainWithinTenSeconds` shows it, with the region frozen.
