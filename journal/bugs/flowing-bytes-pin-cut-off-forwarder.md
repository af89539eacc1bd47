# Large values kept a client on a forwarder that was cut off

Status: fixed.

The tester of the new search cut a forwarder from the primary, while its clients read or wrote values of 30 KB. They wrote nothing for as long as the cut lasted.

The fix for [slow links](slow-link.md) let any flowing bytes excuse the way, even after the forwarder had said that it was cut off.

They now excuse it only until it has answered a question that was asked after the oldest unanswered write, since that write has then arrived. It costs nothing more.

`TestLargeAnswersKeepNoClientOnAForwarderThatIsCutOff` shows it.
