# Reads with a short timeout circled among frozen followers

Status: fixed.

The tester of the Go client froze all three followers, and read at age 0 with a timeout of 200 ms. No read reached the healthy members.

Such a read ends before it is hedged. A follower whose connection was dropped was forgiven after one second, so a frozen one always looked better than a member.

A node now counts as failed once it has owed an answer for 2 s, whoever asked, and until it answers. The reader moves off a failed node, to another host and then another
region. Reviews ask the failed nodes, so they come back. In a large group, such a move draws on the budget for dials.

`TestShortReadsLeaveFrozenFollowers` shows it.
