# A token without feeds read old names and messages from the log

Status: fixed.

**Found by** the tester of tokens.

**How it showed.** Ten seconds after a tag was deleted, a token without feeds listened for changes under that tag from position 0, and got the name of a deleted key.

**Cause.** Listening needs no right to feeds, and took any position.

**Fix.** A listener gets `TRIMMED` in place of a change under a prefix that is over 5 s old, which is as far back as a read may see. It gets that for any other news after a minute. This holds for every token, since a gateway hides which one asks.
A server whose clients' caches are that far behind drops them, and a subscriber has given up after 30 s.

**Cost.** A write that takes over 5 s to commit drops the caches that track by prefix.

**Test.** `TestWhatAClientNamesLivesUnderItsToken`.
