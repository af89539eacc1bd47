# After a scan that removed members, 16 members got half of all random draws

Status: fixed.

A program removed half of a set of 10,000 in pages of `SSCAN`. Half of all calls of `SRANDMEMBER` then gave one of the same 16 members. `SPOP`, `HRANDFIELD` and `ZRANDMEMBER` drew in the same way.

A draw took one of the 16 members after a random hash, and the scan had emptied half of the hashes. Draws now [reject tries by the measured density](../even-draws.md), which takes about twice as long. The 16 most frequent members get 0.9%, as in Valkey.

`TestDrawsAreEvenHoweverTheHashesLie` shows it.
