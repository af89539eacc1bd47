# Slow answers hid a clock that is a little wrong

Status: fixed.

This was found by reading, while the simulator's allowance for a wrong clock was being cut. An answer bounds another host's clock only to within its round
trip. A primary whose own clock was wrong by less than that took it as confirmed, and could shorten lives by as much.

It now keeps to [two bounds](slightly-wrong-clock.md), in which an answer counts only for the time that it has shown. Waiting for a quick answer was rejected, because that would stop
a restarted primary's writes for as long as its links are slow.

The sweep for due keys is late by the way back of the quickest recent answer, also with every clock right. No write or read sees such a key, since each waits for an answer from after its arrival.

`TestAWrongClockEndsNoLifeWhileEveryAnswerIsSlow` shows it.
